// Each integer gets a mask of its unknown bits. An instruction that has no rule here uses its operands.
#include "unknowns.h"

#include "llvm/ADT/PostOrderIterator.h"
#include "llvm/Analysis/ValueTracking.h"
#include "llvm/IR/Dominators.h"
#include "llvm/IR/IntrinsicInst.h"
#include "llvm/Support/Regex.h"
#include "llvm/Transforms/Utils/PromoteMemToReg.h"

#include "copies.h"
#include "runtime.h"

using namespace llvm;

namespace cordon {
namespace {

// These calls read nothing; at most as many bytes as their third argument says; or only their arguments' objects.
const Regex ReadsNothing("^(malloc|calloc|free|_Z[nd][wal].*)$");
const Regex ReadsSized("^(memcmp|bcmp|memr?chr|strn(case)?cmp)$");
const Regex ReadsObjects("^(memmem|str(n?(len|cpy|cat|dup)|(case)?(cmp|str)|r?chr|c?spn|pbrk|tou?ll?)|ato[il]|realloc|"
                         "(f|sn?)?printf|f?puts|f?write)$");

bool isFollowed(const Value *value) { return value->getType()->isIntegerTy() && value->getType()->getIntegerBitWidth() <= 64; }

class Follower {
public:
    Follower(Function &function, const Variables &frame, const Variables &globals)
        : function(function), frame(frame), globals(globals), builder(function.getContext()) {}

    void run() {
        SmallVector<Instruction *> all;
        for (BasicBlock *block : ReversePostOrderTraversal<Function *>(&function))
            append_range(all, make_pointer_range(*block));
        for (Instruction *instruction : all) {
            if (!instruction->hasMetadata(LLVMContext::MD_nosanitize)) follow(*instruction);
        }
        for (Instruction *instruction : all) {
            auto *merge = dyn_cast<PHINode>(instruction);
            if (!merge || !isFollowed(merge)) continue;
            for (auto [value, from] : zip(merge->incoming_values(), merge->blocks()))
                cast<PHINode>(masks[merge])->addIncoming(maskOf(value), from);
        }
    }

private:
    Value *maskOf(Value *value) const { return masks.lookup(value) ?: Constant::getNullValue(value->getType()); }
    Value *wide(Value *number) { return builder.CreateZExt(number, builder.getInt64Ty()); }
    Value *sizeOf(Value *value) { return builder.getInt64(function.getDataLayout().getTypeStoreSize(value->getType())); }

    // Calls the runtime if `condition` holds, or by default once the program has read outside an object.
    Value *tell(const Twine &name, ArrayRef<Value *> arguments, Value *condition = nullptr) {
        Instruction *next = &*builder.GetInsertPoint();
        BasicBlock *before = next->getParent();
        if (!condition) {
            Value *flag = function.getParent()->getOrInsertGlobal("cordon_has_read_outside", builder.getInt8Ty());
            cast<GlobalVariable>(flag)->setDSOLocal(true);
            condition = builder.CreateIsNotNull(bookkeeping(builder.CreateLoad(builder.getInt8Ty(), flag)));
        }
        builder.SetInsertPoint(rarely(condition, next));
        CallInst *call =
            Runtime(*function.getParent()).call(builder, ("cordon_follow_" + name).str(), arguments, builder.getInt64Ty());
        call->setCallingConv(CallingConv::PreserveMost);
        call->getCalledFunction()->setCallingConv(CallingConv::PreserveMost);
        // It changes nothing of the program's, so this copy has checks at the same places as the other.
        call->setOnlyReadsMemory();
        builder.SetInsertPoint(next);
        PHINode *result = builder.CreatePHI(call->getType(), 2);
        result->addIncoming(builder.getInt64(0), before);
        result->addIncoming(call, call->getParent());
        return result;
    }

    void use(Value *mask) {
        if (!isa<Constant>(mask)) tell("use", {}, builder.CreateIsNotNull(mask));
    }

    void give(Value *value, Value *mask) {
        if (isFollowed(value)) masks[value] = builder.CreateTrunc(mask, value->getType());
        else use(mask);
    }

