#include "releases.h"

#include "llvm/ADT/DepthFirstIterator.h"
#include "llvm/Analysis/ValueTracking.h"
#include "llvm/IR/CFG.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"
#include "llvm/IR/PatternMatch.h"

using namespace llvm;

namespace cordon {
namespace {

StringRef calleeOf(const Instruction &instruction) {
    auto *call = dyn_cast<CallBase>(&instruction);
    return call ? call->getCalledOperand()->getName() : "";
}

bool namesRelease(StringRef name) {
    return name.contains_insensitive("free") || name.contains_insensitive("release") || name.contains_insensitive("destroy");
}

// Whether the function's caller could tell that this has run.
bool hasEffect(const Instruction &instruction) {
    if (!instruction.mayHaveSideEffects() || instruction.hasMetadata(LLVMContext::MD_nosanitize)) return false;
    if (auto *store = dyn_cast<StoreInst>(&instruction)) return !isa<AllocaInst>(getUnderlyingObject(store->getPointerOperand()));
    return !isAssumeLikeIntrinsic(&instruction) && !calleeOf(instruction).starts_with("cordon_stack");
}

// The instructions that no effect precedes on any path.
SmallVector<Instruction *> openingOf(Function &function) {
    df_iterator_default_set<BasicBlock *> later;
    for (BasicBlock &block : function) {
        if (none_of(block, hasEffect)) continue;
        for (BasicBlock *next : successors(&block)) for_each(depth_first_ext(next, later), [](BasicBlock *) {});
    }
    SmallVector<Instruction *> opening;
    for (BasicBlock &block : function) {
        if (later.contains(&block)) continue;
        for (Instruction &instruction : block) {
            opening.push_back(&instruction);
            if (hasEffect(instruction)) break;
        }
    }
    return opening;
}

bool countsDown(Instruction &instruction) {
    using namespace PatternMatch;
    if (auto *change = dyn_cast<AtomicRMWInst>(&instruction)) {
        return (change->getOperation() == AtomicRMWInst::Sub && match(change->getValOperand(), m_One())) ||
               (change->getOperation() == AtomicRMWInst::Add && match(change->getValOperand(), m_AllOnes()));
    }
    Value *address = nullptr;
    return match(&instruction, m_Store(m_Add(m_Load(m_Value(address)), m_AllOnes()), m_Deferred(address)));
}

// Its caller would then wait for that lock for ever.
bool unlocksForCaller(Function &function) {
    auto calls = [&](auto matches) { return any_of(instructions(function), [&](Instruction &each) { return matches(calleeOf(each)); }); };
    auto unlocks = [](StringRef name) { return name.contains_insensitive("unlock"); };
    return calls(unlocks) && !calls([&](StringRef name) { return name.ends_with_insensitive("lock") && !unlocks(name); });
}

} // namespace

SmallPtrSet<const Instruction *, 4> firstUsesOfReleased(Function &function, function_ref<const Argument *(Value *)> parameterOf) {
    if (!function.getReturnType()->isVoidTy() || function.doesNotReturn() || function.hasStructRetAttr()) return {};
    SmallPtrSet<const Argument *, 2> freed;
    for (Instruction &instruction : instructions(function)) {
        if (!calleeOf(instruction).contains_insensitive("free") && !calleeOf(instruction).starts_with("_ZdlPv")) continue;
        Value *first = cast<CallBase>(instruction).arg_empty() ? nullptr : cast<CallBase>(instruction).getArgOperand(0);
        if (const Argument *parameter = first && first->getType()->isPointerTy() ? parameterOf(first) : nullptr) freed.insert(parameter);
    }
    if (freed.size() != 1 || unlocksForCaller(function)) return {};
    // A function that runs a job may free it too, and its caller would report the job as done.
    bool releases = namesRelease(function.getName());
    SmallPtrSet<const Instruction *, 4> uses;
    for (Instruction *instruction : openingOf(function)) {
        Value *address = isa<AtomicRMWInst>(instruction) ? instruction->getOperand(0) : getLoadStorePointerOperand(instruction);
        if (!address || !freed.contains(parameterOf(address))) continue;
        uses.insert(instruction);
        releases |= countsDown(*instruction);
    }
    if (!releases) uses.clear();
    return uses;
}

} // namespace cordon
