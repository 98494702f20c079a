// Follows the bits that a harness reads outside its objects, so that the runtime can tell whether it ever uses one.
// See `runtime/checks/unknowns.c`.
#pragma once

#include "variables.h"

namespace cordon {

llvm::Function *cloneForFollowing(llvm::Function &original);
// Comes just before the checks are added.
void followUnknowns(llvm::Function &copy, const Variables &frame, const Variables &globals);

} // namespace cordon
