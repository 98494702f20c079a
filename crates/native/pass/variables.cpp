#include "variables.h"

#include "llvm/ADT/SetOperations.h"
#include "llvm/Analysis/ValueTracking.h"
#include "llvm/IR/CFG.h"
#include "llvm/IR/InlineAsm.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"
#include "llvm/IR/PatternMatch.h"
#include "llvm/Transforms/Utils/BasicBlockUtils.h"

#include "cordon_formats.h"
#include "harness.h"
#include "library.h"
#include "sharing.h"

using namespace llvm;

namespace cordon {
namespace {

constexpr uint64_t SmallBytesMax = 16, GuardPageBytes = 4096;

// The runtime checks a copy whose length is not constant, so it must know the variable, though no other code can.
enum class Reach { FixedOffsets, AnyOffset, Runtime, Elsewhere };

// How far the uses of a variable's address go.
Reach reachOf(const Value &address) {
    Reach reach = Reach::FixedOffsets;
    for (const Use &use : address.uses()) {
        const User *user = use.getUser();
        if (auto *step = dyn_cast<GEPOperator>(user)) {
            reach = std::max({reach, reachOf(*step), step->hasAllConstantIndices() ? reach : Reach::AnyOffset});
        } else if (auto *range = dyn_cast<MemIntrinsic>(user)) {
            if (!isa<ConstantInt>(range->getLength()))
                reach = std::max(reach, isa<MemCpyInst>(range) ? Reach::Runtime : Reach::AnyOffset);
        } else if (auto *instruction = dyn_cast<Instruction>(user);
                   instruction && instruction->isLifetimeStartOrEnd()) {
            continue;
        } else if (!isa<LoadInst>(user) && !(isa<StoreInst>(user) && use.getOperandNo() == 1)) {
            return Reach::Elsewhere;
        }
    }
    return reach;
}

// These keep no pointer that they are given, but may return one.
bool onlyReturnsPointer(const Function &callee) {
    static constexpr StringRef Names[] = {"memcpy", "memmove", "memset", "memchr", "strcpy",  "stpcpy", "strncpy", "strcat",
                                          "strncat", "strchr", "strrchr", "strstr", "strpbrk", "fgets"};
    StringRef name = callee.getName();
    if (name.consume_back("_chk")) name.consume_front("__");
    return is_contained(Names, name);
}

// Whether the address, and all that is calculated from it, goes only to the function's own accesses and its checked calls of
// the C library.
bool staysInFunction(const Value &address, SmallPtrSetImpl<const Value *> &seen) {
    if (!seen.insert(&address).second) return true;
    return all_of(address.uses(), [&](const Use &use) {
        const auto *user = cast<Instruction>(use.getUser());
        if (isa<LoadInst, ICmpInst, MemIntrinsic>(user) || user->isLifetimeStartOrEnd()) return true;
        if (isa<StoreInst>(user)) return use.getOperandNo() == StoreInst::getPointerOperandIndex();
        if (isa<GetElementPtrInst, PHINode, SelectInst>(user)) return staysInFunction(*user, seen);
        auto *call = dyn_cast<CallBase>(user);
        const Function *callee = call ? call->getCalledFunction() : nullptr;
        if (!callee || !callee->isDeclaration() || !call->isArgOperand(&use) || !isChecked(*call)) return false;
        if (onlyReturnsPointer(*callee)) return staysInFunction(*call, seen);
        // A sort or a search passes the address on to a callback.
        return call->doesNotCapture(call->getArgOperandNo(&use)) && !callee->getName().contains("sort") && !callee->getName().contains("search");
    });
}

// A struct that is passed by value lies among its caller's bytes, with no padding. So one that could be overrun is copied.
void copyParameters(Function &function) {
    if (any_of(function, [](BasicBlock &block) { return block.getTerminatingMustTailCall(); })) return;
    for (Argument &parameter : function.args()) {
        if (!parameter.hasByValAttr() || reachOf(parameter) == Reach::FixedOffsets) continue;
        IRBuilder<> builder(&function.getEntryBlock().front());
        AllocaInst *copy = builder.CreateAlloca(parameter.getParamByValType());
        copy->setAlignment(std::max(copy->getAlign(), parameter.getParamAlign().valueOrOne()));
        parameter.replaceAllUsesWith(copy);
        builder.SetInsertPoint(&*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca());
        const uint64_t bytes = function.getDataLayout().getTypeAllocSize(copy->getAllocatedType());
        builder.CreateMemCpy(copy, copy->getAlign(), &parameter, parameter.getParamAlign(), bytes);
    }
}

// A coroutine that copies its stack away starts at a scalar that it never gives a real value.
bool marksTopOfStack(const AllocaInst &variable) {
    return !variable.getAllocatedType()->isAggregateType() && all_of(variable.users(), [&](const User *user) {
               if (auto *store = dyn_cast<StoreInst>(user)) return PatternMatch::match(store->getValueOperand(), PatternMatch::m_Zero());
               auto *copy = dyn_cast<MemCpyInst>(user);
               return copy ? copy->getRawDest() != &variable : cast<Instruction>(user)->isLifetimeStartOrEnd();
           });
}

bool hasElements(const Type *type) {
    return (type->isArrayTy() && type->getArrayNumElements() > 1) || any_of(type->subtypes(), hasElements);
}

// The program may walk a section as an array.
bool canBePadded(const GlobalVariable &global) {
    return !global.isDeclarationForLinker() && !global.hasSection() && !global.hasImplicitSection() &&
           !global.isThreadLocal() && !global.getAddressSpace() && !global.getName().starts_with("llvm.") &&
           !global.getName().starts_with("cordon.");
}

GlobalVariable *withPadding(GlobalVariable &global, uint64_t paddingBytes) {
    Module &module = *global.getParent();
    Type *padding = ArrayType::get(Type::getInt8Ty(module.getContext()), paddingBytes);
    Constant *value =
        ConstantStruct::getAnon({global.getInitializer(), Constant::getNullValue(padding)}, /*Packed=*/true);
    auto *padded =
        new GlobalVariable(module, value->getType(), global.isConstant(), global.getLinkage(), value, "", &global);
    padded->copyAttributesFrom(&global);
    padded->setComdat(global.getComdat());
    padded->copyMetadata(&global, 0);
    padded->takeName(&global);
    padded->setAlignment(std::max(module.getDataLayout().getPreferredAlign(&global), Align(CORDON_GRANULE)));
    // The linker must not merge it with another constant.
    padded->setUnnamedAddr(GlobalValue::UnnamedAddr::None);
    global.replaceAllUsesWith(padded);
    global.eraseFromParent();
    return padded;
}

// A harness can spare the memory to keep any index of one byte from reaching the next variable.
// In a server, an array that starts as zeros gets room for a stopped overrun, since that adds nothing to the file.
uint64_t spaceAfter(const GlobalVariable &global) {
    auto *table = dyn_cast<ArrayType>(global.getValueType());
    if (!table || global.hasPrivateLinkage()) return 0;
    if (!isHarness()) return !global.isConstant() && global.getInitializer()->isNullValue() ? CORDON_ROOM_BYTES : 0;
    return 256 * std::min<uint64_t>(global.getDataLayout().getTypeAllocSize(table->getElementType()), 16);
}

uint64_t paddingBefore(const AllocaInst &variable) { return alignTo(CORDON_PAD_BEFORE, variable.getAlign()); }

// Turns `variable` into storage of `bytes` in all, which starts with padding.
void pad(AllocaInst &variable, uint64_t offset, Value *bytes, Instruction *before) {
    IRBuilder<> builder(before);
    Value *start = builder.CreateConstGEP1_64(builder.getInt8Ty(), &variable, offset);
    variable.replaceAllUsesWith(start);
    cast<Instruction>(start)->setOperand(0, &variable);
    auto *fixed = dyn_cast<ConstantInt>(bytes);
    variable.setAllocatedType(fixed ? ArrayType::get(builder.getInt8Ty(), fixed->getZExtValue())
                                    : cast<Type>(builder.getInt8Ty()));
    variable.setOperand(0, fixed ? builder.getInt32(1) : bytes);
    variable.setAlignment(std::max(variable.getAlign(), Align(CORDON_GRANULE)));
}

void storeMargins(IRBuilder<> &builder, Value *storage, uint64_t offset, Value *bytes) {
    Value *zeros = builder.getIntN(8 * CORDON_SHORT_READ_BYTES, 0);
    for (Value *at : {cast<Value>(builder.getInt64(offset - CORDON_SHORT_READ_BYTES)), builder.CreateAdd(bytes, builder.getInt64(offset))}) {
        Value *margin = builder.CreateGEP(builder.getInt8Ty(), storage, at);
        bookkeeping(builder.CreateAlignedStore(zeros, margin, Align(1), /*isVolatile=*/true));
    }
}

uint64_t marginBefore(const AllocaInst &variable) { return alignTo(CORDON_SHORT_READ_BYTES, variable.getAlign()); }

Value *sizeOf(IRBuilder<> &builder, AllocaInst &variable) {
    const uint64_t elementBytes = variable.getDataLayout().getTypeAllocSize(variable.getAllocatedType());
    return builder.CreateMul(builder.CreateZExtOrTrunc(variable.getArraySize(), builder.getInt64Ty()), builder.getInt64(elementBytes));
}

SmallVector<IntrinsicInst *> scopeMarksOf(Value &address) {
    SmallVector<IntrinsicInst *> marks;
    for (User *user : address.users()) {
        if (isa<GetElementPtrInst>(user)) append_range(marks, scopeMarksOf(*user));
        if (auto *mark = dyn_cast<IntrinsicInst>(user); mark && mark->isLifetimeStartOrEnd()) marks.push_back(mark);
    }
    return marks;
}

bool returnsAfterJump(const CallBase &call) {
    StringRef name = call.getCalledOperand()->getName().ltrim('_');
    return (name == "setjmp" || name == "sigsetjmp") && call.getType()->isIntegerTy();
}

// Where each published variable's storage starts in the joined storage, and how large that is.
struct Layout {
    explicit Layout(const Variables &variables) {
        for (const auto &[storage, variable] : variables) {
            if (!variable.isPublished || offsets.contains(storage)) continue;
            // The padding before a variable is a multiple of its alignment.
            const uint64_t offset = alignTo(bytes, variable.offset);
            add(storage, variable, offset);
            if (!variable.place) continue;
            for (const auto &[otherStorage, other] : variables) {
                if (other.place == variable.place) add(otherStorage, other, offset);
            }
        }
    }

