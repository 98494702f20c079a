// Tells the runtime of a harness's pointers that lose sight of their bases. See `strays.c` there.
#pragma once

#include "llvm/IR/Instructions.h"

namespace cordon {

class Checker;

// Whether this stores, passes on or returns a pointer to which an offset has been added.
bool isStep(const llvm::Use &use);

// `instructions` are those that the function had before it got any check.
void checkSteps(llvm::ArrayRef<llvm::Instruction *> instructions, Checker &checker);

} // namespace cordon
