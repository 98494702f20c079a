// Gives a copy into a struct's array the bounds of that array, and not only those of the whole object.
//
// This is `-fcordon-fields`, which `compiler/src/switches.rs` describes.
#pragma once

#include "checks.h"

namespace cordon {

// Runs before the optimiser, which loses the types.
void noteField(llvm::CallBase &call);
void checkField(llvm::CallBase &call, Checker &checker);

} // namespace cordon
