// Lets a watched call run further down the stack, so that later frames do not cover its variables once it has returned.
#pragma once

#include "variables.h"

namespace cordon {

class Gaps {
public:
    // Returns a function that leaves a gap and then calls the copy, or null if the copy needs no gap or leaves its own.
    llvm::Function *note(llvm::Function &copy, const Variables &frame, Sites &sites, Unit &unit);
    // This comes after all else that a copy does on entry has been added, because a call starts again below its gap.
    void offer(Unit &unit);

private:
    struct Detour {
        llvm::Function *copy, *below;
        llvm::AllocaInst *storage; // If there is no `below`, the one that `joinFrame` keeps.
        llvm::SmallVector<cordon_variable> variables;
        llvm::Constant *layout;
    };

    llvm::SmallVector<Detour, 0> detours;
};

// Lets other threads know how much of the stack is in use while `call` waits.
void announceWait(llvm::CallBase &call);

} // namespace cordon
