// What the pass knows of the C library, which is not compiled with checks.
#pragma once

#include "llvm/IR/InstrTypes.h"

namespace cordon {

class Checker;

// Checks the memory that a call will touch, if it is a call of the C library. The call itself stays.
void checkLibraryCall(llvm::CallBase &call, Checker &checker);

bool isChecked(const llvm::CallBase &call);
// Whether the function reads or writes memory that a direct call would have checked.
bool checksBuffersOf(const llvm::Function &function);

// Whether the call may wait for input, or return some.
bool takesInput(const llvm::CallBase &call);
// Whether it waits for input, another thread or the time, and runs none of the program's code meanwhile.
bool waits(const llvm::CallBase &call);

// Old C may call the library with no prototype. Such a call has another type than its callee, and would seem indirect.
void recogniseOldCall(llvm::CallBase &call);

// The runtime defines `SSL_read`, which would make a configure script believe that a program needs no `-lssl`. This
// makes a unit that uses it refer to a function that only the real library has.
void requireWrappedLibraries(llvm::Module &module);

} // namespace cordon
