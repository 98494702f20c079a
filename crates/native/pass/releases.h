// Finds the functions that only release an object, such as one that drops a reference and frees the last. A second call of one
// has nothing left to do, so containment may skip it. `journal/bugs/stopped-attack-ends-worker.md` says why.
#pragma once

#include "llvm/ADT/STLFunctionalExtras.h"
#include "llvm/ADT/SmallPtrSet.h"
#include "llvm/IR/Function.h"

namespace cordon {

// Gives the parameter from which an address is calculated, or null.
using ParameterOf = llvm::function_ref<const llvm::Argument *(llvm::Value *)>;

// The accesses to the released object that come before the function has changed anything.
llvm::SmallPtrSet<const llvm::Instruction *, 4> firstUsesOfReleased(llvm::Function &function, ParameterOf parameterOf);

// Whether an atomic operation could take a lock of the program's own making, which a skipped release might never give back.
bool mayTakeLock(llvm::Instruction &update);

} // namespace cordon
