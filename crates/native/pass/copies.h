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

// Makes `original` jump to `checked` while the byte at `flag` is set.
void divertEntry(llvm::Function &original, llvm::Function &checked, llvm::Constant *flag);

// Gives the copy a name by which other files' copies can call it.
constexpr const char *ExportedSuffix = ".checked.entry";
void exportCopy(llvm::Function &copy, llvm::Function &original);

// Makes a copy call other checked copies directly, and not by way of their dormant functions.
void callCheckedCopies(llvm::Function &copy, const llvm::MapVector<llvm::Function *, llvm::Function *> &checked);

} // namespace cordon
