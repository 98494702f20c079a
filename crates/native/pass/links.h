// Lets a copy call another file's copies, and not by way of their dormant functions.
//
// The linker or the loader may bind a callee's name to something else, such as an unchecked library. So each such call goes to a
// short stub, the callee's *link*, of which an ELF file has one for each level. The call goes straight on to the copy once the runtime has
// seen that the callee would jump there. `runtime/checks/links.c` is the other side.
#pragma once

#include "llvm/IR/InstrTypes.h"

#include "copies.h"

namespace cordon {

// The names of exported copies and of links end with this.
constexpr const char *ExportedSuffix = ".cordon.entry";
// Gives the copies the names that other files' links jump to.
void exportCopies(const Copies &copies, llvm::Function &original);

bool goesThroughLink(const llvm::CallBase &call);
// Makes such a call tell its link of `site`, which a fault inside an unchecked callee is named after.
void nameLinkedCall(llvm::CallBase &call, llvm::Constant *site);

// Makes a copy call other copies of its own kind. `imports` are those of `imports.h`.
void callCopies(llvm::Function &copy, const AllCopies &all, llvm::ArrayRef<llvm::Function *> imports, bool isQuiet);

} // namespace cordon
