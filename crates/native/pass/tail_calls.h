// Keeps the calls that a plain build turns into jumps. A program whose functions hand on to each other that way needs no
// stack, and would otherwise exhaust it once it is armed.
#pragma once

#include "llvm/IR/InstrTypes.h"

namespace cordon {

// Marks such calls `musttail`, so that the rest of the pass puts before them what it would put before a return.
void markJumps(llvm::Function &function, bool isChecked);
// Takes the mark off those whose types do not allow it. This comes last.
void settleJumps(llvm::Module &module);

// Whether the mark is the pass's own.
bool isOptionalJump(const llvm::CallBase &call);
// Whether this is a call that `markJumps` has put before a jump. It only asks the runtime, and is no effect of the program's.
bool preparesJump(const llvm::Instruction &instruction);
// Makes an ordinary call and a return take the jump's place if `condition` holds, and returns that call.
llvm::CallBase &callInsteadIf(llvm::Value *condition, llvm::CallBase &jump);

// Whether every argument is a plain number or pointer, and has a register.
bool usesOnlyRegisters(const llvm::CallBase &call);

} // namespace cordon
