#include "unwinding.h"

#include <unwind.h>

#include "llvm/ADT/StringExtras.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/Support/Endian.h"
#include "llvm/Support/xxhash.h"

#include "runtime.h"

using namespace llvm;

namespace cordon {
namespace {

uint64_t firstKeyOf(const Value &layout) {
    auto *bytes = cast<ConstantDataSequential>(cast<GlobalVariable>(layout).getInitializer());
    return support::endian::read64le(bytes->getRawDataValues().data());
}

// Returns a personality routine that does what `own` does, if there is one, and tells the runtime what it answered.
// The back end refers to such a routine through a global symbol, so the name must say all that the routine depends on.
Function *personalityFor(Module &module, Constant *own, ArrayRef<uint64_t> keys) {
    const uint64_t hash = xxh3_64bits(ArrayRef(reinterpret_cast<const uint8_t *>(keys.data()), keys.size() * sizeof keys[0]));
    const std::string name = ("cordon.unwind." + utohexstr(hash) + (own ? own->getName() : "")).str();
    if (Function *known = module.getFunction(name)) return known;

    IRBuilder<> builder(module.getContext());
    Type *word = builder.getInt32Ty(), *pointer = builder.getPtrTy();
    auto *type = FunctionType::get(word, {word, word, builder.getInt64Ty(), pointer, pointer}, false);
    auto *routine = Function::Create(type, GlobalValue::LinkOnceODRLinkage, name, module);
    routine->setVisibility(GlobalValue::HiddenVisibility);
    routine->setComdat(module.getOrInsertComdat(name));
    routine->setDoesNotThrow();
    routine->setSectionPrefix("unlikely");
    Constant *list = ConstantDataArray::get(module.getContext(), keys);
    auto *table = new GlobalVariable(module, list->getType(), true, GlobalValue::PrivateLinkage, list, "cordon.keys");
    table->setComdat(routine->getComdat());

    builder.SetInsertPoint(BasicBlock::Create(module.getContext(), "", routine));
    Value *answer = builder.getInt32(_URC_CONTINUE_UNWIND);
    if (own) answer = builder.CreateCall(type, own, SmallVector<Value *>(make_pointer_range(routine->args())));
    const Runtime runtime(module);
    builder.SetInsertPoint(runtime.ifPresent(builder.CreateRet(answer)));
    runtime.call(builder, "cordon_stack_unwind", {routine->getArg(1), answer, table});
    return routine;
}

// After these, the frames of another flow of control may be on record, and no wrapper has seen them end.
bool returnsPastOthers(const CallBase &call) {
    return call.getIntrinsicID() == Intrinsic::eh_sjlj_setjmp ||
           is_contained({"vfork", "__vfork", "clone"}, call.getCalledOperand()->getName());
}

// A coroutine may yield after one of these, and be resumed at its return.
bool savesContext(const CallBase &call) {
    return is_contained({"setjmp", "_setjmp", "__sigsetjmp", "getcontext"}, call.getCalledOperand()->getName()) &&
           call.arg_size() && call.getArgOperand(0)->getType()->isPointerTy();
}

bool swapsContext(const CallBase &call) { return call.getCalledOperand()->getName() == "swapcontext" && call.arg_size() == 2; }

// Returns what the runtime must be told at each return of such a call.
Value *expectReturns(CallBase &call, const Runtime &runtime) {
    IRBuilder<> builder(runtime.ifPresent(&call));
    BasicBlock *asking = builder.GetInsertBlock();
    Value *digest = runtime.call(builder, "cordon_stack_expect", {call.getArgOperand(0), builder.CreateStackSave()}, builder.getInt64Ty());
    if (asking == call.getParent()) return digest;
    PHINode *merged = IRBuilder<>(&call).CreatePHI(digest->getType(), 2);
    for (BasicBlock *earlier : predecessors(call.getParent())) merged->addIncoming(earlier == asking ? digest : builder.getInt64(0), earlier);
    return merged;
}

void followCall(CallBase &call) {
    const Runtime runtime(*call.getModule());
    auto tell = [&](Instruction *place, StringRef name, SmallVector<Value *> arguments) {
        IRBuilder<> builder(runtime.ifPresent(place));
        arguments.push_back(builder.CreateStackSave());
        runtime.call(builder, name, arguments);
    };
    if (call.isMustTailCall()) return;
    if (returnsPastOthers(call)) tell(afterCall(call), "cordon_stack_arrive", {});
    if (savesContext(call)) {
        Value *digest = expectReturns(call, runtime);
        tell(afterCall(call), "cordon_stack_land", {call.getArgOperand(0), digest});
    }
    if (!swapsContext(call)) return;
    tell(&call, "cordon_stack_suspend", {call.getArgOperand(0)});
    tell(afterCall(call), "cordon_stack_resume", {call.getArgOperand(0)});
}

void followFunction(Function &function) {
    SmallVector<uint64_t> keys;
    bool leavesGap = false;
    for (Instruction *instruction : to_vector(make_pointer_range(instructions(function)))) {
        auto *call = dyn_cast<CallBase>(instruction);
        if (!call) continue;
        const StringRef callee = call->getCalledOperand()->getName();
        if (callee == "cordon_stack_add") keys.push_back(firstKeyOf(*call->getArgOperand(0)));
        leavesGap |= callee == "cordon_stack_add_gap";
        followCall(*call);
    }
    if (keys.empty() && !leavesGap) return;
    keys.push_back(0);
    Constant *own = function.hasPersonalityFn() ? function.getPersonalityFn() : nullptr;
    function.setPersonalityFn(personalityFor(*function.getParent(), own, keys));
}

} // namespace

void shareTypeNumbers(Function &function) {
    // The back end's own numbers, which the other clauses keep, are far smaller.
    constexpr unsigned FirstNumber = 1 << 30;
    IRBuilder<> builder(function.getContext());
    DenseMap<Value *, Constant *> numbers;
    for (Instruction &instruction : make_early_inc_range(instructions(function))) {
        auto *call = dyn_cast<CallInst>(&instruction);
        if (!call || call->getIntrinsicID() != Intrinsic::eh_typeid_for) continue;
        call->replaceAllUsesWith(numbers.try_emplace(call->getArgOperand(0), builder.getInt32(FirstNumber + numbers.size())).first->second);
        call->eraseFromParent();
    }
    for (BasicBlock &block : function) {
        LandingPadInst *pad = numbers.empty() ? nullptr : block.getLandingPadInst();
        if (!pad) continue;
        const auto uses = to_vector(make_pointer_range(pad->uses()));
        builder.SetInsertPoint(pad->getNextNode());
        Value *own = builder.CreateExtractValue(pad, 1), *shared = own;
        for (Value *type : pad->operands()) {
            if (!numbers.contains(type)) continue;
            Value *number = builder.CreateIntrinsic(Intrinsic::eh_typeid_for, {type->getType()}, {type});
            shared = builder.CreateSelect(builder.CreateICmpEQ(own, number), numbers[type], shared);
        }
        Value *translated = builder.CreateInsertValue(pad, shared, 1);
        for (Use *use : uses) use->set(translated);
    }
}

bool isFollowed(const CallBase &call) { return returnsPastOthers(call) || savesContext(call) || swapsContext(call); }

void followDepartures(Module &module) {
    for (Function *function : to_vector(make_pointer_range(module))) followFunction(*function);
}

} // namespace cordon
