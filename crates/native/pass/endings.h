// Names two more ways in which a request can end its process. `runtime/checks/endings.c` is the other side.
//
// `-fcordon-aborts` gets a failed assertion signed and undone. `-fcordon-library-crashes` gets a crash in an unchecked
// library signed and recorded, though not undone. Both are off until the examples' own test suites and the thirty tried
// servers' sessions have been shown to get no signature from them. Turn the first on for a server whose assertions check its
// input, once every host has 0.4.0. See `journal/decisions/aborts-and-library-crashes.md`.
#pragma once

#include "checks.h"

namespace cordon {

bool checksAborts();
// Adds the calls that `call` needs, if either option is on.
void checkEnding(llvm::CallBase &call, Checker &checker);

} // namespace cordon