    void add(Value *storage, const Variable &variable, uint64_t offset) {
        offsets[storage] = offset;
        bytes = std::max(bytes, offset + variable.offset + cordon_padded_bytes(variable.bytes));
    }

    MapVector<Value *, uint64_t> offsets;
    uint64_t bytes = 0;
};

// The instructions that may touch memory after a scope has ended, or with `!ended` started, and before its next mark.
SmallPtrSet<const Instruction *, 1> accessesAfter(ArrayRef<IntrinsicInst *> marks, bool ended) {
    SmallPtrSet<const Instruction *, 1> accesses;
    SmallPtrSet<const BasicBlock *, 16> seen;
    SmallVector<const Instruction *> pending;
    for (IntrinsicInst *mark : marks) {
        if (endsScope(mark) == ended) pending.push_back(mark->getNextNode());
    }
    while (!pending.empty()) {
        const Instruction *next = pending.pop_back_val();
        if (next->isLifetimeStartOrEnd() && is_contained(marks, next)) continue;
        if (next->mayReadOrWriteMemory() && !next->isLifetimeStartOrEnd()) accesses.insert(next);
        if (!next->isTerminator()) {
            pending.push_back(next->getNextNode());
            continue;
        }
        for (const BasicBlock *block : successors(next)) {
            if (seen.insert(block).second) pending.push_back(&block->front());
        }
    }
    return accesses;
}

class Publisher {
public:
    Publisher(Instruction *start, Sites &sites, Unit &unit, bool isChecked)
        : builder(start), runtime(*start->getModule()), sites(sites), unit(unit), isChecked(isChecked) {}

