#include "releases.h"

#include "llvm/ADT/DepthFirstIterator.h"
#include "llvm/ADT/StringExtras.h"
#include "llvm/Analysis/ValueTracking.h"
#include "llvm/IR/CFG.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"
#include "llvm/IR/PatternMatch.h"

#include "tail_calls.h"

using namespace llvm;

namespace cordon {
namespace {

StringRef calleeOf(const Instruction &instruction) {
    auto *call = dyn_cast<CallBase>(&instruction);
    return call && call->getCalledFunction() ? call->getCalledFunction()->getName() : "";
}

// The word may end a longer one, as in `zfree`, but not begin one, as in `freeze`.
bool hasWord(StringRef name, StringRef word) {
    const size_t at = name.rfind_insensitive(word);
    return at != StringRef::npos && (at + word.size() == name.size() || !isLower(name[at + word.size()]));
}

bool namesFree(StringRef name) { return hasWord(name, "free") || name.starts_with("_ZdlPv") || name.starts_with("_ZdaPv"); }

bool namesRelease(StringRef name) {
    const bool namesLock = name.contains_insensitive("mutex") || name.contains_insensitive("sem") || name.contains_insensitive("lock");
    return namesFree(name) || hasWord(name, "destroy") || hasWord(name, "unref") || (hasWord(name, "release") && !namesLock);
}

// Whether the function's caller could tell that this has run.
bool hasEffect(const Instruction &instruction) {
    if (!instruction.mayHaveSideEffects() || instruction.hasMetadata(LLVMContext::MD_nosanitize) || preparesJump(instruction)) return false;
    if (auto *store = dyn_cast<StoreInst>(&instruction)) return !isa<AllocaInst>(getUnderlyingObject(store->getPointerOperand()));
    return !isa<FenceInst>(instruction) && !isAssumeLikeIntrinsic(&instruction) && !calleeOf(instruction).starts_with("cordon_stack");
}

Value *addressOf(Instruction &access) {
    if (auto *fill = dyn_cast<MemSetInst>(&access)) return fill->getRawDest();
    return isa<AtomicRMWInst, AtomicCmpXchgInst>(access) ? access.getOperand(0) : getLoadStorePointerOperand(&access);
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

// The object that a parameter points to.
struct Object {
    const Argument *parameter;
    ParameterOf parameterOf;

    bool contains(Value *address) const { return address && parameterOf(address) == parameter; }

    // Whether the pointer leads into the object, or is reached from it.
    bool leadsTo(const Value *pointer) const {
        SmallPtrSet<const Value *, 8> seen;
        SmallVector<const Value *> pending;
        getUnderlyingObjects(pointer, pending);
        while (!pending.empty()) {
            auto *source = const_cast<Value *>(pending.pop_back_val());
            if (!seen.insert(source).second || contains(source)) continue;
            auto *load = dyn_cast<LoadInst>(source);
            if (!load) return false;
            getUnderlyingObjects(load->getPointerOperand(), pending);
        }
        return true;
    }

    // Such an effect is due once for the object. Any other is due for each call, as a result or the release of a lock is.
    bool owns(Instruction &effect) const {
        auto *call = dyn_cast<CallBase>(&effect);
        if (!call || isa<MemSetInst>(call)) return contains(addressOf(effect));
        if (!call->isIndirectCall() && !namesRelease(calleeOf(*call))) return false;
        bool isGivenPart = false;
        for (const Value *argument : call->args()) {
            auto *text = dyn_cast<GlobalVariable>(argument);
            if (!argument->getType()->isPointerTy() || (text && text->isConstant())) continue;
            if (!leadsTo(argument)) return false;
            isGivenPart = true;
        }
        return isGivenPart;
    }
};

const Argument *freedParameterOf(Function &function, ParameterOf parameterOf) {
    for (Instruction &instruction : instructions(function)) {
        if (!namesFree(calleeOf(instruction)) || cast<CallBase>(instruction).arg_empty()) continue;
        Value *first = cast<CallBase>(instruction).getArgOperand(0);
        if (const Argument *parameter = first->getType()->isPointerTy() ? parameterOf(first) : nullptr) return parameter;
    }
    return nullptr;
}

} // namespace

// A count of references is raised with no look at the result or with no ordering, and is then counted down.
bool mayTakeLock(Instruction &update) {
    auto *change = dyn_cast<AtomicRMWInst>(&update);
    if (!change || (change->getOperation() != AtomicRMWInst::Add && change->getOperation() != AtomicRMWInst::Sub)) return true;
    return !change->use_empty() && isAcquireOrStronger(change->getOrdering()) && !countsDown(update);
}

SmallPtrSet<const Instruction *, 4> firstUsesOfReleased(Function &function, ParameterOf parameterOf) {
    if (!function.getReturnType()->isVoidTy() || function.doesNotReturn()) return {};
    const Object object{freedParameterOf(function, parameterOf), parameterOf};
    auto isOwn = [&](Instruction &each) {
        return !hasEffect(each) || isa<UnreachableInst>(each.getParent()->getTerminator()) || object.owns(each);
    };
    if (!object.parameter || !all_of(instructions(function), isOwn)) return {};
    // A function that runs a job through a pointer may free it too, and its caller would report the job as done.
    bool releases = namesRelease(function.getName());
    SmallPtrSet<const Instruction *, 4> uses;
    for (Instruction *instruction : openingOf(function)) {
        if (!object.contains(addressOf(*instruction))) continue;
        uses.insert(instruction);
        releases |= countsDown(*instruction);
    }
    if (!releases) uses.clear();
    return uses;
}

} // namespace cordon
