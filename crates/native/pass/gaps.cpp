#include "gaps.h"

#include "llvm/Analysis/CaptureTracking.h"
#include "llvm/IR/DebugInfoMetadata.h"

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

Function *Gaps::note(Function &copy, const Variables &frame, Sites &sites, Unit &unit) {
    // Unoptimised code would spill the arguments, and its frames would outgrow AddressSanitizer's.
    if (copy.hasOptNone() || copy.isVarArg() || copy.getAttributes().hasAttrSomewhere(Attribute::ByVal)) return nullptr;
    SmallVector<cordon_variable> variables;
    bool isCaptured = false;
    for (const auto &[storage, variable] : frame) {
        if (variable.isPublished) variables.push_back({sites.publish(variable.site), 0, 0});
        isCaptured |= variable.escapes && PointerMayBeCaptured(storage, true, true);
    }
    if (!isCaptured) return nullptr;
    variables.push_back({});
    Constant *layout = unit.addLayout(variables);

    auto *below = Function::Create(copy.getFunctionType(), GlobalValue::InternalLinkage, copy.getName() + ".below",
                                   copy.getParent());
    below->setCallingConv(copy.getCallingConv());
    below->setAttributes(copy.getAttributes());
    below->removeFnAttr(Attribute::Memory);
    const Runtime runtime(*copy.getParent());
    IRBuilder<> builder(BasicBlock::Create(copy.getContext(), "", below));
    Value *own = builder.CreateIntrinsic(Intrinsic::addressofreturnaddress, {builder.getPtrTy()}, {});
    Value *bytes = runtime.call(builder, "cordon_stack_gap_bytes", {layout}, builder.getInt64Ty());
    runtime.call(builder, "cordon_stack_add_gap", {builder.CreateAlloca(builder.getInt8Ty(), bytes), bytes, own});
    Value *result = passOn(builder, copy);
    runtime.callSparingly(builder, "cordon_stack_leave", {own});
    giveBack(builder, result);
    detours.push_back({&copy, below, variables, layout});
    return below;
}

void Gaps::offer(Unit &unit) {
    for (const auto &[copy, below, variables, layout] : detours) {
        below->setComdat(copy->getComdat());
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
        CallInst *jump = passOn(builder, *below);
        jump->setTailCallKind(CallInst::TCK_MustTail);
        giveBack(builder, jump);
    }
}

} // namespace cordon
