// Tells the reads that only decide what a program does next from those that may pass on what they read.
// `journal/bugs/freed-block-is-shown.md` says why.
#pragma once

#include "llvm/IR/Instruction.h"

namespace cordon {

// The flags of `cordon_site_flag` that say what becomes of the bytes.
unsigned useOf(const llvm::Instruction &read);

} // namespace cordon
