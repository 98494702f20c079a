#include "steps.h"

#include "llvm/IR/IntrinsicInst.h"
#include "llvm/IR/PatternMatch.h"

#include "checks.h"
#include "library.h"

using namespace llvm;

namespace cordon {
namespace {

bool isPlainPointer(const Value &value) { return value.getType() == PointerType::getUnqual(value.getContext()); }

// The terms of the sum behind `address` that may be addresses themselves. A distance between two is never one.
SmallVector<Value *> termsOf(Value *address) {
    using namespace PatternMatch;
    constexpr unsigned VisitsMax = 16;
    Value *left = nullptr, *right = nullptr;
    if (!isa<Instruction>(address) || !match(address, m_IntToPtr(m_Value(left))) || !left->getType()->isIntegerTy(64))
        return {};
    SmallVector<Value *> terms, pending{left};
    bool hasOffset = false;
    for (unsigned visits = 0; !pending.empty(); visits++) {
        Value *term = pending.pop_back_val();
        if (visits == VisitsMax || match(term, m_Sub(m_Value(), m_PtrToInt(m_Value())))) return {};
        if (match(term, m_Add(m_Value(left), m_Value(right)))) {
            pending.append({left, right});
            hasOffset |= !isa<ConstantInt>(right);
        } else if (match(term, m_Sub(m_Value(left), m_Value(right)))) {
            pending.push_back(left);
            hasOffset |= !isa<ConstantInt>(right);
        } else if (match(term, m_And(m_Value(left), m_Negative()))) {
            pending.push_back(left);
        } else if (isa<PtrToIntOperator, LoadInst, Argument, CallInst>(term)) {
            terms.push_back(term);
        }
    }
    if (any_of(terms, IsaPred<PtrToIntOperator>)) erase_if(terms, [](Value *term) { return !isa<PtrToIntOperator>(term); });
    return hasOffset ? terms : SmallVector<Value *>();
}

// Whether, on some path, `address` comes from adding a number that is not constant.
bool hasVariableOffset(Value *address) {
    constexpr unsigned VisitsMax = 64;
    SmallPtrSet<Value *, 8> seen;
    for (SmallVector<Value *> pending{address}; !pending.empty() && seen.size() < VisitsMax;) {
        Value *value = pending.pop_back_val();
        if (!seen.insert(value).second) continue;
        auto *step = dyn_cast<GetElementPtrInst>(value);
        if (step && !step->hasAllConstantIndices()) return true;
        if (step) pending.push_back(step->getPointerOperand());
        if (isa<PHINode, SelectInst>(value)) append_range(pending, cast<User>(value)->operands());
    }
    return false;
}

bool leavesSight(const Use &pointer) {
    if (isa<StoreInst>(pointer.getUser())) return pointer.getOperandNo() == 0;
    auto *call = dyn_cast<CallBase>(pointer.getUser());
    if (!call) return isa<ReturnInst, InsertValueInst, InsertElementInst>(pointer.getUser());
    return call->isArgOperand(&pointer) && !isa<IntrinsicInst>(call) && !call->isInlineAsm() && !isChecked(*call) &&
           !call->getCalledOperand()->getName().starts_with("cordon_");
}

void checkStep(const Runtime &runtime, Instruction &user, Value *from, Value *to) {
    IRBuilder<> builder(&user);
    runtime.callSparingly(builder, "cordon_check_step", {builder.CreateBitOrPointerCast(from, to->getType()), to});
}

// The pointer to which a constant has been added, if that could be a stray. Otherwise null.
Value *baseOfField(Value *address) {
    Value *base = address;
    while (auto *step = dyn_cast<GetElementPtrInst>(base)) base = step->getPointerOperand();
    return base == address || isa<AllocaInst, Constant>(base) ? nullptr : base;
}

void checkField(const Runtime &runtime, Instruction &user, Value *field) {
    IRBuilder<> builder(&user);
    Value *strays = builder.CreateThreadLocalAddress(runtime.threadLocal("cordon_strays", builder.getPtrTy()));
    strays = bookkeeping(builder.CreateLoad(builder.getPtrTy(), strays));
    builder.SetInsertPoint(rarely(builder.CreateIsNotNull(strays), &user));
    runtime.callSparingly(builder, "cordon_check_field", {baseOfField(field), field});
}

} // namespace

bool isStep(const Use &use) {
    return isPlainPointer(*use) && leavesSight(use) && (baseOfField(use) || hasVariableOffset(use));
}

void checkSteps(ArrayRef<Instruction *> instructions, Checker &checker) {
    for (Instruction *instruction : instructions) {
        if (instruction->hasMetadata(LLVMContext::MD_nosanitize)) continue;
        for (Use &use : instruction->operands()) {
            if (!isStep(use)) continue;
            if (hasVariableOffset(use)) {
                checkStep(checker.runtime, *instruction, checker.baseOf(use), use);
            } else {
                checkField(checker.runtime, *instruction, use);
            }
        }
        // Only the runtime can tell which of the integers is an address.
        if (!isPlainPointer(*instruction)) continue;
        Instruction *next = instruction->getNextNode();
        for (Value *term : termsOf(instruction)) checkStep(checker.runtime, *next, term, instruction);
    }
}

} // namespace cordon