    void addFixed(const Variables &variables) {
        const Layout layout(variables);
        if (layout.offsets.empty()) return;
        SmallVector<cordon_variable> list;
        bool allAreSmall = true;
        uint32_t traits = 0;
        for (const auto &[storage, offset] : layout.offsets) {
            const Variable &variable = variables.find(storage)->second;
            if (variable.hasElements) traits |= cordon_array_trait(list.size());
            list.push_back(describe(variable.site, offset + variable.offset, variable.bytes, variable.stays));
            allAreSmall &= variable.isSmall;
        }
        maskAtStart = loadMask();
        Value *isAsked = allAreSmall ? maskHas(CORDON_RECORDS_VARIABLES) : builder.getTrue();
        if (allAreSmall) builder.SetInsertPoint(SplitBlockAndInsertIfThen(isAsked, builder.GetInsertPoint(), false));
        add(list, traits, layout.offsets.front().first, builder.getInt64(0), maskAtStart);
        hasAdded = isAsked;
    }

    // A whole call goes by the mask that it started with, or it might report a scope's end and not its next start.
    void followScopes(Function &function, Variables &variables) {
        const Layout layout(variables);
        const auto scopes = findScopes(function, variables);
        SmallVector<std::pair<IntrinsicInst *, unsigned>> followed;
        for (auto [number, entry] : enumerate(layout.offsets)) {
            const SmallVector<IntrinsicInst *> marks = scopes.lookup(entry.first);
            auto outside = accessesAfter(marks, true);
            if (number >= CORDON_SCOPES_MAX || outside.empty() || all_of(marks, endsScope) ||
                (variables[entry.first].isOpenArray && hasTwin(variables[entry.first], variables))) {
                // A variable that takes over a shared place needs its own marks there.
                for (IntrinsicInst *mark : marks) {
                    if (variables[entry.first].place && !endsScope(mark)) followed.emplace_back(mark, number);
                }
                continue;
            }
            set_subtract(outside, accessesAfter(marks, false));
            variables[entry.first].outsideScope = std::move(outside);
            for (IntrinsicInst *mark : marks) followed.emplace_back(mark, number);
        }
        for (auto [mark, number] : followed) {
            builder.SetInsertPoint(mark);
            builder.SetInsertPoint(rarely(maskHas(CORDON_FOLLOWS_SCOPES), mark));
            runtime.callSparingly(
                builder, "cordon_stack_scope",
                {layout.offsets.front().first, builder.getInt32(number), builder.getInt32(endsScope(mark))});
        }
    }

