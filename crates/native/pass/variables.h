// Pads stack variables and globals, and tells the runtime where they are.
#pragma once

#include "llvm/ADT/MapVector.h"
#include "llvm/ADT/SmallPtrSet.h"
#include "llvm/IR/Function.h"

#include "runtime.h"
#include "sites.h"

namespace cordon {

struct Variable {
    Site site;
    uint64_t bytes = 0;
    // Where the variable starts in its storage.
    uint64_t offset = 0;
    // Whether it is padded, and the runtime is told of it. Otherwise every access to it is checked on the spot.
    bool isPublished = false;
    bool escapes = false;
    // Whether it is a stack variable that no other compiled function can be given.
    bool stays = false;
    // Variables with the same number, unless that is 0, share a place in their frame.
    unsigned place = 0;
    // Whether it is an array on the stack that some access could overrun.
    bool isOpenArray = false;
    // Whether it is a stack variable that is or holds an array of several elements.
    bool hasElements = false;
    // Whether it is a stack variable that by itself is published only when that is asked for.
    bool isSmall = false;
    // Its function's instructions that run only after its scope has ended.
    llvm::SmallPtrSet<const llvm::Instruction *, 1> outsideScope;
};

// The keys are the variables' storage: globals, allocas, or in a resumed copy, pointers to its caller's allocas.
using Variables = llvm::MapVector<llvm::Value *, Variable>;

// Inlining can give several variables one key. If they moved, the runtime could not tell whose scope has ended.
bool hasTwin(const Variable &variable, const Variables &frame);

Variables padGlobals(llvm::Module &module, Sites &sites, Unit &unit);

// Copies each struct that is passed by value, and that an access could leave, to where it can have margins.
void giveParametersMargins(llvm::Function &function);

// Moves the allocas of a fixed size to the top of the function, so that splitting a block leaves them static.
void gatherAllocas(llvm::Function &function);

// With `isResumable`, a variable is published if any access to it needs a check, since a resumed copy cannot tell
// where the pointers that it inherits lead.
Variables padFrame(llvm::Function &function, const Sites &sites, bool isResumable);

// Keeps zeros on both sides of each variable that an access could leave, so that a short read shows nothing of its
// neighbours or of earlier calls.
// Those of `padded` that are published have room for that already. In a copy, this comes after the checks.
void clearMargins(llvm::Function &function, Variables &padded);
// The same for the arrays whose sizes are not constant, in a function that does not publish them.
void clearSizedMargins(llvm::Function &function);

// Makes a function keep the runtime's list of stack variables up to date. `start` is where its variables exist.
void publishFrame(llvm::Instruction *start, Variables &variables, Sites &sites, Unit &unit, bool isChecked);

// Gives the published variables the one piece of storage that the runtime was told of. This comes after the checks,
// which tell variables apart by their storage.
void joinFrame(llvm::Function &function, const Variables &variables);

} // namespace cordon
