#include "indirect.h"

#include "llvm/ADT/StringExtras.h"
#include "llvm/IR/IRBuilder.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/MDBuilder.h"
#include "llvm/Transforms/Utils/CallPromotionUtils.h"

#include "library.h"

using namespace llvm;

namespace cordon {
namespace {

// Any unit may be given a pointer to one of these, which fill a buffer, send one, or serve as callbacks for a table's
// keys. A letter stands for the result and for each parameter:
// `p` for a pointer, `i` for an int, `l` for a long, `v` for void, and `.` for any further arguments.
// `memmove` must come first, because the C library may give `memcpy` the same address.
constexpr std::pair<StringRef, StringRef> Common[] = {
    {"pppl", "memmove memcpy strncpy strncat mempcpy stpncpy"},
    {"ppp", "strcpy strcat stpcpy"},
    {"ppil", "memset"},
    {"vpl", "bzero explicit_bzero"},
    {"lipl", "read write"},
    {"lipll", "pread pread64 pwrite pwrite64"},
    {"lipli", "recv send"},
    {"liplipp", "recvfrom"},
    {"liplipi", "sendto"},
    {"lipi", "readv writev recvmsg sendmsg"},
    {"lpllp", "fread fwrite"},
    {"ppip", "fgets"},
    {"ipp.", "sprintf fprintf"},
    {"iplp.", "snprintf"},
    {"ippp", "vsprintf"},
    {"iplpp", "vsnprintf"},
    {"lp", "strlen"},
    {"lpl", "strnlen"},
    {"pp", "strdup"},
    {"ipp", "strcmp strcasecmp"},
    {"ippl", "memcmp strncmp strncasecmp"},
};

FunctionType *typeOf(StringRef letters, LLVMContext &context) {
    const bool isVariadic = letters.consume_back(".");
    SmallVector<Type *> types;
    for (char letter : letters) {
        if (letter == 'p') types.push_back(PointerType::getUnqual(context));
        else if (letter == 'v') types.push_back(Type::getVoidTy(context));
        else types.push_back(Type::getIntNTy(context, letter == 'i' ? 32 : 64));
    }
    return FunctionType::get(types.front(), ArrayRef(types).drop_front(), isVariadic);
}

} // namespace

// The other functions are too many to test for at every call, so they count only in a unit that takes their address.
IndirectCalls::IndirectCalls(Module &module) {
    for (auto [letters, names] : Common) {
        for (StringRef name : split(names, ' ')) candidates[typeOf(letters, module.getContext())].push_back(name.str());
    }
    for (Function &function : module) {
        if (!function.hasAddressTaken() || !checksBuffersOf(function)) continue;
        auto &names = candidates[function.getFunctionType()];
        if (!is_contained(names, function.getName())) names.push_back(function.getName().str());
    }
}

void IndirectCalls::expose(Function &copy) const {
    Module &module = *copy.getParent();
    for (Instruction *instruction : to_vector(make_pointer_range(instructions(copy)))) {
        auto *call = dyn_cast<CallBase>(instruction);
        if (!call || !call->isIndirectCall() || call->isMustTailCall() || call->getCallingConv() != CallingConv::C) continue;
        // This is a call of a method, or passes a reference.
        if (!call->arg_empty() && call->getParamDereferenceableBytes(0)) continue;
        FunctionType *type = call->getFunctionType();
        for (const std::string &name : candidates.lookup(type)) {
            auto *callee = dyn_cast<Function>(module.getOrInsertFunction(name, type).getCallee());
            if (callee && callee->isDeclarationForLinker() && callee->getFunctionType() == type)
                promoteCallWithIfThenElse(*call, callee, MDBuilder(module.getContext()).createUnlikelyBranchWeights());
        }
    }
}

} // namespace cordon
