// Lets variables whose scopes never overlap share a place in their frame, as they do in a plain build.
#pragma once

#include "llvm/IR/IntrinsicInst.h"

#include "variables.h"

namespace cordon {

// The marks of each variable's scope. If the optimiser has left one that may be about several, none can be trusted.
using Scopes = llvm::MapVector<llvm::Value *, llvm::SmallVector<llvm::IntrinsicInst *>>;
Scopes findScopes(llvm::Function &function, const Variables &variables);
bool endsScope(const llvm::IntrinsicInst *mark);

// Sets `place` for the variables that are to share one, and publishes them. This comes before they are padded.
void sharePlaces(llvm::Function &function, Variables &variables);

// Makes each such variable say that the place is its own when its scope starts. This comes after they are padded.
void nameOccupants(llvm::Function &function, const Variables &variables);
// Whether this is such a store. It needs no check, but a rewind must undo it.
bool namesOccupant(const llvm::Instruction &instruction);

} // namespace cordon
