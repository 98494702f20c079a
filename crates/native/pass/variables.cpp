#include "variables.h"

#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"

using namespace llvm;

namespace cordon {
namespace {

constexpr uint64_t SmallBytesMax = 16;

enum class Reach { FixedOffsets, AnyOffset, Elsewhere };

// How far the uses of a variable's address go.
Reach reachOf(const Value &address) {
    Reach reach = Reach::FixedOffsets;
    for (const Use &use : address.uses()) {
        const User *user = use.getUser();
        if (auto *step = dyn_cast<GEPOperator>(user)) {
            reach = std::max({reach, reachOf(*step), step->hasAllConstantIndices() ? reach : Reach::AnyOffset});
        } else if (auto *range = dyn_cast<MemIntrinsic>(user)) {
            if (!isa<Constant>(range->getLength())) reach = std::max(reach, Reach::AnyOffset);
        } else if (auto *instruction = dyn_cast<Instruction>(user);
                   instruction && instruction->isLifetimeStartOrEnd()) {
            continue;
        } else if (!isa<LoadInst>(user) && !(isa<StoreInst>(user) && use.getOperandNo() == 1)) {
            return Reach::Elsewhere;
        }
    }
    return reach;
}

// The linker may choose another definition of the others, or the program may walk their section as an array.
bool hasKnownSize(const GlobalVariable &global) {
    return global.hasExactDefinition() && !global.hasSection() && !global.hasImplicitSection() &&
           !global.isThreadLocal() && !global.hasComdat() && !global.getAddressSpace() &&
           !global.getName().starts_with("llvm.") && !global.getName().starts_with("cordon.");
}

GlobalVariable *withPadding(GlobalVariable &global, uint64_t bytes) {
    Module &module = *global.getParent();
    Type *padding = ArrayType::get(Type::getInt8Ty(module.getContext()), cordon_padded_bytes(bytes) - bytes);
    Constant *value =
        ConstantStruct::getAnon({global.getInitializer(), Constant::getNullValue(padding)}, /*Packed=*/true);
    auto *padded =
        new GlobalVariable(module, value->getType(), global.isConstant(), global.getLinkage(), value, "", &global);
    padded->copyAttributesFrom(&global);
    padded->copyMetadata(&global, 0);
    padded->takeName(&global);
    padded->setAlignment(std::max(module.getDataLayout().getPreferredAlign(&global), Align(CORDON_GRANULE)));
    // The linker must not merge it with another constant.
    padded->setUnnamedAddr(GlobalValue::UnnamedAddr::None);
    global.replaceAllUsesWith(padded);
    global.eraseFromParent();
    return padded;
}

uint64_t paddingBefore(const AllocaInst &variable) { return alignTo(CORDON_PAD_BEFORE, variable.getAlign()); }

// Turns `variable` into storage of `bytes` in all, and returns where in it the variable now starts.
Value *pad(AllocaInst &variable, Value *bytes, Instruction *before) {
    IRBuilder<> builder(before);
    Value *start = builder.CreateConstGEP1_64(builder.getInt8Ty(), &variable, paddingBefore(variable));
    variable.replaceAllUsesWith(start);
    cast<Instruction>(start)->setOperand(0, &variable);
    auto *fixed = dyn_cast<ConstantInt>(bytes);
    variable.setAllocatedType(fixed ? ArrayType::get(builder.getInt8Ty(), fixed->getZExtValue())
                                    : cast<Type>(builder.getInt8Ty()));
    variable.setOperand(0, fixed ? builder.getInt32(1) : bytes);
    variable.setAlignment(std::max(variable.getAlign(), Align(CORDON_GRANULE)));
    return start;
}

bool returnsAfterJump(const CallBase &call) {
    StringRef name = call.getCalledOperand()->getName().ltrim('_');
    return (name == "setjmp" || name == "sigsetjmp") && call.getType()->isIntegerTy();
}

class Publisher {
public:
    Publisher(Instruction *start, Sites &sites, Unit &unit, bool isChecked)
        : builder(start), runtime(*start->getModule()), sites(sites), unit(unit), isChecked(isChecked) {}

