// Makes the checked copy of a function, and the jump that leads to it.
#pragma once

#include "llvm/ADT/MapVector.h"
#include "llvm/IR/Function.h"

namespace cordon {

// Replaces the addresses of labels with the function's own, plus a number. They then mean the same in every copy of the function.
void numberLabels(llvm::Function &function);

llvm::Function *cloneForChecks(llvm::Function &original);

// Gives a copy the linkage, section and attributes that suit it.
void settleCopy(llvm::Function &copy, llvm::Function &original);

// Makes `function` jump to `other` while the byte at `flag` is set, or with `whileClear`, while it is not.
void divertEntry(llvm::Function &function, llvm::Function &other, llvm::Constant *flag, bool whileClear = false);

// The copies that an armed program runs in a function's place. If it has no quiet copy, the checked one stands for that too.
struct Copies {
    llvm::Function *checked = nullptr, *quiet = nullptr;

    llvm::Function *of(bool isQuiet) const { return isQuiet ? quiet : checked; }
};
using AllCopies = llvm::MapVector<llvm::Function *, Copies>;

} // namespace cordon
