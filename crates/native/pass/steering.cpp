#include "steering.h"

#include "llvm/ADT/SetVector.h"
#include "llvm/ADT/StringExtras.h"
#include "llvm/Analysis/ValueTracking.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"

#include "cordon_units.h"
#include "tail_calls.h"

using namespace llvm;

namespace cordon {
namespace {

constexpr size_t ValuesMax = 32;
// A table that is indexed by a narrower number may well encode it.
constexpr unsigned IndexBitsMin = 32;

bool compares(const User &user) {
    constexpr StringRef Comparisons = "memcmp bcmp strcmp strncmp strcasecmp strncasecmp strlen strnlen";
    // The optimiser turns some switches into tables.
    if (isa<GetElementPtrInst>(user)) return user.getOperand(0)->getName().starts_with("switch.table.");
    auto *call = dyn_cast<CallBase>(&user);
    if (!call) return isa<CmpInst, SwitchInst, BranchInst>(user);
    return call->getCalledFunction() && is_contained(split(Comparisons, ' '), call->getCalledFunction()->getName());
}

bool isIndex(const LoadInst &load, const Value &value) {
    auto *cast = dyn_cast<CastInst>(&value);
    return load.getType()->getScalarSizeInBits() >= IndexBitsMin && (cast ? cast->getOperand(0) : &value) == &load;
}

// Such a call is given no buffer or connection but the block's own, so its result counts as worked out from the block.
bool isGivenOnlyFields(const LoadInst &load, const User &user) {
    auto *call = dyn_cast<CallBase>(&user);
    return call && !call->use_empty() && all_of(call->args(), [&](const Value *argument) {
        auto *field = dyn_cast<LoadInst>(argument);
        return field && getUnderlyingObject(field->getPointerOperand()) == getUnderlyingObject(load.getPointerOperand());
    });
}

// In a resumed copy, each works out the address for itself.
bool storesBack(const StoreInst &store, const LoadInst &load) {
    return store.getPointerOperand()->getPointerOffsetFrom(load.getPointerOperand(), load.getDataLayout()) == 0;
}

bool onlySteers(const Instruction &read) {
    auto *load = dyn_cast<LoadInst>(&read);
    if (!load) return compares(read);
    if (load->getType()->isPtrOrPtrVectorTy()) return true;
    SmallSetVector<const Value *, ValuesMax> derived;
    derived.insert(load);
    for (size_t at = 0; at < derived.size(); at++) {
        for (const User *user : derived[at]->users()) {
            auto *store = dyn_cast<StoreInst>(user);
            if (compares(*user) || (store && storesBack(*store, *load))) continue;
            if (isa<GetElementPtrInst>(user) && isIndex(*load, *derived[at])) continue;
            const bool computes = isa<CastInst, BinaryOperator, PHINode, SelectInst, FreezeInst>(user);
            if (!computes && !isGivenOnlyFields(*load, *user)) return false;
            if (derived.insert(user) && derived.size() > ValuesMax) return false;
        }
    }
    return true;
}

bool onlyFrees(const Instruction &read) {
    auto *load = dyn_cast<LoadInst>(&read);
    if (!load || !read.getFunction()->getReturnType()->isVoidTy()) return false;
    const StringRef name = read.getFunction()->getName().take_until([](char at) { return at == '.' || at == '['; });
    if (load->getType()->isPointerTy() && name.ends_with("free")) return true;
    const Value *block = getUnderlyingObject(load->getPointerOperand());
    return all_of(instructions(read.getFunction()), [&](const Instruction &other) {
        auto *call = dyn_cast<CallBase>(&other);
        return !other.mayHaveSideEffects() || preparesJump(other) ||
               (call && call->arg_size() == 1 && call->getCalledOperand()->getName().ends_with("free") &&
                getUnderlyingObject(call->getArgOperand(0)) == block);
    });
}

bool onlyEmpties(const Instruction &read) {
    auto takesPointer = [](const User *user) { return isa<LoadInst>(user) && user->getType()->isPointerTy(); };
    return read.getType()->isPointerTy() && onlyFrees(read) && all_of(read.users(), [&](const User *user) {
        auto *element = dyn_cast<GetElementPtrInst>(user);
        return element && !element->hasAllConstantIndices() && all_of(element->users(), takesPointer);
    });
}

bool movesBlock(const Instruction &instruction) {
    auto *call = dyn_cast<CallBase>(&instruction);
    return call && call->getCalledOperand()->getName().contains("realloc");
}

} // namespace

unsigned useOf(const Instruction &read) {
    return (onlySteers(read) ? CORDON_SITE_STEERS : 0) | (onlyFrees(read) ? CORDON_SITE_FREES : 0) |
           (onlyEmpties(read) ? CORDON_SITE_EMPTIES : 0) | (movesBlock(read) ? CORDON_SITE_MOVES : 0);
}

} // namespace cordon
