// Gives a harness a trace: a hash of all the numbers that decide what it does.
#pragma once

#include "llvm/IR/Function.h"

namespace cordon {

// Whether the module is being compiled for a harness, and not for a server.
bool isHarness();
void addTrace(llvm::Function &function);

} // namespace cordon