    void addFixed(const Variables &variables) {
        auto addEach = [&](bool small) {
            for (const auto &[storage, variable] : variables) {
                if (!variable.isPublished || variable.isSmall != small) continue;
                Value *start = builder.CreateConstGEP1_64(builder.getInt8Ty(), storage, variable.offset);
                add(variable.site, start, builder.getInt64(variable.bytes));
            }
        };
        addEach(false);
        if (none_of(variables, [](const auto &entry) { return entry.second.isPublished && entry.second.isSmall; }))
            return;
        Value *mask = bookkeeping(builder.CreateLoad(builder.getInt64Ty(), unit.addressMask()));
        Value *isAsked = builder.CreateIsNotNull(builder.CreateAnd(mask, CORDON_RECORDS_SMALL_VARIABLES));
        Value *earlier = hasAdded;
        builder.SetInsertPoint(rarely(isAsked, &*builder.GetInsertPoint()));
        addEach(true);
        hasAdded = earlier ? earlier : isAsked;
    }

    void addSized(AllocaInst &variable) {
        builder.SetInsertPoint(&variable);
        Value *count = builder.CreateZExtOrTrunc(variable.getArraySize(), builder.getInt64Ty());
        Value *bytes = builder.CreateMul(
            count, builder.getInt64(variable.getDataLayout().getTypeAllocSize(variable.getAllocatedType())));
        uint64_t mostPadding = cordon_padded_bytes(1 << 20) - (1 << 20) + CORDON_GRANULE;
        Instruction *next = variable.getNextNode();
        Value *start =
            pad(variable, builder.CreateAdd(bytes, builder.getInt64(paddingBefore(variable) + mostPadding)), next);
        builder.SetInsertPoint(next);
        add(sites.ofVariable(variable), start, bytes);
    }

    void followStack(CallBase &call) {
        if (call.getIntrinsicID() == Intrinsic::stackrestore) {
            builder.SetInsertPoint(&call);
            tell("cordon_stack_restore", {call.getArgOperand(0)});
            return;
        }
        bool catches = call.getCalledOperand()->getName() == "__cxa_begin_catch";
        if (!catches && !returnsAfterJump(call)) return;
        builder.SetInsertPoint(afterCall(call));
        if (!catches) builder.SetInsertPoint(rarely(builder.CreateIsNotNull(&call), &*builder.GetInsertPoint()));
        tell("cordon_stack_arrive", {builder.CreateStackSave()});
    }

    void leave(Instruction *exit) {
        if (!hasAdded) return;
        builder.SetInsertPoint(isa<Constant>(hasAdded) ? exit : rarely(hasAdded, exit));
        tell("cordon_stack_leave", {frame()});
    }

private:
    void tell(StringRef name, ArrayRef<Value *> arguments) {
        Instruction *next = &*builder.GetInsertPoint();
        if (!isChecked) builder.SetInsertPoint(runtime.ifPresent(next));
        runtime.call(builder, name, arguments);
        builder.SetInsertPoint(next);
    }

    Value *frame() { return builder.CreateIntrinsic(Intrinsic::addressofreturnaddress, {builder.getPtrTy()}, {}); }

    void add(const Site &site, Value *start, Value *bytes) {
        Constant *record = unit.addSite(sites.publish(site), 0, CORDON_SITE_STATIC | CORDON_SITE_ESCAPES);
        tell("cordon_stack_add", {record, start, bytes, frame()});
        hasAdded = builder.getTrue();
    }

