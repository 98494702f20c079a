// Keeps a library's calls lazy. The loader binds at once any function whose address is taken, and refuses a library that
// takes the address of an absent one. The pass takes each callee's address, to learn whether that callee keeps the undo log.
#pragma once

#include "llvm/IR/Module.h"

namespace cordon {

// The functions of other files that a unit for a library only calls.
llvm::SmallVector<llvm::Function *> findImports(llvm::Module &module);

// The variable with such a function's address, which a constructor fills without binding anything.
llvm::GlobalVariable *addressOf(llvm::Function &callee);

// Makes the pass's tests of their addresses use those variables.
void keepLazy(llvm::ArrayRef<llvm::Function *> imports);

} // namespace cordon
