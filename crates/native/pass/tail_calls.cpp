#include "tail_calls.h"

#include "llvm/IR/CFG.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/Transforms/Utils/BasicBlockUtils.h"
#include "llvm/Transforms/Utils/Local.h"

#include "harness.h"
#include "library.h"
#include "runtime.h"
#include "undo.h"
#include "undo_effects.h"

using namespace llvm;

namespace cordon {
namespace {

constexpr const char *JumpKind = "cordon.jump";
constexpr const char *IsCompiled = "cordon_is_compiled", *NeedsFrame = "cordon_stack_needs_frame";
constexpr unsigned IntegerRegisters = 6, FloatRegisters = 8, StackAlignment = 16;

bool isInteger(const Type *type) { return type->isPointerTy() || (type->isIntegerTy() && type->getIntegerBitWidth() <= 64); }
bool isFloat(const Type *type) { return type->isFloatTy() || type->isDoubleTy(); }

bool hasSpecialParameter(const AttributeList &attributes) {
    const auto special = {Attribute::ByVal, Attribute::InReg, Attribute::Nest};
    return any_of(special, [&](Attribute::AttrKind kind) { return attributes.hasAttrSomewhere(kind); });
}

bool isPlain(CallingConv::ID convention, const FunctionType &type, const AttributeList &attributes) {
    return is_contained({CallingConv::C, CallingConv::Fast}, convention) && !type.isVarArg() && !hasSpecialParameter(attributes);
}

bool hasCallersType(const CallInst &call) {
    const Function &caller = *call.getFunction();
    return call.getFunctionType() == caller.getFunctionType() && call.getCallingConv() == caller.getCallingConv() &&
           call.getAttributes().getParamStructRetType(0) == caller.getAttributes().getParamStructRetType(0);
}

// The runtime is told that the frame has ended before the call, so the back end must be certain to make it a jump.
bool willBeJump(const CallInst &call) {
    const Function &caller = *call.getFunction();
    if (!isPlain(call.getCallingConv(), *call.getFunctionType(), call.getAttributes())) return false;
    for (Attribute::AttrKind kind : {Attribute::ZExt, Attribute::SExt}) {
        if (call.getAttributes().hasRetAttr(kind) != caller.hasRetAttribute(kind)) return false;
    }
    if (hasCallersType(call)) return true;
    auto realignsStack = [](const Instruction &each) {
        auto *variable = dyn_cast<AllocaInst>(&each);
        return variable ? variable->getAlign() > StackAlignment : each.getType()->getPrimitiveSizeInBits() > 8 * StackAlignment;
    };
    return call.getType() == caller.getReturnType() && !call.hasStructRetAttr() && !caller.hasStructRetAttr() &&
           usesOnlyRegisters(call) && !caller.hasFnAttribute("stackrealign") && none_of(instructions(caller), realignsStack);
}

bool mayLeadBack(const CallInst &call) {
    const Function *callee = call.getCalledFunction();
    if (!callee) return call.isIndirectCall();
    const StringRef name = callee->getName();
    return !callee->isIntrinsic() && !callee->doesNotRecurse() && !name.starts_with("cordon") && name != "swapcontext" &&
           !undo::effectsOf(name) && !isChecked(call) && !takesInput(call) && !waits(call);
}

bool isInert(const Instruction &instruction) {
    return instruction.isLifetimeStartOrEnd() || instruction.isDebugOrPseudoInst();
}

// Returns the return that follows a block's last call, if nothing happens between them.
ReturnInst *returnAfter(CallInst &call) {
    BasicBlock *own = call.getParent(), *next = isa<BranchInst>(own->getTerminator()) ? own->getSingleSuccessor() : nullptr;
    auto *exit = dyn_cast<ReturnInst>((next ? next : own)->getTerminator());
    auto doesNothing = [&](const Instruction &each) { return &each == exit || isa<PHINode>(each) || isInert(each); };
    if (!exit || (next && !all_of(*next, doesNothing))) return nullptr;
    const Value *result = exit->getReturnValue();
    return !result || (next ? result->DoPHITranslation(next, own) : result) == &call ? exit : nullptr;
}

// A jump elsewhere would leave no trace of the call, whose site a crash there is named after.
Value *leavesCompiledCode(CallInst &call) {
    IRBuilder<> builder(&call);
    auto bound = [&](StringRef name) {
        auto *found = cast<GlobalVariable>(call.getModule()->getOrInsertGlobal(name, builder.getInt8Ty()));
        found->setVisibility(GlobalValue::HiddenVisibility);
        return builder.CreatePtrToInt(found, builder.getInt64Ty());
    };
    Value *target = builder.CreatePtrToInt(call.getCalledOperand(), builder.getInt64Ty());
    Value *leavesModule = builder.CreateOr(builder.CreateICmpULT(target, bound("__start_cordon_entries")),
                                           builder.CreateICmpUGE(target, bound("__stop_cordon_entries")));
    // Only the runtime knows the other modules.
    BasicBlock *own = call.getParent();
    builder.SetInsertPoint(rarely(leavesModule, &call));
    BasicBlock *other = builder.GetInsertBlock();
    const Runtime runtime(*call.getModule());
    Value *isUnchecked = builder.CreateNot(runtime.call(builder, IsCompiled, {call.getCalledOperand()}, builder.getInt1Ty()));
    builder.SetInsertPoint(&call);
    PHINode *leaves = builder.CreatePHI(builder.getInt1Ty(), 2);
    leaves->addIncoming(builder.getFalse(), own);
    leaves->addIncoming(isUnchecked, other);
    return leaves;
}

Value *needsFrame(CallInst &call) {
    // The undo log must see afterwards whether a library's pure function has allocated, and a checked copy whether any has overrun.
    Function *callee = call.getCalledFunction();
    const bool isQuiet = call.getFunction()->getName().ends_with(".quiet");
    const bool needsReturn = !callee || (callee->isDeclaration() && (call.onlyReadsMemory() || !(isQuiet || isHarness())));
    // Code that is not position-independent would otherwise take the address of a stub.
    if (needsReturn && callee && callee->hasDefaultVisibility()) callee->setDSOLocal(false);
    Value *leaves = needsReturn ? leavesCompiledCode(call) : nullptr;
    IRBuilder<> builder(&call);
    Value *frame = builder.CreateIntrinsic(Intrinsic::addressofreturnaddress, {builder.getPtrTy()}, {});
    const Runtime runtime(*call.getModule());
    BasicBlock *own = call.getParent();
    builder.SetInsertPoint(rarely(undo::isWatched(builder, frame), &call));
    Instruction *answer = runtime.callSparingly(builder, NeedsFrame, {frame}, builder.getInt1Ty());
    builder.SetInsertPoint(&call);
    PHINode *isNeeded = builder.CreatePHI(builder.getInt1Ty(), 2);
    isNeeded->addIncoming(builder.getFalse(), own);
    isNeeded->addIncoming(answer, answer->getParent());
    return leaves ? builder.CreateOr(isNeeded, leaves) : isNeeded;
}

} // namespace

bool usesOnlyRegisters(const CallBase &call) {
    const SmallVector<Type *> types(map_range(call.args(), [](const Value *each) { return each->getType(); }));
    const size_t integers = count_if(types, isInteger), floats = count_if(types, isFloat);
    return integers + floats == types.size() && integers <= IntegerRegisters && floats <= FloatRegisters && !hasSpecialParameter(call.getAttributes());
}

void markJumps(Function &function, bool isChecked) {
    if (function.doesNotRecurse() || function.getFnAttribute("disable-tail-calls").getValueAsBool() ||
        !isPlain(function.getCallingConv(), *function.getFunctionType(), function.getAttributes()))
        return;
    for (BasicBlock *block : to_vector(make_pointer_range(function))) {
        Instruction *last = block->getTerminator()->getPrevNode();
        while (last && isInert(*last)) last = last->getPrevNode();
        auto *call = dyn_cast_or_null<CallInst>(last);
        ReturnInst *exit = call && call->getTailCallKind() == CallInst::TCK_Tail ? returnAfter(*call) : nullptr;
        if (!exit || !mayLeadBack(*call) || !willBeJump(*call)) continue;
        if (exit->getParent() != block) exit->getParent()->removePredecessor(block, /*KeepOneInputPHIs=*/true);
        while (call->getNextNode()) call->getNextNode()->eraseFromParent();
        ReturnInst::Create(function.getContext(), function.getReturnType()->isVoidTy() ? nullptr : call, block)
            ->setDebugLoc(call->getDebugLoc());
        call->setTailCallKind(CallInst::TCK_MustTail);
        call->setMetadata(JumpKind, MDNode::get(function.getContext(), {}));
        if (isChecked) callInsteadIf(needsFrame(*call), *call);
    }
    removeUnreachableBlocks(function);
}

void settleJumps(Module &module) {
    for (Function &function : module) {
        for (BasicBlock &block : function) {
            CallInst *jump = block.getTerminatingMustTailCall();
            if (jump && isOptionalJump(*jump) && !hasCallersType(*jump)) jump->setTailCallKind(CallInst::TCK_Tail);
        }
    }
}

bool isOptionalJump(const CallBase &call) { return call.hasMetadata(JumpKind); }

bool preparesJump(const Instruction &instruction) {
    auto *call = dyn_cast<CallBase>(&instruction);
    return call && is_contained({IsCompiled, NeedsFrame}, call->getCalledOperand()->getName());
}

CallBase &callInsteadIf(Value *condition, CallBase &jump) {
    Instruction *end = SplitBlockAndInsertIfThen(condition, &jump, /*Unreachable=*/true);
    auto *call = cast<CallInst>(jump.clone());
    call->setTailCallKind(CallInst::TCK_NoTail);
    call->insertBefore(end);
    ReplaceInstWithInst(end, ReturnInst::Create(call->getContext(), call->getType()->isVoidTy() ? nullptr : call));
    return *call;
}

} // namespace cordon
