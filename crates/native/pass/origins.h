// Tells the allocator which call in the source each block is for.
#pragma once

#include <vector>

#include "llvm/ADT/DenseMap.h"
#include "llvm/IR/Module.h"

#include "sites.h"

namespace cordon {

// A listed allocator passes each block through a call of this name.
constexpr const char *PoolHook = "cordon_pool_block";

// Runs before the optimiser, and returns the keys of the unit's origins.
std::vector<uint64_t> markOrigins(llvm::Module &module, Sites &sites);

// Lets a dormant allocator in a shared library work in a program that lacks the runtime.
void guardPoolHooks(llvm::Function &function);

} // namespace cordon
