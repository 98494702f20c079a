// Makes checked code keep the undo log that `runtime/contain` rewinds.
#pragma once

#include "llvm/ADT/ArrayRef.h"
#include "llvm/IR/IRBuilder.h"
#include "llvm/IR/Module.h"

namespace cordon::undo {

// A function that jumps to the first of its clones whenever the program is armed.
struct Cloned {
    llvm::Function *original;
    llvm::SmallVector<llvm::Function *, 2> clones;
    // The calls in `original` after which it goes on in a clone.
    llvm::SmallVector<llvm::CallBase *> resumePoints;
};

// Whether the call takes a checkpoint, or ends an event handler.
bool readsInput(const llvm::CallBase &call);

// Whether the runtime must be told before the frame ends whose return address lies at `slot`.
llvm::Value *isWatched(llvm::IRBuilder<> &builder, llvm::Value *slot);

// This must run last, because a store is logged only once its check has passed.
void instrument(llvm::Module &module, llvm::ArrayRef<Cloned> functions);

} // namespace cordon::undo
