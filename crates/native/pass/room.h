// Lets the runtime move a watched array to a part of the stack that has room after it. An overrun that cannot be
// rewound is then contained by enlarging the array where it is. `journal/decisions/stack-room.md` gives the reasons.
// A variable that is used after its scope moves too, if another would take its place.
#pragma once

#include "variables.h"

namespace cordon {

// Whether the function uses a place in its frame only as a position, as one that guards against deep recursion does.
bool measuresStack(const llvm::Function &function);

class Rooms {
public:
    // Notes a checked copy's arrays, while each still has its own storage.
    void note(llvm::Function &copy, const Variables &frame);
    // This comes last, so that the checks and the undo log still treat the arrays as part of their frames.
    void offer(Sites &sites, Unit &unit);

private:
    struct Array {
        // All uses of the storage go through this, except those that describe the frame to the runtime.
        llvm::Instruction *storage;
        Site site;
        uint32_t offset, bytes, traits;
        llvm::Align alignment;
    };

    static llvm::Value *offer(const Array &array, llvm::Instruction *body, Sites &sites, Unit &unit);

    llvm::MapVector<llvm::Function *, llvm::SmallVector<Array, 1>> arrays;
};

} // namespace cordon
