#include "copies.h"

#include "llvm/Analysis/ConstantFolding.h"
#include "llvm/IR/IRBuilder.h"
#include "llvm/IR/Module.h"
#include "llvm/Transforms/Utils/Cloning.h"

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

} // namespace cordon
