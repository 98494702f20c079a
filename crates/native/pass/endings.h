// Names the faults that no check of an access can find. `runtime/checks/endings.c` and `unchecked_calls.c` are the other side.
//
// `-fcordon-aborts` gets a failed assertion signed and undone. `-fcordon-library-crashes` gets a crash in an unchecked
// library signed and recorded, though not undone. `-fcordon-library-writes` finds such a library's overrun of a heap block
// once the call has returned. They are off until the examples' own test suites and the thirty tried servers' sessions have
// been shown to get no signature from them. Turn the first on for a server whose assertions check its input, once every host
// has 0.4.0, and the others for one that hands its clients' bytes to a library of the system.
// See `journal/decisions/aborts-and-library-crashes.md` and `new-kinds-of-fault.md`.
#pragma once

#include "checks.h"

namespace cordon {

bool checksAborts();
// Adds the calls that `call` needs, if any of those options is on.
void checkEnding(llvm::CallBase &call, Checker &checker);

} // namespace cordon
