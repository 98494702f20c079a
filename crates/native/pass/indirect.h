// Makes a call through a pointer a direct one, which gets checks, whenever it leads to the C library.
#pragma once

#include "llvm/IR/Module.h"

namespace cordon {

class IndirectCalls {
public:
    // This must come before the pass has itself taken the address of any function.
    explicit IndirectCalls(llvm::Module &module);
    void expose(llvm::Function &copy) const;

private:
    // The functions with which a pointer of each type is compared.
    llvm::DenseMap<llvm::FunctionType *, llvm::SmallVector<std::string, 0>> candidates;
};

} // namespace cordon
