// Lets a watched call run further down the stack, so that later frames do not cover its variables once it has returned.
#pragma once

#include "variables.h"

namespace cordon {

class Gaps {
public:
    // Returns a function that leaves a gap and then calls the copy, or null if no variable's address can outlive it.
    llvm::Function *note(llvm::Function &copy, const Variables &frame, Sites &sites, Unit &unit);
    // This comes after all else that a copy does on entry has been added, because a call starts again below its gap.
    void offer(Unit &unit);

private:
    struct Detour {
        llvm::Function *copy, *below;
        llvm::SmallVector<cordon_variable> variables;
        llvm::Constant *layout;
    };

    llvm::SmallVector<Detour, 0> detours;
};

} // namespace cordon