    void follow(Instruction &instruction) {
        builder.SetInsertPoint(&instruction);
        if (Value *mask = isFollowed(&instruction) ? derive(instruction) : nullptr) {
            masks[&instruction] = mask;
            return;
        }
        if (auto *exit = dyn_cast<ReturnInst>(&instruction); exit && masks.contains(exit->getReturnValue())) {
            Value *mask = wide(maskOf(exit->getReturnValue()));
            Value *caller = builder.CreateIntrinsic(Intrinsic::returnaddress, {}, {builder.getInt32(0)});
            tell("return", {mask, caller}, builder.CreateIsNotNull(mask));
            return;
        }
        auto *store = dyn_cast<StoreInst>(&instruction);
        for (Value *operand : instruction.operands()) {
            if (!store && masks.contains(operand)) use(maskOf(operand));
        }
        if (auto *call = dyn_cast<CallBase>(&instruction)) return followCall(*call);
        if (isa<AtomicRMWInst, AtomicCmpXchgInst>(instruction)) {
            // The update's own fault does not depend on what it reads.
            Value *mask = tell("load", {instruction.getOperand(0), sizeOf(instruction.getOperand(1))});
            builder.SetInsertPoint(instruction.getNextNode());
            use(mask);
        } else if (auto *load = dyn_cast<LoadInst>(&instruction); load && !load->getPointerAddressSpace()) {
            builder.SetInsertPoint(load->getNextNode());
            give(load, tell("load", {load->getPointerOperand(), sizeOf(load)}));
        } else if (store && !store->getPointerAddressSpace()) {
            builder.SetInsertPoint(store->getNextNode());
            Value *value = store->getValueOperand(), *to = store->getPointerOperand();
            Value *mask = isFollowed(value) ? wide(maskOf(value)) : builder.getInt64(0);
            tell("store", {to, sizeOf(value), mask, builder.getInt64(isPrivate(to))});
        }
    }

    // Whether no library could be given this address.
    bool isPrivate(Value *address) const {
        Value *storage = getUnderlyingObject(address);
        for (const Variables *variables : {&frame, &globals}) {
            if (const auto *entry = variables->find(storage); entry != variables->end()) return !entry->second.escapes;
        }
        return false;
    }

    void followCall(CallBase &call) {
        const Function *callee = call.getCalledFunction();
        const bool isOwn = callee && !callee->isDeclarationForLinker();
        const StringRef name = callee && !isOwn ? callee->getName() : "";
        if (name.starts_with("cordon_") || call.isLifetimeStartOrEnd() || name.starts_with("llvm.stack")) return;
        const auto pointers = to_vector_of<Value *>(
            make_filter_range(call.args(), [&](Value *argument) { return argument->getType() == builder.getPtrTy(); }));
        const bool goesOn = !call.isMustTailCall() && !isa<CallBrInst>(call);
        const bool hasSize = goesOn && call.arg_size() > 2 && isFollowed(call.getArgOperand(2)) && !pointers.empty();
        const bool copies = isa<MemIntrinsic>(call) || name == "memcpy" || name == "memmove" || name == "memset";
        if (hasSize && (copies || ReadsSized.match(name))) {
            builder.SetInsertPoint(afterCall(call));
            Value *bytes = wide(call.getArgOperand(2));
            if (copies) {
                tell("copy", {pointers[0], pointers.size() > 1 ? pointers[1] : Constant::getNullValue(builder.getPtrTy()), bytes});
                return;
            }
            for (Value *pointer : pointers) use(tell("read", {pointer, bytes}));
            return;
        }
        const bool isInline = isa<IntrinsicInst>(call) || call.isInlineAsm(), readsObjects = ReadsObjects.match(name);
        for (Value *pointer : pointers) {
            if (isInline || readsObjects || call.hasByValArgument()) tell("argument", {pointer});
        }
        if (isInline) return;
        if (!isOwn && (call.mayWriteToMemory() || !pointers.empty())) {
            const bool readsAnything = !pointers.empty() && !readsObjects && !ReadsNothing.match(name);
            tell("call", {call.getCalledOperand(), builder.getInt64(readsAnything)});
        }
        if (!goesOn || call.getType()->isVoidTy()) return;
        builder.SetInsertPoint(afterCall(call));
        give(&call, tell("result", {}));
    }

