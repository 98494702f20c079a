// The sandbox cannot know what a read outside an object returns on a server. If a request has the same trace whatever
// the read returns, the program has discarded those bytes.
#include "trace.h"

#include "llvm/IR/InstIterator.h"

#include "runtime.h"

using namespace llvm;

namespace cordon {
namespace {

SmallVector<Value *> decidingNumbers(Instruction &instruction) {
    SmallVector<Value *> numbers;
    if (isa<CmpInst, SwitchInst, GetElementPtrInst, CallBase>(instruction)) append_range(numbers, instruction.operands());
    if (instruction.isIntDivRem() || instruction.isShift()) numbers.push_back(instruction.getOperand(1));
    // Addresses differ between forks, so only the results of comparing them count.
    for (Value *operand : instruction.operands()) {
        auto *comparison = dyn_cast<CmpInst>(operand);
        if (comparison && !comparison->getOperand(0)->getType()->isIntegerTy()) numbers.push_back(comparison);
    }
    erase_if(numbers, [](Value *number) { return isa<Constant>(number) || !number->getType()->isIntegerTy(); });
    return numbers;
}

} // namespace

bool isHarness() { return getenv("CORDON_HARNESS"); }

void addTrace(Function &function) {
    Type *word = Type::getInt64Ty(function.getContext());
    auto *trace = cast<GlobalVariable>(function.getParent()->getOrInsertGlobal("cordon_trace", word));
    trace->setDSOLocal(true);
    for (Instruction *instruction : to_vector(make_pointer_range(instructions(function)))) {
        if (isa<PHINode>(instruction)) continue;
        IRBuilder<> builder(instruction);
        for (Value *number : decidingNumbers(*instruction)) {
            Value *old = bookkeeping(builder.CreateLoad(word, trace));
            Value *mixed = builder.CreateMul(old, builder.getInt64(0x5bd1e995));
            bookkeeping(builder.CreateStore(builder.CreateAdd(mixed, builder.CreateZExtOrTrunc(number, word)), trace));
        }
    }
}

} // namespace cordon