    IRBuilder<> builder;
    Runtime runtime;
    Sites &sites;
    Unit &unit;
    bool isChecked;
    // Whether the function has put any variable on record, or null if it never does.
    Value *hasAdded = nullptr;
};

} // namespace

Variables padGlobals(Module &module, Sites &sites, Unit &unit) {
    Variables variables;
    for (GlobalVariable *global : to_vector(make_pointer_range(module.globals()))) {
        if (!hasKnownSize(*global)) continue;
        Variable variable{Sites::ofGlobal(*global), module.getDataLayout().getTypeAllocSize(global->getValueType())};
        global->removeDeadConstantUsers();
        Reach reach = global->hasLocalLinkage() ? reachOf(*global) : Reach::Elsewhere;
        variable.isPublished = reach != Reach::FixedOffsets;
        variable.escapes = reach == Reach::Elsewhere;
        if (variable.isPublished) {
            global = withPadding(*global, variable.bytes);
            // The record must describe this copy, even if another ELF file's definition takes its place.
            Constant *own = global;
            if (!global->isDSOLocal()) own = GlobalAlias::create(GlobalValue::PrivateLinkage, "cordon.own", global);
            unit.addGlobal(own, variable.bytes, sites.publish(variable.site));
        }
        if (global->isDSOLocal()) variables[global] = std::move(variable);
    }
    return variables;
}

void gatherAllocas(Function &function) {
    BasicBlock &entry = function.getEntryBlock();
    Instruction *firstOther = &*entry.getFirstNonPHIOrDbgOrAlloca();
    for (Instruction &instruction : make_early_inc_range(make_range(firstOther->getIterator(), entry.end()))) {
        auto *variable = dyn_cast<AllocaInst>(&instruction);
        if (variable && variable->isStaticAlloca() && variable != firstOther) variable->moveBefore(firstOther);
    }
}

Variables padFrame(Function &function, const Sites &sites, bool isResumable) {
    Variables variables;
    for (Instruction &instruction : function.getEntryBlock()) {
        auto *storage = dyn_cast<AllocaInst>(&instruction);
        if (!storage || !storage->isStaticAlloca()) continue;
        Variable variable{sites.ofVariable(*storage),
                          storage->getAllocationSize(function.getDataLayout()).value_or(TypeSize::getZero())};
        Reach reach = reachOf(*storage);
        variable.escapes = reach == Reach::Elsewhere;
        variable.isPublished = variable.escapes || (isResumable && reach == Reach::AnyOffset);
        variable.isSmall = variable.bytes <= SmallBytesMax && !storage->getAllocatedType()->isArrayTy();
        variables[storage] = std::move(variable);
    }
    // Variables are on record for the whole call, so they must not share their storage.
    for (Instruction &instruction : make_early_inc_range(instructions(function))) {
        if (instruction.isLifetimeStartOrEnd()) instruction.eraseFromParent();
    }
    Instruction *body = &*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca();
    for (auto &[value, variable] : variables) {
        if (!variable.isPublished) continue;
        auto *storage = cast<AllocaInst>(value);
        variable.offset = paddingBefore(*storage);
        Type *size = Type::getInt64Ty(function.getContext());
        pad(*storage, ConstantInt::get(size, variable.offset + cordon_padded_bytes(variable.bytes)), body);
    }
    return variables;
}

void publishFrame(Instruction *start, const Variables &variables, Sites &sites, Unit &unit, bool isChecked) {
    const auto all = to_vector(make_pointer_range(instructions(*start->getFunction())));
    unit.startGroup();
    Publisher publisher(start, sites, unit, isChecked);
    publisher.addFixed(variables);
    SmallVector<Instruction *> exits;
    for (Instruction *instruction : all) {
        if (auto *variable = dyn_cast<AllocaInst>(instruction); variable && !variables.contains(variable)) {
            publisher.addSized(*variable);
        } else if (auto *call = dyn_cast<CallBase>(instruction)) {
            publisher.followStack(*call);
        } else if (isa<ReturnInst>(instruction)) {
            exits.push_back(instruction);
        }
    }
    for (Instruction *exit : exits) {
        Instruction *jump = exit->getParent()->getTerminatingMustTailCall();
        publisher.leave(jump ? jump : exit);
    }
}

} // namespace cordon
