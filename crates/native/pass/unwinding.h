// Tells the runtime of frames that end or pause without returning. `runtime/checks/jumps.c` is the other side.
#pragma once

#include "llvm/IR/InstrTypes.h"
#include "llvm/IR/Module.h"

namespace cordon {

// The back end numbers the types that each function catches in its own way, and a resumed copy inherits such numbers. This
// makes each landing pad translate them into numbers that every copy shares.
void shareTypeNumbers(llvm::Function &function);

// Whether `followDepartures` has anything to add to the call.
bool isFollowed(const llvm::CallBase &call);

// This comes last, when every function has all its records. It covers dormant functions too.
void followDepartures(llvm::Module &module);

} // namespace cordon
