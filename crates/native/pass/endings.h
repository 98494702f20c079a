// Names the faults that no check of an access can find. `runtime/checks/endings.c` and `unchecked_calls.c` are the other side.
//
// Those are a failed assertion, a crash in an unchecked library, and such a library's overrun of a heap block. Only servers get
// these checks, since a harness has no request to undo. See `journal/decisions/aborts-and-library-crashes.md`.
#pragma once

#include "checks.h"

namespace cordon {

bool checksAborts();
// Adds the calls that `call` needs.
void checkEnding(llvm::CallBase &call, Checker &checker);

} // namespace cordon
