#include "room.h"

#include "llvm/IR/InlineAsm.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"

#include "sharing.h"

using namespace llvm;

namespace cordon {

static bool describesFrame(const Use &use) {
    auto *call = dyn_cast<CallBase>(use.getUser());
    if (!call) return namesOccupant(*cast<Instruction>(use.getUser()));
    return call->isLifetimeStartOrEnd() || call->getCalledOperand()->getName().starts_with("cordon_stack_");
}

// A byte that is given a computed value is data, and its address is stored so that other code can read it.
static bool isMarker(const AllocaInst &variable) {
    return variable.getAllocatedType()->isIntegerTy(8) && none_of(variable.users(), [&](const User *user) {
               auto *store = dyn_cast<StoreInst>(user);
               return store && store->getPointerOperand() == &variable && !isa<Constant>(store->getValueOperand());
           });
}

// An address in a struct of the same frame, such as an `iovec`, is only lent to a callee.
static bool isKept(const Use &address) {
    auto *store = dyn_cast<StoreInst>(address.getUser());
    if (!store || address.getOperandNo() != 0) return false;
    auto *holder = dyn_cast<AllocaInst>(store->getPointerOperand()->stripInBoundsOffsets());
    return !holder || !holder->getAllocatedType()->isAggregateType();
}

static bool isOnlyMeasured(const AllocaInst &variable) {
    return !variable.getAllocatedType()->isAggregateType() && variable.isStaticAlloca() &&
           any_of(variable.uses(), [&](const Use &use) {
               return isa<PtrToIntInst, ICmpInst, ReturnInst>(use.getUser()) || (isKept(use) && isMarker(variable));
           }) &&
           none_of(variable.users(), IsaPred<LoadInst>);
}

bool measuresStack(const Function &function) {
    return any_of(instructions(function), [](const Instruction &instruction) {
        if (auto *variable = dyn_cast<AllocaInst>(&instruction)) return isOnlyMeasured(*variable);
        auto *call = dyn_cast<CallBase>(&instruction);
        if (call && call->isInlineAsm()) return StringRef(cast<InlineAsm>(call->getCalledOperand())->getAsmString()).contains("%rsp");
        return call && is_contained({Intrinsic::frameaddress, Intrinsic::read_register}, call->getIntrinsicID());
    });
}

void Rooms::note(Function &copy, const Variables &frame) {
    // Unoptimised code would spill the addresses, and its frames would outgrow AddressSanitizer's.
    if (copy.hasOptNone()) return;
    for (const auto &[value, variable] : frame) {
        auto *storage = cast<AllocaInst>(value);
        const bool sharesPlace = variable.place && variable.escapes && !hasTwin(variable, frame);
        if (!variable.isOpenArray && !sharesPlace) continue;
        const uint32_t traits = (sharesPlace ? CORDON_SHARES_PLACE : 0) | (variable.isOpenArray ? 0 : CORDON_NEEDS_NO_ROOM) |
                                (variable.hasElements ? cordon_array_trait(0) : 0);
        IRBuilder<> builder(&*copy.getEntryBlock().getFirstNonPHIOrDbgOrAlloca());
        auto *handle = builder.Insert(GetElementPtrInst::Create(builder.getInt8Ty(), storage, builder.getInt64(0)));
        storage->replaceUsesWithIf(handle, [&](Use &use) { return use.getUser() != handle && !describesFrame(use); });
        arrays[&copy].push_back({handle, variable.site, uint32_t(variable.offset), uint32_t(variable.bytes), traits,
                                 std::max(storage->getAlign(), Align(CORDON_PAD_BEFORE))});
    }
}

// Moves the calculation of an address in the frame ahead of `start`, and returns the first instruction after it.
static Instruction *hoist(Value *address, Instruction *start) {
    auto *step = dyn_cast<GetElementPtrInst>(address);
    if (!step || (step->getParent() == start->getParent() && step->comesBefore(start))) return start;
    start = hoist(step->getPointerOperand(), start);
    if (step == start) return start->getNextNode();
    step->moveBefore(start);
    return start;
}

static Value *frameOf(IRBuilder<> &builder) {
    return builder.CreateIntrinsic(Intrinsic::addressofreturnaddress, {builder.getPtrTy()}, {});
}

// Only the result stays live in the function, so that its frame hardly grows.
Value *Rooms::offer(const Array &array, Instruction *body, Sites &sites, Unit &unit) {
    const Runtime runtime(*body->getModule());
    const auto uses = to_vector(make_pointer_range(array.storage->uses()));
    const uint64_t key = sites.publish(array.site);
    const uint32_t grown = array.bytes + CORDON_ROOM_BYTES;
    unit.startGroup();
    unit.addSite(key, 0, CORDON_SITE_STATIC | CORDON_SITE_ESCAPES);
    Constant *layouts = unit.addLayout(
        {{key, CORDON_PAD_BEFORE, array.bytes}, {0, array.traits, CORDON_ROOM_BYTES}, {key, CORDON_PAD_BEFORE, grown}, {}});

    IRBuilder<> builder(body);
    Value *watched = builder.getInt64(CORDON_FOLLOWS_SCOPES);
    Value *mask = builder.CreateLoad(builder.getInt64Ty(), unit.addressMask());
    Instruction *asking = rarely(builder.CreateIsNotNull(builder.CreateAnd(mask, watched)), body);
    BasicBlock *next = body->getParent(), *moving = BasicBlock::Create(body->getContext(), "", next->getParent());
    builder.SetInsertPoint(asking);
    builder.CreateCondBr(runtime.call(builder, "cordon_stack_wants_room", {layouts}, builder.getInt1Ty()), moving, next);
    asking->eraseFromParent();

    builder.SetInsertPoint(moving);
    AllocaInst *aligned = builder.CreateAlloca(builder.getInt8Ty(),
                                               builder.getInt64(array.alignment.value() + cordon_padded_bytes(grown)));
    aligned->setAlignment(array.alignment);
    Value *roomy = builder.CreateConstGEP1_64(builder.getInt8Ty(), aligned, array.alignment.value() - CORDON_PAD_BEFORE);
    runtime.callSparingly(builder, "cordon_stack_add", {layouts, roomy, builder.getInt64(0), frameOf(builder), watched});
    Value *moved = builder.CreateConstGEP1_64(builder.getInt8Ty(), roomy, CORDON_PAD_BEFORE - uint64_t(array.offset));
    builder.CreateBr(next);

    PHINode *storage = PHINode::Create(moved->getType(), 3, "", next->begin());
    for (BasicBlock *from : predecessors(next)) storage->addIncoming(from == moving ? moved : array.storage, from);
    for (Use *use : uses) use->set(storage);
    return storage;
}

void Rooms::offer(Sites &sites, Unit &unit) {
    for (const auto &[function, list] : arrays) {
        gatherAllocas(*function);
        Instruction *body = &*function->getEntryBlock().getFirstNonPHIOrDbgOrAlloca();
        for (const Array &array : list) body = hoist(array.storage, body);
        SmallVector<Value *> places;
        for (const Array &array : list) places.push_back(offer(array, body, sites, unit));

        for (Instruction *exit : to_vector(make_pointer_range(instructions(*function)))) {
            if (!isa<ReturnInst>(exit)) continue;
            if (Instruction *jump = exit->getParent()->getTerminatingMustTailCall()) exit = jump;
            IRBuilder<> builder(exit);
            SmallVector<Value *> moves;
            for (auto [array, place] : zip(list, places)) moves.push_back(builder.CreateICmpNE(place, array.storage));
            builder.SetInsertPoint(rarely(builder.CreateOr(moves), exit));
            Runtime(*function->getParent()).callSparingly(builder, "cordon_stack_leave", {frameOf(builder)});
        }
    }
}

} // namespace cordon