    void addSized(AllocaInst &variable) {
        builder.SetInsertPoint(&variable);
        Value *count = builder.CreateZExtOrTrunc(variable.getArraySize(), builder.getInt64Ty());
        const uint64_t elementBytes = variable.getDataLayout().getTypeAllocSize(variable.getAllocatedType());
        Value *bytes = sizeOf(builder, variable);
        if (isChecked) {
            Constant *site = unit.addSite(sites.publish(sites.ofVariable(variable)), 0, CORDON_SITE_STATIC);
            Value *wraps = builder.CreateICmpUGT(count, builder.getInt64(UINT64_MAX / std::max<uint64_t>(elementBytes, 1)));
            Value *asked = builder.CreateSelect(wraps, builder.getInt64(UINT64_MAX), bytes);
            builder.SetInsertPoint(rarely(builder.CreateICmpUGT(asked, builder.getInt64(GuardPageBytes)), &variable));
            runtime.callSparingly(builder, "cordon_check_sized", {site, asked});
            builder.SetInsertPoint(&variable);
        }
        Value *padding = builder.getInt64(cordon_padded_bytes(1 << 20) - (1 << 20));
        // A dormant program may have little stack to spare, so it gets only as much as `cordon_padded_bytes` needs.
        if (!isChecked)
            padding = builder.CreateBinaryIntrinsic(Intrinsic::umin, padding, builder.CreateAdd(builder.CreateLShr(bytes, 3), builder.getInt64(32)));
        padding = builder.CreateAdd(padding, builder.getInt64(paddingBefore(variable) + CORDON_GRANULE));
        Instruction *next = variable.getNextNode();
        pad(variable, paddingBefore(variable), builder.CreateAdd(bytes, padding), next);
        builder.SetInsertPoint(next);
        if (!isHarness()) storeMargins(builder, &variable, paddingBefore(variable), bytes);
        add({describe(sites.ofVariable(variable), paddingBefore(variable), CORDON_VARIABLE_SIZE, /*stays=*/false)},
            isa<Constant>(count) ? 0 : cordon_array_trait(0), &variable, bytes, loadMask());
    }