    // Returns null if there is no rule.
    Value *derive(Instruction &instruction) {
        Type *type = instruction.getType();
        if (isa<PHINode>(instruction)) return builder.CreatePHI(type, instruction.getNumOperands());
        if (!instruction.getNumOperands() || !isFollowed(instruction.getOperand(0))) return nullptr;
        Value *a = instruction.getOperand(0), *inA = maskOf(a);
        if (auto *choice = dyn_cast<SelectInst>(&instruction)) {
            Value *chosen = builder.CreateSelect(a, maskOf(choice->getTrueValue()), maskOf(choice->getFalseValue()));
            return builder.CreateOr(chosen, builder.CreateSExt(inA, type));
        }
        if (isa<FreezeInst>(instruction)) return inA;
        if (auto *conversion = dyn_cast<CastInst>(&instruction)) return builder.CreateCast(conversion->getOpcode(), inA, type);
        if (auto *intrinsic = dyn_cast<IntrinsicInst>(&instruction)) {
            if (intrinsic->getIntrinsicID() == Intrinsic::bswap) return builder.CreateUnaryIntrinsic(Intrinsic::bswap, inA);
            if (intrinsic->getIntrinsicID() != Intrinsic::cttz) return nullptr;
            return builder.CreateSExt(isUndecided(a, upwards(inA)), type);
        }
        if (!isa<BinaryOperator, ICmpInst>(instruction)) return nullptr;
        Value *b = instruction.getOperand(1), *inB = maskOf(b), *either = builder.CreateOr(inA, inB);
        if (isa<Constant>(either)) return Constant::getNullValue(type);
        switch (instruction.getOpcode()) {
        case Instruction::Or: a = builder.CreateNot(a), b = builder.CreateNot(b); [[fallthrough]];
        case Instruction::And: return builder.CreateAnd({either, builder.CreateOr(a, inA), builder.CreateOr(b, inB)});
        case Instruction::Xor: return either;
        case Instruction::Add:
        case Instruction::Sub:
        case Instruction::Mul: return upwards(either);
        case Instruction::ICmp:
            if (!cast<ICmpInst>(instruction).isEquality()) return builder.CreateIsNotNull(either);
            return isUndecided(builder.CreateXor(a, b), either);
        default:
            if (!instruction.isShift()) return nullptr;
            use(inB);
            return builder.CreateFreeze(builder.CreateBinOp(cast<BinaryOperator>(instruction).getOpcode(), inA, b));
        }
    }

    // A carry can take an unknown bit to any higher one.
    Value *upwards(Value *mask) { return builder.CreateOr(mask, builder.CreateNeg(mask)); }

    // Whether the bits of `mask` decide if `number` is zero.
    Value *isUndecided(Value *number, Value *mask) {
        Value *known = builder.CreateAnd(number, builder.CreateNot(mask));
        return builder.CreateAnd(builder.CreateIsNotNull(mask), builder.CreateIsNull(known));
    }

    Function &function;
    const Variables &frame, &globals;
    IRBuilder<> builder;
    DenseMap<Value *, Value *> masks;
};

} // namespace

// Following memory costs far more than following registers, so even an unoptimised function's variables go there.
Function *cloneForFollowing(Function &original) {
    Function *copy = cloneForChecks(original);
    SmallVector<AllocaInst *> variables;
    for (Instruction &instruction : copy->getEntryBlock()) {
        auto *variable = dyn_cast<AllocaInst>(&instruction);
        if (variable && isAllocaPromotable(variable)) variables.push_back(variable);
    }
    DominatorTree dominators(*copy);
    PromoteMemToReg(variables, dominators);
    return copy;
}

void followUnknowns(Function &copy, const Variables &frame, const Variables &globals) {
    Follower(copy, frame, globals).run();
}

} // namespace cordon
