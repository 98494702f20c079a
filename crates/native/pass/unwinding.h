// Tells the runtime of frames that end or pause without returning. `runtime/checks/jumps.c` is the other side.
#pragma once

#include "llvm/IR/Module.h"

namespace cordon {

// This comes last, when every function has all its records. It covers dormant functions too.
void followDepartures(llvm::Module &module);

} // namespace cordon
