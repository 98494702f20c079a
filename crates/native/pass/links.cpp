#include "links.h"

#include "llvm/ADT/StringExtras.h"
#include "llvm/Analysis/TargetLibraryInfo.h"
#include "llvm/IR/InlineAsm.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/MDBuilder.h"
#include "llvm/TargetParser/Triple.h"
#include "llvm/Transforms/Utils/CallPromotionUtils.h"

#include "imports.h"
#include "library.h"
#include "runtime.h"
#include "tail_calls.h"
#include "undo_effects.h"
#include "unwinding.h"

using namespace llvm;

namespace cordon {
namespace {

constexpr StringLiteral SiteKind = "cordon.site";

std::string exportedName(const Function &original, bool isQuiet) {
    return (original.getName() + (isQuiet ? ".quiet" : ".checked") + ExportedSuffix).str();
}

// An assembler reads more into a name with other characters.
bool hasPlainName(const Function &function) {
    return all_of(function.getName(), [](char each) { return isAlnum(each) || each == '_'; });
}

Function *exportedCopy(Function &callee, bool isQuiet) {
    auto *copy = cast<Function>(callee.getParent()->getOrInsertFunction(exportedName(callee, isQuiet), callee.getFunctionType()).getCallee());
    copy->setLinkage(GlobalValue::ExternalWeakLinkage);
    copy->setVisibility(GlobalValue::HiddenVisibility);
    return copy;
}

GlobalVariable *flagOf(Function &callee) {
    GlobalVariable *isLinked = Runtime(*callee.getParent()).flag(("cordon_linked." + callee.getName()).str());
    // Together they take a few lines of the processor's cache. Among the program's variables, each took its own.
    isLinked->setSection("cordon_links");
    return isLinked;
}

// Has a bit for each register of integer arguments that holds a pointer.
unsigned pointerRegisters(const FunctionType &type) {
    unsigned pointers = 0, number = 0;
    for (const Type *parameter : type.params()) {
        if (parameter->isPointerTy()) pointers |= 1U << number;
        number += !parameter->isFloatingPointTy();
    }
    return pointers;
}

// A link leaves the stack and the arguments as they are, so it suits any parameters. What follows its call of the runtime is a
// `struct link`. The checked one is given its site in r10.
Function *linkOf(Function &callee, bool isImport, bool isQuiet) {
    Module &module = *callee.getParent();
    const std::string name = (callee.getName() + (isQuiet ? ".quiet" : ".checked") + ".link" + ExportedSuffix).str();
    if (Function *known = module.getFunction(name)) return known;
    const Runtime runtime(module);
    IRBuilder<> builder(module.getContext());
    auto *bare = FunctionType::get(builder.getVoidTy(), false);
    auto *link = Function::Create(bare, GlobalValue::LinkOnceODRLinkage, name, module);
    link->setVisibility(GlobalValue::HiddenVisibility);
    link->setComdat(module.getOrInsertComdat(name));
    link->setSection(isQuiet ? "cordon_quiet_links" : "cordon_checked_links");
    for (Attribute::AttrKind kind : {Attribute::Naked, Attribute::NoInline, Attribute::OptimizeForSize}) link->addFnAttr(kind);
    link->setUWTableKind(UWTableKind::Default);

    const SmallVector<Value *> operands = {flagOf(callee), runtime.armed(), exportedCopy(callee, isQuiet), exportedCopy(callee, /*isQuiet=*/true),
                                           &callee, isImport ? cast<Value>(addressOf(callee)) : &callee, runtime.function("cordon_link", bare)};
    std::string text = isQuiet ? "xorl %r10d, %r10d\n" : "movzbl ${0:p}(%rip), %r11d\n testb %r11b, ${1:p}(%rip)\n jne ${2:p}@PLT\n";
    text += isImport ? "movq ${5:p}(%rip), %r11\n" : "movq ${5:p}@GOTPCREL(%rip), %r11\n";
    text += "call *${6:p}@GOTPCREL(%rip)\n .byte 0xe9\n .long ${4:p}@PLT - . - 4\n .long ${3:p}@PLT - .\n .long ${0:p} - .\n .byte ";
    text += utostr(pointerRegisters(*callee.getFunctionType()) & UINT8_MAX);
    auto *type = FunctionType::get(builder.getVoidTy(), SmallVector<Type *>(operands.size(), builder.getPtrTy()), false);
    builder.SetInsertPoint(BasicBlock::Create(module.getContext(), "", link));
    builder.CreateCall(InlineAsm::get(type, text, join(SmallVector<StringRef>(operands.size(), "^Ws"), ","), true), operands);
    builder.CreateUnreachable();
    return link;
}

// An armed server spends most of its time in quiet copies, so they make the link's test themselves, and save its jump.
void callQuietCopy(CallBase &call, Function &callee, Function &link) {
    Function *copy = exportedCopy(callee, /*isQuiet=*/true);
    CallBase &direct = versionCallSite(call, copy, MDBuilder(call.getContext()).createLikelyBranchWeights());
    direct.setCalledOperand(copy);
    call.setCalledOperand(&link);
    auto *choice = cast<BranchInst>(direct.getParent()->getSinglePredecessor()->getTerminator());
    IRBuilder<> builder(choice);
    auto load = [&](Value *flag) { return bookkeeping(builder.CreateLoad(builder.getInt8Ty(), flag)); };
    choice->setCondition(builder.CreateIsNotNull(builder.CreateAnd({load(flagOf(callee)), load(Runtime(*callee.getParent()).armed())})));
}

// Replaces the call with one that has the site as one more argument. The attribute `nest` puts that in r10.
void passSite(CallBase &call, Function &link) {
    LLVMContext &context = call.getContext();
    const MDNode *note = call.getMetadata(SiteKind);
    auto *pointer = PointerType::getUnqual(context);
    SmallVector<Value *> arguments = {note ? mdconst::extract<Constant>(note->getOperand(0)) : ConstantPointerNull::get(pointer)};
    SmallVector<Type *> types = {pointer};
    SmallVector<AttributeSet> attributes = {AttributeSet().addAttribute(context, Attribute::Nest)};
    append_range(arguments, call.args());
    append_range(types, call.getFunctionType()->params());
    for (unsigned at = 0; at < call.arg_size(); at++) attributes.push_back(call.getAttributes().getParamAttrs(at));

    IRBuilder<> builder(&call);
    const FunctionCallee callee(FunctionType::get(call.getType(), types, call.getFunctionType()->isVarArg()), &link);
    auto *invoke = dyn_cast<InvokeInst>(&call);
    CallBase *made = invoke ? cast<CallBase>(builder.CreateInvoke(callee, invoke->getNormalDest(), invoke->getUnwindDest(), arguments))
                            : builder.CreateCall(callee, arguments);
    // `allocsize` counts the arguments.
    const AttributeSet own = call.getAttributes().getFnAttrs().removeAttribute(context, Attribute::AllocSize);
    made->setAttributes(AttributeList::get(context, own, call.getAttributes().getRetAttrs(), attributes));
    call.setMetadata(SiteKind, nullptr);
    made->copyMetadata(call);
    call.replaceAllUsesWith(made);
    call.eraseFromParent();
}

} // namespace

void exportCopies(const Copies &copies, Function &original) {
    if (!original.hasExternalLinkage() || original.hasComdat() || !hasPlainName(original)) return;
    for (const bool isQuiet : {false, true}) {
        GlobalAlias::create(GlobalValue::WeakAnyLinkage, exportedName(original, isQuiet), copies.of(isQuiet))
            ->setVisibility(GlobalValue::HiddenVisibility);
    }
    // A crash report can name only the functions that the dynamic linker sees.
    if (original.hasHiddenVisibility()) return;
    GlobalAlias::create(GlobalValue::WeakAnyLinkage, original.getName() + ".armed", copies.checked);
    if (copies.quiet != copies.checked) GlobalAlias::create(GlobalValue::WeakAnyLinkage, original.getName() + ".logged", copies.quiet);
}

bool goesThroughLink(const CallBase &call) {
    static const TargetLibraryInfoImpl library(Triple(call.getModule()->getTargetTriple()));
    const Function *callee = call.getCalledFunction();
    if (!callee || !callee->isDeclaration() || !hasPlainName(*callee)) return false;
    // The pass goes by the names of the C library's functions, and the loader's go by their callers' addresses.
    LibFunc known;
    const StringRef name = callee->getName();
    if (library.getLibFunc(name, known) || undo::effectsOf(name) || isChecked(call) || isFollowed(call) || name.starts_with("cordon_") ||
        name.starts_with("__") || is_contained({"dlopen", "dlmopen", "dlsym", "dlvsym"}, name))
        return false;
    // A link closes the undo log, which a call that only reads must not. It may also put a frame of its own below the caller's.
    return call.mayWriteToMemory() && !call.hasFnAttr(Attribute::ReturnsTwice) && !call.isMustTailCall() && !call.hasOperandBundles() &&
           call.getCallingConv() == CallingConv::C && usesOnlyRegisters(call) && !call.getType()->isVectorTy();
}

void nameLinkedCall(CallBase &call, Constant *site) { call.setMetadata(SiteKind, MDNode::get(call.getContext(), ConstantAsMetadata::get(site))); }

void callCopies(Function &copy, const AllCopies &all, ArrayRef<Function *> imports, bool isQuiet) {
    for (Instruction *instruction : to_vector(make_pointer_range(instructions(copy)))) {
        auto *call = dyn_cast<CallBase>(instruction);
        Function *callee = call ? call->getCalledFunction() : nullptr;
        if (!callee) continue;
        if (goesThroughLink(*call)) {
            if (callee->doesNotThrow()) call->setDoesNotThrow();
            Function *link = linkOf(*callee, is_contained(imports, callee), isQuiet);
            isQuiet ? callQuietCopy(*call, *callee, *link) : passSite(*call, *link);
            continue;
        }
        // The linker may discard or replace any other definition.
        if (!callee->isDSOLocal() || !callee->hasExactDefinition() || callee->hasComdat()) continue;
        if (Function *target = all.lookup(callee).of(isQuiet)) call->setCalledFunction(target);
    }
}

} // namespace cordon