    void followStack(CallBase &call) {
        if (call.getIntrinsicID() == Intrinsic::stackrestore) {
            builder.SetInsertPoint(&call);
            tell("cordon_stack_shrink", {call.getArgOperand(0)});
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
        builder.SetInsertPoint(isa<Constant>(hasAdded) ? exit : SplitBlockAndInsertIfThen(hasAdded, exit, false));
        tell("cordon_stack_leave", {frame()}, /*isFrequent=*/true);
    }

private:
    void tell(StringRef name, ArrayRef<Value *> arguments, bool isFrequent = false) {
        Instruction *next = &*builder.GetInsertPoint();
        if (!isChecked) builder.SetInsertPoint(runtime.ifPresent(next));
        if (isFrequent) {
            runtime.callSparingly(builder, name, arguments);
        } else {
            runtime.call(builder, name, arguments);
        }
        builder.SetInsertPoint(next);
    }

    Value *frame() { return builder.CreateIntrinsic(Intrinsic::addressofreturnaddress, {builder.getPtrTy()}, {}); }

    // The back end would keep the result of `frame` in a register until the function ends, and so enlarge its frame.
    Value *frameOnce() {
        auto *type = FunctionType::get(builder.getPtrTy(), {builder.getPtrTy()}, false);
        CallInst *address = bookkeeping(builder.CreateCall(InlineAsm::get(type, "leaq $1, $0", "=r,*m", true), {frame()}));
        address->addParamAttr(0, Attribute::get(builder.getContext(), Attribute::ElementType, builder.getInt8Ty()));
        address->setDoesNotThrow();
        return address;
    }

    Value *loadMask() { return bookkeeping(builder.CreateLoad(builder.getInt64Ty(), unit.addressMask())); }
    Value *maskHas(uint64_t bit) { return builder.CreateIsNotNull(builder.CreateAnd(maskAtStart, bit)); }

    cordon_variable describe(const Site &site, uint32_t offset, uint32_t bytes, bool stays) {
        unit.addSite(sites.publish(site), 0, CORDON_SITE_STATIC | CORDON_SITE_ESCAPES | (stays ? CORDON_SITE_STAYS : CORDON_SITE_IS_LENT));
        return {site.key, offset, bytes};
    }

    void add(SmallVector<cordon_variable> list, uint32_t traits, Value *storage, Value *bytes, Value *mask) {
        list.push_back({0, traits, 0});
        tell("cordon_stack_add", {unit.addLayout(list), storage, bytes, frameOnce(), mask}, /*isFrequent=*/true);
        hasAdded = builder.getTrue();
    }

    IRBuilder<> builder;
    Runtime runtime;
    Sites &sites;
    Unit &unit;
    bool isChecked;
    // Whether the function has put any variable on record, or null if it never does.
    Value *hasAdded = nullptr;
    Value *maskAtStart = nullptr;
};

} // namespace

bool hasTwin(const Variable &variable, const Variables &frame) {
    return count_if(frame, [&](const auto &other) { return other.second.site.key == variable.site.key; }) > 1;
}

Variables padGlobals(Module &module, Sites &sites, Unit &unit) {
    Variables variables;
    for (GlobalVariable *global : to_vector(make_pointer_range(module.globals()))) {
        if (!canBePadded(*global)) continue;
        // The linker may choose another definition, so it goes unchecked. But its end must not be another's start.
        if (!global->hasExactDefinition() || global->hasComdat()) {
            if (global->getValueType()->isAggregateType() && !global->getName().starts_with("_ZT")) withPadding(*global, 1);
            continue;
        }
        Variable variable{Sites::ofGlobal(*global), module.getDataLayout().getTypeAllocSize(global->getValueType())};
        global->removeDeadConstantUsers();
        Reach reach = global->hasLocalLinkage() ? reachOf(*global) : Reach::Elsewhere;
        variable.isPublished = reach != Reach::FixedOffsets;
        variable.escapes = reach == Reach::Elsewhere;
        if (variable.isPublished) {
            const uint64_t paddedBytes = cordon_padded_bytes(variable.bytes) + spaceAfter(*global);
            global = withPadding(*global, paddedBytes - variable.bytes);
            unit.addGlobal(*global, variable.bytes, paddedBytes, sites.publish(variable.site));
        } else if (!global->isConstant() && !isHarness()) {
            // No access can leave it, but a short read may come from before the global that follows it.
            global = withPadding(*global, CORDON_SHORT_READ_BYTES);
        }
        if (global->isDSOLocal()) variables[global] = std::move(variable);
    }
    return variables;
}

void giveParametersMargins(Function &function) {
    // A copy would turn a jump that passes the parameter on into a call.
    auto isJump = [](const User *user) { return isa<CallInst>(user) && cast<CallInst>(user)->isTailCall(); };
    auto passesOn = [&](const Argument &each) { return each.hasByValAttr() && any_of(each.users(), isJump); };
    if (!isHarness() && none_of(function.args(), passesOn)) copyParameters(function);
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
    if (!isResumable) copyParameters(function);
    Variables variables;
    for (Instruction &instruction : function.getEntryBlock()) {
        auto *storage = dyn_cast<AllocaInst>(&instruction);
        if (!storage || !storage->isStaticAlloca()) continue;
        Variable variable{sites.ofVariable(*storage),
                          storage->getAllocationSize(function.getDataLayout()).value_or(TypeSize::getZero())};
        Reach reach = reachOf(*storage);
        variable.escapes = reach == Reach::Elsewhere;
        SmallPtrSet<const Value *, 16> seen;
        variable.stays = staysInFunction(*storage, seen);
        if (reach == Reach::Runtime && marksTopOfStack(*storage)) reach = Reach::AnyOffset;
        variable.isPublished = reach >= Reach::Runtime || ((isResumable || isHarness()) && reach == Reach::AnyOffset);
        variable.isSmall = variable.bytes <= SmallBytesMax && !storage->getAllocatedType()->isArrayTy();
        variable.isOpenArray = reach != Reach::FixedOffsets && storage->getAllocatedType()->isArrayTy();
        variable.hasElements = hasElements(storage->getAllocatedType());
        variables[storage] = std::move(variable);
    }
    sharePlaces(function, variables);
    Instruction *body = &*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca();
    for (auto &[value, variable] : variables) {
        if (!variable.isPublished) continue;
        auto *storage = cast<AllocaInst>(value);
        variable.offset = variable.place ? uint64_t(CORDON_PAD_BEFORE_SHARED) : paddingBefore(*storage);
        Type *size = Type::getInt64Ty(function.getContext());
        pad(*storage, variable.offset, ConstantInt::get(size, variable.offset + cordon_padded_bytes(variable.bytes)), body);
    }
    nameOccupants(function, variables);
    return variables;
}

void clearMargins(Function &function, Variables &padded) {
    // A harness speaks for programs that have no margins.
    if (isHarness()) return;
    for (Instruction *instruction : to_vector(make_pointer_range(function.getEntryBlock()))) {
        auto *storage = dyn_cast<AllocaInst>(instruction);
        if (!storage || !storage->isStaticAlloca() || reachOf(*storage) == Reach::FixedOffsets) continue;
        Variable unlisted;
        Variable &variable = padded.contains(storage) ? padded[storage] : unlisted;
        if (!variable.isPublished && marksTopOfStack(*storage)) continue;
        IRBuilder<> builder(&*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca());
        SmallVector<IntrinsicInst *> marks = scopeMarksOf(*storage);
        if (!variable.isPublished) {
            variable.bytes = *storage->getAllocationSize(function.getDataLayout());
            variable.offset = marginBefore(*storage);
            ConstantInt *bytes = builder.getInt64(variable.offset + variable.bytes + CORDON_SHORT_READ_BYTES);
            pad(*storage, variable.offset, bytes, &*builder.GetInsertPoint());
            for (IntrinsicInst *mark : marks) mark->setArgOperand(0, bytes), mark->setArgOperand(1, storage);
        }
        // Another variable may have the place until this one's scope starts.
        erase_if(marks, endsScope);
        if (marks.empty()) storeMargins(builder, storage, variable.offset, builder.getInt64(variable.bytes));
        for (IntrinsicInst *mark : marks) {
            builder.SetInsertPoint(mark->getNextNode());
            storeMargins(builder, storage, variable.offset, builder.getInt64(variable.bytes));
        }
    }
}

void clearSizedMargins(Function &function) {
    for (Instruction *instruction : to_vector(make_pointer_range(instructions(function)))) {
        auto *storage = dyn_cast<AllocaInst>(instruction);
        if (!storage || storage->isStaticAlloca() || isHarness()) continue;
        IRBuilder<> builder(storage);
        Value *bytes = sizeOf(builder, *storage);
        const uint64_t offset = marginBefore(*storage);
        Instruction *next = storage->getNextNode();
        pad(*storage, offset, builder.CreateAdd(bytes, builder.getInt64(offset + CORDON_SHORT_READ_BYTES)), next);
        builder.SetInsertPoint(next);
        storeMargins(builder, storage, offset, bytes);
    }
}

void publishFrame(Instruction *start, Variables &variables, Sites &sites, Unit &unit, bool isChecked) {
    const auto all = to_vector(make_pointer_range(instructions(*start->getFunction())));
    unit.startGroup();
    Publisher publisher(start, sites, unit, isChecked);
    publisher.addFixed(variables);
    if (isChecked) publisher.followScopes(*start->getFunction(), variables);
    SmallVector<Instruction *> exits;
    for (Instruction *instruction : all) {
        if (auto *variable = dyn_cast<AllocaInst>(instruction); variable && !variables.contains(variable)) {
            if (!variable->hasMetadata(LLVMContext::MD_nosanitize)) publisher.addSized(*variable);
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

void joinFrame(Function &function, const Variables &variables) {
    // Variables are on record for the whole call, so the back end must not let them share their storage.
    for (Instruction &instruction : make_early_inc_range(instructions(function))) {
        if (instruction.isLifetimeStartOrEnd()) instruction.eraseFromParent();
    }
    const Layout layout(variables);
    if (layout.offsets.size() < 2) return;
    auto *joined = cast<AllocaInst>(layout.offsets.front().first);
    IRBuilder<> builder(&*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca());
    joined->setAllocatedType(ArrayType::get(builder.getInt8Ty(), layout.bytes));
    for (const auto &[value, offset] : drop_begin(layout.offsets)) {
        auto *storage = cast<AllocaInst>(value);
        joined->setAlignment(std::max(joined->getAlign(), storage->getAlign()));
        storage->replaceAllUsesWith(builder.CreateConstGEP1_64(builder.getInt8Ty(), joined, offset));
        storage->eraseFromParent();
    }
}

} // namespace cordon
