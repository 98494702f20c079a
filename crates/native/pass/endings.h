// Names the faults that no check of an access can find. `runtime/checks/endings.c` and `unchecked_calls.c` are the other side.
//
// Those are a crash in an unchecked library, such a library's overrun of a heap block, and with an option, a failed assertion.
// A harness gets neither of the first two. See `journal/decisions/aborts-and-library-crashes.md`.
#pragma once

#include "checks.h"

namespace cordon {

bool checksAborts();
// Adds the calls that `call` needs.
void checkEnding(llvm::CallBase &call, Checker &checker);

} // namespace cordon
