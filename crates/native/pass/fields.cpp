#include "fields.h"

#include "llvm/IR/IntrinsicInst.h"

#include "library.h"

using namespace llvm;

namespace cordon {
namespace {

// The optimiser drops this from a call that it replaces, so at worst a check is lost.
constexpr StringLiteral FieldBytes = "cordon.field";
// A struct that is aligned to a line of the cache ends with less padding than this.
constexpr uint64_t TailPaddingBytesMax = 64;

bool copiesText(const CallBase &call) { return is_contained({"strcpy", "stpcpy"}, call.getCalledOperand()->getName()); }

// `memset` is left out, since programs clear several fields at once on purpose.
bool copiesBytes(const CallBase &call) {
    return isa<MemTransferInst>(call) || is_contained({"memcpy", "mempcpy", "memmove", "strncpy", "stpncpy"}, call.getCalledOperand()->getName());
}

// A length that is fixed was chosen by the programmer, and no input can change it.
bool hasOpenLength(const CallBase &call) {
    if (!isChecked(call) || call.arg_size() < 2 || !call.getArgOperand(1)->getType()->isPointerTy()) return false;
    if (copiesText(call)) return true;
    return copiesBytes(call) && call.arg_size() > 2 && call.getArgOperand(2)->getType()->isIntegerTy(64) && !isa<Constant>(call.getArgOperand(2));
}

// A struct's last array may be longer than its type says. Clang shows the padding after it as one more array of bytes.
bool mayBeLast(const StructType &type, unsigned field) {
    if (field + 2 != type.getNumElements()) return field + 1 == type.getNumElements();
    auto *next = dyn_cast<ArrayType>(type.getElementType(field + 1));
    return next && next->getElementType()->isIntegerTy(8) && next->getNumElements() < TailPaddingBytesMax;
}

// Returns the type of the array, if `address` is written as a field that is one. An array of one element often only marks a place.
ArrayType *fieldAt(Value *address) {
    auto *step = dyn_cast<GetElementPtrInst>(address);
    if (step && step->getSourceElementType()->isArrayTy() && step->hasAllZeroIndices())
        step = dyn_cast<GetElementPtrInst>(step->getPointerOperand());
    auto *whole = step && step->getNumIndices() == 2 ? dyn_cast<StructType>(step->getSourceElementType()) : nullptr;
    if (!whole || mayBeLast(*whole, cast<ConstantInt>(step->getOperand(2))->getZExtValue())) return nullptr;
    auto *array = dyn_cast<ArrayType>(step->getResultElementType());
    return array && array->getNumElements() > 1 ? array : nullptr;
}

} // namespace

void noteField(CallBase &call) {
    ArrayType *array = getenv("CORDON_FIELDS") && hasOpenLength(call) ? fieldAt(call.getArgOperand(0)) : nullptr;
    if (!array) return;
    Constant *bytes = IRBuilder<>(&call).getInt64(call.getDataLayout().getTypeAllocSize(array));
    call.setMetadata(FieldBytes, MDNode::get(call.getContext(), ConstantAsMetadata::get(bytes)));
}

void checkField(CallBase &call, Checker &checker) {
    const MDNode *note = call.getMetadata(FieldBytes);
    if (!note || !hasOpenLength(call)) return;
    Constant *room = mdconst::extract<Constant>(note->getOperand(0));
    IRBuilder<> builder(&call);
    if (copiesText(call)) return void(checker.runtime.call(builder, "cordon_check_field_text", {checker.siteOf(call), call.getArgOperand(1), room}));
    builder.SetInsertPoint(rarely(builder.CreateICmpUGT(call.getArgOperand(2), room), &call));
    checker.runtime.call(builder, "cordon_check_field_copy", {checker.siteOf(call), call.getArgOperand(2), room});
}

} // namespace cordon
