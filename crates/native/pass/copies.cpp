#include "copies.h"

#include "llvm/ADT/StringExtras.h"
#include "llvm/Analysis/ConstantFolding.h"
#include "llvm/Analysis/TargetLibraryInfo.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/MDBuilder.h"
#include "llvm/Transforms/Utils/CallPromotionUtils.h"
#include "llvm/Transforms/Utils/Cloning.h"

#include "runtime.h"
#include "undo_effects.h"

using namespace llvm;

namespace cordon {

void numberLabels(Function &function) {
    IRBuilder<> builder(function.getContext());
    DenseMap<BasicBlock *, ConstantInt *> numbers;
    for (BasicBlock &block : function) {
        BlockAddress *address = BlockAddress::lookup(&block);
        if (!address) continue;
        ConstantInt *number = builder.getInt64(numbers.size() + 1);
        numbers[&block] = number;
        address->replaceAllUsesWith(ConstantExpr::getGetElementPtr(builder.getInt8Ty(), &function, number));
        address->destroyConstant();
    }
    // The assembler could not work out a table of distances between labels.
    for (GlobalVariable &global : function.getParent()->globals()) {
        if (numbers.empty()) break;
        if (global.hasInitializer()) global.setInitializer(ConstantFoldConstant(global.getInitializer(), function.getDataLayout()));
    }
    for (BasicBlock &block : function) {
        auto *jump = dyn_cast<IndirectBrInst>(block.getTerminator());
        if (!jump) continue;
        BasicBlock *nowhere = BasicBlock::Create(function.getContext(), "", &function);
        new UnreachableInst(function.getContext(), nowhere);
        builder.SetInsertPoint(jump);
        SwitchInst *choice =
            builder.CreateSwitch(builder.CreatePtrDiff(builder.getInt8Ty(), jump->getAddress(), &function), nowhere);
        for (BasicBlock *label : jump->successors()) {
            ConstantInt *number = numbers.lookup(label);
            if (number && choice->findCaseValue(number) == choice->case_default()) {
                choice->addCase(number, label);
            } else {
                label->removePredecessor(&block, /*KeepOneInputPHIs=*/true);
            }
        }
        jump->eraseFromParent();
    }
}

Function *cloneForChecks(Function &original) {
    ValueToValueMapTy clones;
    Function *copy = CloneFunction(&original, clones);
    copy->setName(original.getName() + ".checked");
    return copy;
}

void settleCopy(Function &copy, Function &original) {
    copy.setVisibility(GlobalValue::DefaultVisibility);
    copy.setLinkage(GlobalValue::InternalLinkage);
    copy.setComdat(original.getComdat());
    // The linker gathers these, so the copies take none of the dormant program's cache or pages.
    copy.setSectionPrefix("unlikely");
    copy.removeFnAttr(Attribute::Memory);
    copy.removeFnAttr(Attribute::WillReturn);
}

// The test is machine code that precedes the function's own. It therefore costs two instructions, leaves every
// register as it was, and works for any parameters.
void divertEntry(Function &function, Function &other, Constant *flag, bool whileClear) {
    LLVMContext &context = function.getContext();
    IRBuilder<> builder(context);
    SmallVector<Constant *> code;
    uint64_t length = 0;
    auto emitBytes = [&](ArrayRef<uint8_t> bytes) {
        code.push_back(ConstantDataArray::get(context, bytes));
        length += bytes.size();
    };
    auto emitDistance = [&](Constant *target, uint64_t bytesAfter) {
        length += 4;
        Constant *distance = ConstantExpr::getSub(ConstantExpr::getPtrToInt(target, builder.getInt64Ty()),
                                                  ConstantExpr::getPtrToInt(&function, builder.getInt64Ty()));
        distance = ConstantExpr::getSub(distance, builder.getInt64(length + bytesAfter));
        code.push_back(ConstantExpr::getTrunc(distance, builder.getInt32Ty()));
    };
    if (function.getParent()->getModuleFlag("cf-protection-branch")) emitBytes({0xf3, 0x0f, 0x1e, 0xfa}); // endbr64
    emitBytes({0x80, 0x3d}); // cmpb $0, flag(%rip)
    emitDistance(flag, 1);
    emitBytes({0x00, 0x0f, uint8_t(whileClear ? 0x84 : 0x85)}); // je or jne other
    emitDistance(&other, 0);
    function.setPrologueData(ConstantStruct::getAnon(code, /*Packed=*/true));
}

static std::string exportedName(const Function &original, bool isQuiet) {
    return (original.getName() + (isQuiet ? ".quiet" : ".checked") + ExportedSuffix).str();
}

// An assembler reads more into a name with other characters.
static bool hasPlainName(const Function &function) {
    return all_of(function.getName(), [](char each) { return isAlnum(each) || each == '_'; });
}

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

static Function *exportedCopy(Function &callee, bool isQuiet) {
    auto *copy = cast<Function>(callee.getParent()->getOrInsertFunction(exportedName(callee, isQuiet), callee.getFunctionType()).getCallee());
    copy->setLinkage(GlobalValue::ExternalWeakLinkage);
    copy->setVisibility(GlobalValue::HiddenVisibility);
    return copy;
}

// The linker or the loader may bind the callee's name to something else. So the call goes straight to a copy only
// once the runtime has seen that the callee jumps to the quiet one, and has set a flag.
static void callExportedCopy(CallBase &call, Function &callee, bool isQuiet) {
    Module &module = *callee.getParent();
    const Runtime runtime(module);
    Function *copy = exportedCopy(callee, isQuiet);
    GlobalVariable *isLinked = runtime.flag(("cordon_linked." + callee.getName()).str());
    // Together they take a few lines of the processor's cache. Among the program's variables, each took its own.
    isLinked->setSection("cordon_links");

    CallBase &direct = versionCallSite(call, copy, MDBuilder(module.getContext()).createLikelyBranchWeights());
    direct.setCalledOperand(copy);
    auto *choice = cast<BranchInst>(direct.getParent()->getSinglePredecessor()->getTerminator());
    IRBuilder<> builder(choice);
    auto load = [&](Value *flag) { return bookkeeping(builder.CreateLoad(builder.getInt8Ty(), flag)); };
    choice->setCondition(builder.CreateIsNotNull(builder.CreateAnd({load(isLinked), load(runtime.armed())})));
    builder.SetInsertPoint(&call);
    runtime.callSparingly(builder, call.mayWriteToMemory() ? "cordon_check_writing_link" : "cordon_check_link",
                          {&callee, exportedCopy(callee, /*isQuiet=*/true), isLinked});
    bookkeeping(&call);
}

void callCopies(Function &copy, const AllCopies &all, bool isQuiet) {
    static const TargetLibraryInfoImpl library(Triple(copy.getParent()->getTargetTriple()));
    for (Instruction *instruction : to_vector(make_pointer_range(instructions(copy)))) {
        auto *call = dyn_cast<CallBase>(instruction);
        Function *callee = call ? call->getCalledFunction() : nullptr;
        if (!callee) continue;
        if (callee->isDeclaration()) {
            LibFunc known;
            StringRef name = callee->getName();
            bool isLibrary = library.getLibFunc(name, known) || undo::effectsOf(name) || name.starts_with("cordon_") ||
                             name.starts_with("__") || !hasPlainName(*callee);
            bool isOrdinary = !call->doesNotReturn() && !call->hasFnAttr(Attribute::ReturnsTwice);
            // Unoptimised code would keep both calls' values in its frame.
            if (!isLibrary && isOrdinary && !call->isMustTailCall() && !copy.hasOptNone())
                callExportedCopy(*call, *callee, isQuiet);
            continue;
        }
        // The linker may discard or replace any other definition.
        if (!callee->isDSOLocal() || !callee->hasExactDefinition() || callee->hasComdat()) continue;
        if (Function *target = all.lookup(callee).of(isQuiet)) call->setCalledFunction(target);
    }
}

} // namespace cordon
