#include "imports.h"

#include "llvm/IR/ReplaceConstant.h"
#include "llvm/Transforms/Utils/ModuleUtils.h"

#include "runtime.h"

using namespace llvm;

namespace cordon {
namespace {

bool isTest(const Use &use) {
    auto *call = dyn_cast<CallBase>(use.getUser());
    if (!call) return isa<PtrToIntInst>(use.getUser());
    const StringRef name = call->getCalledOperand()->getName();
    return call->isArgOperand(&use) && is_contained({"cordon_undo_call", "cordon_undo_pause_for", "cordon_undo_unpause_for"}, name);
}

// The place that a call jumps to: the function itself, or its entry in the table of procedures.
Value *stubOf(Function &callee, IRBuilder<> &builder, Comdat *group) {
    Type *word = builder.getInt32Ty(), *number = builder.getInt64Ty();
    auto *distance = new GlobalVariable(*callee.getParent(), word, true, GlobalValue::PrivateLinkage, nullptr, "cordon.stub");
    Constant *stub = ConstantExpr::getPtrToInt(DSOLocalEquivalent::get(&callee), number);
    distance->setInitializer(ConstantExpr::getTrunc(ConstantExpr::getSub(stub, ConstantExpr::getPtrToInt(distance, number)), word));
    distance->setComdat(group);
    return builder.CreatePtrAdd(distance, builder.CreateLoad(word, distance));
}

} // namespace

// Every unit that calls the function has the same variable and constructor, of which the linker keeps one.
GlobalVariable *addressOf(Function &callee) {
    Module &module = *callee.getParent();
    const std::string own = ("cordon_callee." + callee.getName()).str();
    if (GlobalVariable *known = module.getNamedGlobal(own)) return known;
    IRBuilder<> builder(module.getContext());
    auto *address = new GlobalVariable(module, callee.getType(), false, GlobalValue::WeakAnyLinkage,
                                       Constant::getNullValue(callee.getType()), own);
    Comdat *group = module.getOrInsertComdat(address->getName());
    address->setVisibility(GlobalValue::HiddenVisibility);
    address->setComdat(group);

    auto *finder = Function::Create(FunctionType::get(builder.getVoidTy(), false), GlobalValue::InternalLinkage, "cordon.find", module);
    finder->setComdat(group);
    finder->setDoesNotThrow();
    builder.SetInsertPoint(BasicBlock::Create(module.getContext(), "", finder));
    const Runtime runtime(module);
    builder.SetInsertPoint(runtime.ifPresent(builder.CreateRetVoid()));
    GlobalVariable *name = builder.CreateGlobalString(callee.getName(), "cordon.name");
    name->setComdat(group);
    builder.CreateStore(runtime.call(builder, "cordon_find_callee", {stubOf(callee, builder, group), name}, callee.getType()), address);
    appendToGlobalCtors(module, finder, 1, address);
    return address;
}

SmallVector<Function *> findImports(Module &module) {
    SmallVector<Function *> imports;
    if (!Runtime(module).mayBeAbsent()) return imports;
    for (Function &function : module) {
        const bool isLazy = function.hasExternalLinkage() && !function.hasFnAttribute(Attribute::NonLazyBind);
        if (function.isDeclaration() && isLazy && !function.isDSOLocal() && !function.isIntrinsic() && !function.hasAddressTaken())
            imports.push_back(&function);
    }
    return imports;
}

void keepLazy(ArrayRef<Function *> imports) {
    for (Function *callee : imports) {
        convertUsersOfConstantsToInstructions({callee});
        for (Use *use : to_vector(make_pointer_range(callee->uses()))) {
            if (isTest(*use)) use->set(IRBuilder<>(cast<Instruction>(use->getUser())).CreateLoad(callee->getType(), addressOf(*callee)));
        }
    }
}

} // namespace cordon
