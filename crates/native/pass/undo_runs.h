// Gathers neighbouring stores, so that they share one test of the undo log, and adjoining ones share an entry.
#pragma once

#include <vector>

#include "llvm/ADT/STLFunctionalExtras.h"
#include "llvm/IR/Function.h"

namespace cordon::undo {

// The largest entry that compiled code writes by itself.
inline constexpr uint64_t InlineBytesMax = 64;

struct Extent {
    llvm::Value *anchor;
    int64_t offset;
    uint64_t bytes;
};

// Stores with no branch, call or atomic operation between them. All their checks come before the first.
struct Run {
    llvm::SmallVector<llvm::Instruction *> stores;
    llvm::SmallVector<Extent> extents;
};

std::vector<Run> findRuns(llvm::Function &function, llvm::function_ref<bool(const llvm::Value *)> needsEntry);

} // namespace cordon::undo
