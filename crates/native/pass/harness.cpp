#include "harness.h"

#include "llvm/IR/GetElementPtrTypeIterator.h"
#include "llvm/IR/InlineAsm.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"

#include "library.h"
#include "runtime.h"

using namespace llvm;

namespace cordon {
namespace {

Constant *wordNamed(StringRef name, Function &user) {
    Constant *word = user.getParent()->getOrInsertGlobal(name, Type::getInt64Ty(user.getContext()));
    cast<GlobalVariable>(word)->setDSOLocal(true);
    return word;
}

// A function such as `read_u16(p)` is given one place, and nothing that could tell it where the request ends.
bool isHelper(const Function &function) {
    auto loadsPointer = [](const Instruction &instruction) {
        auto *load = dyn_cast<LoadInst>(&instruction);
        return load && load->getType()->isPointerTy() && !isa<AllocaInst>(load->getPointerOperand());
    };
    return function.arg_size() == 1 && none_of(instructions(function), loadsPointer);
}

// Whether some pointer that the function is passed, plus any length that follows it, lies beyond the request's end.
Value *isMisled(Function &function, IRBuilder<> &builder) {
    Value *end = bookkeeping(
        builder.CreateLoad(builder.getPtrTy(), wordNamed("cordon_request_end", function), /*isVolatile=*/true));
    Value *limit = builder.CreatePtrAdd(end, builder.getInt64(UINT32_MAX)), *misled = builder.getFalse();
    for (Argument &argument : function.args()) {
        if (argument.getType() != builder.getPtrTy() || argument.hasPassPointeeByValueCopyAttr()) continue;
        Value *bound = &argument;
        Argument *next = std::next(&argument);
        if (next != function.arg_end() && (next->getType()->isIntegerTy(32) || next->getType()->isIntegerTy(64)))
            bound = builder.CreatePtrAdd(bound, next);
        Value *isBeyond = builder.CreateAnd(builder.CreateICmpUGT(bound, end), builder.CreateICmpULE(bound, limit));
        misled = builder.CreateOr(misled, isBeyond);
    }
    return misled;
}

// Every part of a parser reads the request. If that were one object, a signature for one over-read would block every
// other, harmless ones too. So it is another object in each function that is responsible for its bounds. A
// function that is passed a wrong bound leaves the blame with its caller.
void nameRequest(Function &function, Sites &sites) {
    if (isHelper(function)) return;
    Site site = Sites::ofFunction(function);
    site.key ^= 1;
    site.variable = "the request";
    SmallVector<Instruction *> places{&*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca()};
    Constant *name = wordNamed("cordon_request_key", function);
    IRBuilder<> entry(places.front());
    Value *callersKey = bookkeeping(entry.CreateLoad(entry.getInt64Ty(), name, /*isVolatile=*/true));
    Value *key = entry.CreateSelect(isMisled(function, entry), callersKey, entry.getInt64(sites.publish(site)));
    for (Instruction &instruction : instructions(function)) {
        auto *call = dyn_cast<CallInst>(&instruction);
        if (call && !call->getIntrinsicID() && !call->isInlineAsm() && !call->isMustTailCall())
            places.push_back(call->getNextNode());
    }
    for (Instruction *place : places) bookkeeping(IRBuilder<>(place).CreateStore(key, name, /*isVolatile=*/true));
}

// Returns a copy of a number, about which the optimiser knows nothing.
Value *hide(Value *number, Instruction *before) {
    Type *type = number->getType();
    if (!type->isIntegerTy(32) && !type->isIntegerTy(64)) return number;
    InlineAsm *copy = InlineAsm::get(FunctionType::get(type, {type}, false), "", "=r,0", /*hasSideEffects=*/true);
    return IRBuilder<>(before).CreateCall(copy, {number});
}

// The optimiser assumes that no divisor is zero, and drops a division whose result is unused.
void keepDivision(Instruction &division) {
    if (isa<Constant>(division.getOperand(1))) return;
    division.setOperand(1, hide(division.getOperand(1), &division));
    hide(&division, division.getNextNode());
}

// The optimiser drops even a volatile access, if it can work out that the index is outside a variable.
void keepIndexes(GetElementPtrInst &address) {
    unsigned operand = 1;
    for (auto step = gep_type_begin(address); step != gep_type_end(address); ++step, ++operand) {
        auto *constant = dyn_cast<Constant>(step.getOperand());
        if (step.isSequential() && !(constant && constant->isNullValue()))
            address.setOperand(operand, hide(step.getOperand(), &address));
    }
}

// An atomic update is checked as a write, but it reads too.
void noteUpdate(Instruction &update) {
    IRBuilder<> builder(&update);
    Value *bytes = builder.getInt64(update.getDataLayout().getTypeStoreSize(update.getOperand(1)->getType()));
    Runtime(*update.getModule()).call(builder, "cordon_check_exempt", {update.getOperand(0), bytes});
}

// A harness uses few of its results, so the optimiser would remove accesses that a server makes.
void keepAccesses(Function &function) {
    for (Instruction &instruction : instructions(function)) {
        if (instruction.isIntDivRem()) keepDivision(instruction);
        if (isa<AtomicRMWInst, AtomicCmpXchgInst>(instruction)) noteUpdate(instruction);
        if (auto *address = dyn_cast<GetElementPtrInst>(&instruction)) keepIndexes(*address);
        // A helper's buffer must not become part of each frame of a recursion.
        auto *variable = dyn_cast<AllocaInst>(&instruction);
        if (variable && variable->getAllocatedType()->isArrayTy() && !function.hasFnAttribute(Attribute::AlwaysInline))
            function.addFnAttr(Attribute::NoInline);
        if (isa_and_present<AllocaInst, GlobalVariable>(getLoadStorePointerOperand(&instruction))) continue;
        if (auto *load = dyn_cast<LoadInst>(&instruction)) {
            load->setVolatile(true);
            // One that is not aligned as it claims may end in unknown bytes.
            if (!load->isAtomic()) load->setAlignment(Align(1));
        }
        if (auto *store = dyn_cast<StoreInst>(&instruction)) store->setVolatile(true);
        auto *copy = dyn_cast<MemIntrinsic>(&instruction);
        if (copy) copy->setVolatile(ConstantInt::getTrue(function.getContext()));
        // The C library's headers say that functions such as `strlen` have no effect.
        auto *call = dyn_cast<CallBase>(&instruction);
        if (call && !call->getIntrinsicID() && isChecked(*call)) {
            call->removeFnAttr(Attribute::Memory);
            call->getCalledFunction()->removeFnAttr(Attribute::Memory);
        }
    }
}

} // namespace

bool isHarness() { return getenv("CORDON_HARNESS"); }

void prepareHarness(Module &module, Sites &sites) {
    for (Function &function : module) {
        if (function.isDeclaration() || function.hasFnAttribute(Attribute::Naked)) continue;
        keepAccesses(function);
        nameRequest(function, sites);
    }
}

} // namespace cordon
