#include "steering.h"

#include "llvm/ADT/SetVector.h"
#include "llvm/ADT/StringExtras.h"
#include "llvm/IR/IntrinsicInst.h"

using namespace llvm;

namespace cordon {
namespace {

constexpr size_t ValuesMax = 32;
// A table that is indexed by a narrower number may well encode it.
constexpr unsigned IndexBitsMin = 32;

bool compares(const User &user) {
    constexpr StringRef Comparisons = "memcmp bcmp strcmp strncmp strcasecmp strncasecmp strlen strnlen";
    auto *call = dyn_cast<CallBase>(&user);
    if (!call) return isa<CmpInst, SwitchInst, BranchInst>(user);
    return call->getCalledFunction() && is_contained(split(Comparisons, ' '), call->getCalledFunction()->getName());
}

bool isUnchanged(const LoadInst &load, const Value &value) {
    auto *cast = dyn_cast<CastInst>(&value);
    return (cast ? cast->getOperand(0) : &value) == &load;
}

bool isIndex(const LoadInst &load, const Value &value) {
    return load.getType()->getScalarSizeInBits() >= IndexBitsMin && isUnchanged(load, value);
}

// A zero would make a division trap, and could make a length wrap around.
bool breaksOnZero(const LoadInst &load, const Value &value, const User &user) {
    if (auto *range = dyn_cast<MemIntrinsic>(&user)) return range->getLength() == &value && !isUnchanged(load, value);
    return cast<Instruction>(user).isIntDivRem() && user.getOperand(1) == &value;
}

} // namespace

bool onlySteers(const Instruction &read) {
    auto *load = dyn_cast<LoadInst>(&read);
    if (!load) return compares(read);
    if (load->getType()->isPtrOrPtrVectorTy()) return true;
    SmallSetVector<const Value *, ValuesMax> derived;
    derived.insert(load);
    bool isPassedOn = false;
    for (size_t at = 0; at < derived.size(); at++) {
        for (const User *user : derived[at]->users()) {
            if (breaksOnZero(*load, *derived[at], *user)) return true;
            auto *store = dyn_cast<StoreInst>(user);
            if (compares(*user) || (store && store->getPointerOperand() == load->getPointerOperand())) continue;
            if (isa<GetElementPtrInst>(user) && isIndex(*load, *derived[at])) continue;
            if (!isa<CastInst, BinaryOperator, PHINode, SelectInst, FreezeInst>(user)) isPassedOn = true;
            else if (derived.insert(user) && derived.size() > ValuesMax) return false;
        }
    }
    return !isPassedOn;
}

} // namespace cordon
