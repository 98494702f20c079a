// Gives each function a byte, its gate, which says whether an armed program runs its checked copy or its quiet one.
// `runtime/checks/levels.c` has the rules.
#pragma once

#include <vector>

#include "runtime.h"

namespace cordon {

class Gates {
public:
    Gates(llvm::Module &module, Unit &unit) : module(module), unit(unit) {}

    // Returns the next function's gate. The sites that the unit gets from now until the next call are that function's.
    llvm::Constant *add();
    // Comes after the last function's sites.
    void emit();

private:
    llvm::Module &module;
    Unit &unit;
    llvm::GlobalVariable *placeholder = nullptr;
    std::vector<uint32_t> sitesEnds;
};

} // namespace cordon
