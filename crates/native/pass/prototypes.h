// Tells the C library's functions from a program's own that have the same names.
#pragma once

#include "llvm/IR/InstrTypes.h"

namespace cordon {

// Whether the callee has a name from the C library, but is called with other types than the library's function takes.
bool isNamesake(const llvm::CallBase &call);

} // namespace cordon
