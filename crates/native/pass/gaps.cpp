#include "gaps.h"

#include "llvm/Analysis/CaptureTracking.h"
#include "llvm/IR/DebugInfoMetadata.h"
#include "llvm/IR/InstIterator.h"

using namespace llvm;

namespace cordon {

static CallInst *passOn(IRBuilder<> &builder, Function &callee) {
    Function &caller = *builder.GetInsertBlock()->getParent();
    CallInst *call = builder.CreateCall(&callee, SmallVector<Value *>(make_pointer_range(caller.args())));
    call->setCallingConv(callee.getCallingConv());
    call->setAttributes(callee.getAttributes().removeFnAttributes(callee.getContext()));
    return call;
}

static void giveBack(IRBuilder<> &builder, Value *result) {
    builder.CreateRet(result->getType()->isVoidTy() ? nullptr : result);
}

static void leaveGap(IRBuilder<> &builder, Constant *layout, Value *frame) {
    const Runtime runtime(*builder.GetInsertBlock()->getModule());
    Value *bytes = runtime.call(builder, "cordon_stack_gap_bytes", {layout}, builder.getInt64Ty());
    runtime.call(builder, "cordon_stack_add_gap", {builder.CreateAlloca(builder.getInt8Ty(), bytes), bytes, frame});
}

// To the runtime, a gap belongs to another frame than the variables below it.
static Value *frameOfGap(IRBuilder<> &builder) {
    Value *own = builder.CreateIntrinsic(Intrinsic::addressofreturnaddress, {builder.getPtrTy()}, {});
    return builder.CreateConstGEP1_64(builder.getInt8Ty(), own, 1);
}

// Leaves the gap inside the call's own frame, and goes on to `next` with the variables below it.
static void moveVariables(IRBuilder<> &builder, AllocaInst &storage, Constant *layout, BasicBlock *next) {
    leaveGap(builder, layout, frameOfGap(builder));
    Instruction *moved = builder.Insert(storage.clone());
    builder.CreateBr(next);
    PHINode *place = PHINode::Create(storage.getType(), 3, "", next->begin());
    // Only the undo log's note takes the storage's own address as a number, and that is about the fixed frame.
    storage.replaceUsesWithIf(place, [](Use &use) { return !isa<PtrToIntInst>(use.getUser()); });
    for (BasicBlock *from : predecessors(next)) place->addIncoming(from == moved->getParent() ? moved : &storage, from);
    for (BasicBlock *block : to_vector(make_pointer_range(*next->getParent()))) {
        Instruction *exit = block->getTerminator();
        if (!isa<ReturnInst>(exit)) continue;
        if (Instruction *jump = block->getTerminatingMustTailCall()) exit = jump;
        builder.SetInsertPoint(exit);
        builder.SetInsertPoint(rarely(builder.CreateICmpNE(place, &storage), exit));
        Runtime(*next->getModule()).callSparingly(builder, "cordon_stack_leave", {frameOfGap(builder)});
    }
}

static bool calls(const Function &caller, StringRef callee) {
    return any_of(instructions(caller), [&](const Instruction &each) {
        return isa<CallBase>(each) && cast<CallBase>(each).getCalledOperand()->getName() == callee;
    });
}

// A detour must pass the arguments on, and takes the caller's place.
static bool canDetour(const Function &copy) {
    return !copy.hasOptNone() && !copy.isVarArg() && !copy.getAttributes().hasAttrSomewhere(Attribute::ByVal) &&
           !calls(copy, "llvm.returnaddress");
}

void announceWait(CallBase &call) {
    if (call.isMustTailCall()) return;
    const Runtime runtime(*call.getModule());
    IRBuilder<> builder(&call);
    runtime.callSparingly(builder, "cordon_stack_rest", {builder.CreateStackSave()});
    builder.SetInsertPoint(afterCall(call));
    runtime.callSparingly(builder, "cordon_stack_rest", {ConstantPointerNull::get(builder.getPtrTy())});
}

Function *Gaps::note(Function &copy, const Variables &frame, Sites &sites, Unit &unit) {
    // An unoptimised frame grows by its spills, and a correct recursion might then exhaust the stack.
    if (copy.hasOptNone() && calls(copy, copy.getName().rsplit('.').first)) return nullptr;
    SmallVector<cordon_variable> variables;
    bool isCaptured = false;
    for (const auto &[storage, variable] : frame) {
        if (variable.isPublished) variables.push_back({sites.publish(variable.site), 0, 0});
        isCaptured |= variable.escapes && PointerMayBeCaptured(storage, true, true);
    }
    if (!isCaptured) return nullptr;
    variables.push_back({});
    Constant *layout = unit.addLayout(variables);
    if (!canDetour(copy)) {
        Value *joined = find_if(frame, [](const auto &entry) { return entry.second.isPublished; })->first;
        detours.push_back({&copy, nullptr, cast<AllocaInst>(joined), variables, layout});
        return nullptr;
    }

    auto *below = Function::Create(copy.getFunctionType(), GlobalValue::InternalLinkage, copy.getName() + ".below",
                                   copy.getParent());
    below->setCallingConv(copy.getCallingConv());
    below->setAttributes(copy.getAttributes());
    below->removeFnAttr(Attribute::Memory);
    const Runtime runtime(*copy.getParent());
    IRBuilder<> builder(BasicBlock::Create(copy.getContext(), "", below));
    Value *own = builder.CreateIntrinsic(Intrinsic::addressofreturnaddress, {builder.getPtrTy()}, {});
    leaveGap(builder, layout, own);
    Value *result = passOn(builder, copy);
    runtime.callSparingly(builder, "cordon_stack_leave", {own});
    giveBack(builder, result);
    detours.push_back({&copy, below, nullptr, variables, layout});
    return below;
}

void Gaps::offer(Unit &unit) {
    for (const auto &[copy, below, storage, variables, layout] : detours) {
        if (below) below->setComdat(copy->getComdat());
        unit.startGroup();
        for (const cordon_variable &variable : drop_end(variables))
            unit.addSite(variable.key, 0, CORDON_SITE_STATIC | CORDON_SITE_ESCAPES);

        gatherAllocas(*copy);
        Instruction *body = &*copy->getEntryBlock().getFirstNonPHIOrDbgOrAlloca();
        IRBuilder<> builder(body);
        Value *mask = builder.CreateLoad(builder.getInt64Ty(), unit.addressMask());
        Instruction *asking = rarely(builder.CreateIsNotNull(builder.CreateAnd(mask, CORDON_FOLLOWS_SCOPES)), body);
        BasicBlock *leaving = BasicBlock::Create(copy->getContext(), "", copy);
        builder.SetInsertPoint(asking);
        Value *isWanted = Runtime(*copy->getParent()).call(builder, "cordon_stack_wants_gap", {layout}, builder.getInt1Ty());
        builder.CreateCondBr(isWanted, leaving, body->getParent());
        asking->eraseFromParent();

        builder.SetInsertPoint(leaving);
        if (!below) {
            moveVariables(builder, *storage, layout, body->getParent());
            continue;
        }
        CallInst *jump = passOn(builder, *below);
        jump->setTailCallKind(CallInst::TCK_MustTail);
        giveBack(builder, jump);
    }
}

} // namespace cordon
