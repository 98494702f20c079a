// A rewind is safe if everything that ran since the checkpoint was logged. So a clone logs each store, closes the
// log before it calls code that may not, and tells the runtime before it returns to a frame that is not yet saved.
//
// Three sections say at run time which code logs. `cordon_entries` has the functions that jump to a clone, and
// `cordon_clones` has those clones. `cordon_rare_clones` has the others, so that they take no memory until they run.
#include "undo.h"

#include "llvm/Analysis/CaptureTracking.h"
#include "llvm/Analysis/ValueTracking.h"
#include "llvm/IR/DebugInfoMetadata.h"
#include "llvm/IR/IRBuilder.h"
#include "llvm/IR/InlineAsm.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"
#include "llvm/IR/MDBuilder.h"
#include "llvm/Support/xxhash.h"
#include "llvm/Transforms/Utils/BasicBlockUtils.h"
#include "llvm/Transforms/Utils/ModuleUtils.h"

#include "harness.h"
#include "links.h"
#include "releases.h"
#include "runtime.h"
#include "undo_effects.h"
#include "undo_runs.h"

using namespace llvm;

namespace cordon::undo {
namespace {

constexpr StringLiteral EntriesSection = "cordon_entries";
constexpr StringLiteral ClonesSection = "cordon_clones";
constexpr StringLiteral RareClonesSection = "cordon_rare_clones";

// These match `struct cordon_undo_log`, and the layouts in `runtime/contain/entries.c`.
enum LogField { Cursor, End, InvertedTop, Allocations, HasUsedAtomics, Actions };
constexpr uint64_t ArgumentListBytes = 24, TimeZoneBytes = 8;
constexpr unsigned SizeShift = 48, UsualSize = 8;
constexpr uint64_t VariableNoteSeal = 0x5ea1c04d0f4a3e51;

CallInst *callRuntime(IRBuilder<> &builder, const Twine &name, ArrayRef<Value *> arguments, size_t fixed = SIZE_MAX) {
    SmallVector<Type *> types;
    for (Value *argument : arguments.take_front(fixed)) types.push_back(argument->getType());
    auto *type = FunctionType::get(builder.getVoidTy(), types, fixed != SIZE_MAX);
    const Runtime runtime(*builder.GetInsertBlock()->getModule());
    return builder.CreateCall(type, runtime.function(("cordon_undo_" + name).str(), type), arguments);
}

Value *fieldOfLog(IRBuilder<> &builder, LogField index) {
    const Runtime runtime(*builder.GetInsertBlock()->getModule());
    GlobalVariable *log = runtime.threadLocal("cordon_undo_log", ArrayType::get(builder.getPtrTy(), 3));
    return builder.CreateConstGEP1_32(builder.getPtrTy(), builder.CreateThreadLocalAddress(log), index);
}

// The linker defines these at the ends of each section, in every program and library that has the section.
Constant *sectionBound(Module &module, StringRef side, StringRef section) {
    auto *bound = cast<GlobalVariable>(module.getOrInsertGlobal((side + section).str(), Type::getInt8Ty(module.getContext())));
    bound->setVisibility(GlobalValue::HiddenVisibility);
    if (section == RareClonesSection) bound->setLinkage(GlobalValue::ExternalWeakLinkage);
    return bound;
}

bool hasParameters(const FunctionType &type, StringRef letters) {
    return type.getNumParams() == letters.size() && all_of(zip(type.params(), letters), [](auto pair) {
               auto [parameter, letter] = pair;
               return letter == 'p' ? parameter->isPointerTy() : parameter->isIntegerTy(letter == 'i' ? 32 : 64);
             });
}

// These commands of OpenSSL's `BIO_ctrl` only ask whether the kernel does the encryption.
bool asksAboutKernelTls(const CallBase &call) {
    enum { GetKtlsSend = 73, GetKtlsRecv = 76 };
    auto *command = dyn_cast<ConstantInt>(call.getArgOperand(1));
    return command && (command->equalsInt(GetKtlsSend) || command->equalsInt(GetKtlsRecv));
}

std::optional<Effects> effectsOfCall(const CallBase &call) {
    const Function *callee = call.getCalledFunction();
    if (!callee || !callee->isDeclarationForLinker()) return std::nullopt;
    std::optional<Effects> effects = effectsOf(callee->getName());
    if (!effects) return std::nullopt;
    if (!effects->parameters.empty() && !hasParameters(*call.getFunctionType(), effects->parameters)) return std::nullopt;
    if (effects->name == "BIO_ctrl" && !asksAboutKernelTls(call)) return std::nullopt;
    if (effects->pointer >= int(call.arg_size()) || (effects->keepsState && !isa<CallInst>(call))) return std::nullopt;
    return effects;
}

// A number for the call's place in the source, which all copies of its function share.
uint64_t placeOf(const CallBase &call) {
    std::string place = call.getCalledOperand()->getName().str();
    for (const DILocation *at = call.getDebugLoc(); at; at = at->getInlinedAt())
        place += (" " + at->getFilename() + ":" + Twine(at->getLine()) + ":" + Twine(at->getColumn())).str();
    return xxh3_64bits(place);
}

class Logger {
public:
    Logger(Function &function, const SmallPtrSetImpl<const Function *> &logging)
            : function(function), module(*function.getParent()), runtime(module), logging(logging), builder(function.getContext()) {
        for (Instruction &instruction : instructions(function)) original.push_back(&instruction);
    }

    void logEverything() {
        noteVariables();
        if (function.getName().ends_with(".resumed")) {
            before(function.front().getTerminator());
            runtime.callSparingly(builder, "cordon_undo_resumed", {});
        }
        SmallPtrSet<const Instruction *, 32> saved;
        for (const Run &run : findRuns(function, [&](const Value *pointer) { return needsEntry(pointer); })) {
            before(run.stores.front());
            saveInline(run.extents);
            saved.insert(run.stores.begin(), run.stores.end());
        }
        for (Instruction *instruction : original) {
            // An exception leaves frames with no return that would save the next.
            if (isa<LandingPadInst, ResumeInst>(instruction)) {
                before(isa<ResumeInst>(instruction) ? instruction : instruction->getNextNode());
                commit();
            }
            // A crash in a copy is named by its return address, with the log open or closed.
            if (auto *copy = dyn_cast<MemIntrinsic>(instruction); copy && !copy->isMustTailCall()) copy->setTailCallKind(CallInst::TCK_NoTail);
            if (mayBeShared(*instruction)) {
                before(instruction);
                builder.CreateStore(builder.getInt64(1), field(HasUsedAtomics));
            }
            if (saved.contains(instruction)) continue;
            if (auto *read = dyn_cast<LoadInst>(instruction); read && mayBeShared(*read)) reportLoad(*read);
            if (auto *call = dyn_cast<CallBase>(instruction); call && !call->mayWriteToMemory()) logPureCall(*call);
            if (instruction->hasMetadata(LLVMContext::MD_nosanitize) || !instruction->mayWriteToMemory()) continue;
            before(instruction);
            logEffects(*instruction);
        }
        watchReturns();
    }

    // A dormant function may be armed during its read, and then goes on in a clone. That read needs its checkpoint.
    void logOnlyInput(ArrayRef<CallBase *> resumePoints) {
        if (none_of(resumePoints, [](CallBase *call) { return readsInput(*call); })) return;
        for (CallBase *call : resumePoints) {
            std::optional<Effects> effects = effectsOfCall(*call);
            if (effects && effects->effect == Effect::ReadsInput) callStandIn(*call, *effects);
        }
        noteVariables();
        watchReturns();
    }

private:
    Function &function;
    Module &module;
    Runtime runtime;
    const SmallPtrSetImpl<const Function *> &logging;
    IRBuilder<> builder;
    std::vector<Instruction *> original;
    SmallPtrSet<const Value *, 8> notedVariables;
    SmallVector<Value *> seals;

    bool isOriginal() const { return !is_contained({ClonesSection, RareClonesSection}, function.getSection()); }

    void before(Instruction *instruction) {
        builder.SetInsertPoint(instruction);
        if (!builder.getCurrentDebugLocation() && function.getSubprogram())
            builder.SetCurrentDebugLocation(DILocation::get(function.getContext(), 0, 0, function.getSubprogram()));
    }

    // Moves the builder into a new block that runs only if `condition` holds.
    void onlyIf(Value *condition, bool rare) {
        DebugLoc location = builder.getCurrentDebugLocation();
        MDBuilder weights(function.getContext());
        builder.SetInsertPoint(SplitBlockAndInsertIfThen(condition, builder.GetInsertPoint(), false,
                                                         rare ? weights.createUnlikelyBranchWeights() : nullptr));
        builder.SetCurrentDebugLocation(location);
    }

    Value *field(LogField index) { return fieldOfLog(builder, index); }
    Value *load(LogField index) { return builder.CreateLoad(builder.getPtrTy(), field(index)); }
    Value *asNumber(Value *pointer) { return builder.CreatePtrToInt(pointer, builder.getInt64Ty()); }
    Value *asSize(Value *number) { return builder.CreateZExtOrTrunc(number, builder.getInt64Ty()); }
    Value *sizeOf(const AllocaInst &variable) {
        return builder.getInt64(variable.getAllocationSize(module.getDataLayout()).value_or(TypeSize::getZero()));
    }
    void countAllocation() { builder.CreateStore(builder.CreateAdd(asNumber(load(Allocations)), builder.getInt64(1)), field(Allocations)); }
    void commit() { callRuntime(builder, "commit", {}); }

    // The runtime saves a frame whole before it runs again, so stores to its own variables need no entries.
    bool needsEntry(const Value *pointer) const {
        const Value *object = getUnderlyingObject(pointer, 0);
        if (isa<AllocaInst>(object)) return notedVariables.contains(object);
        return !isa<ConstantPointerNull>(pointer) && pointer->getType()->getPointerAddressSpace() == 0;
    }

    void save(Value *pointer, Value *size) {
        if (!pointer->getType()->isPointerTy() || !size->getType()->isIntegerTy()) return commit();
        if (needsEntry(pointer)) callRuntime(builder, "save", {pointer, asSize(size)});
    }

    void saveInline(ArrayRef<Extent> extents) {
        Value *cursor = load(Cursor);
        onlyIf(builder.CreateICmpULT(cursor, load(End)), false);
        auto at = [&](Value *pointer, uint64_t offset) { return builder.CreateConstGEP1_64(builder.getInt8Ty(), pointer, offset); };
        uint64_t used = 0;
        for (const Extent &extent : extents) {
            Value *pointer = at(extent.anchor, extent.offset);
            builder.CreateMemCpyInline(at(cursor, used), Align(8), pointer, Align(1), builder.getInt64(extent.bytes));
            used += alignTo(extent.bytes, 8);
            // Storing the size over the pointer's top bytes takes no register.
            builder.CreateStore(pointer, at(cursor, used), /*isVolatile=*/true);
            if (uint8_t size = extent.bytes ^ UsualSize)
                builder.CreateStore(builder.getInt8(size), at(cursor, used + SizeShift / 8), /*isVolatile=*/true);
            used += 8;
        }
        builder.CreateStore(at(cursor, used), field(Cursor));
    }

    void logEffects(Instruction &instruction) {
        const DataLayout &layout = module.getDataLayout();
        if (auto *store = dyn_cast<StoreInst>(&instruction)) {
            if (isStrongerThanMonotonic(store->getOrdering())) callRuntime(builder, "fence", {});
            if (store->isAtomic() || isSharedWord(*store)) return logAtomicStore(*store);
            save(store->getPointerOperand(), builder.getInt64(layout.getTypeStoreSize(store->getValueOperand()->getType())));
        } else if (auto *update = dyn_cast<AtomicRMWInst>(&instruction)) {
            logAtomicUpdate(*update);
        } else if (auto *exchange = dyn_cast<AtomicCmpXchgInst>(&instruction)) {
            logExchange(*exchange, exchange->getPointerOperand(), exchange->getNewValOperand());
        } else if (isa<FenceInst>(instruction)) {
            callRuntime(builder, "fence", {});
        } else if (auto *fill = dyn_cast<MemIntrinsic>(&instruction)) {
            save(fill->getRawDest(), fill->getLength());
        } else if (auto *intrinsic = dyn_cast<IntrinsicInst>(&instruction)) {
            if (!isHarmless(*intrinsic)) commit();
        } else if (auto *call = dyn_cast<CallBase>(&instruction)) {
            logCall(*call);
        } else if (!isa<LoadInst, VAArgInst>(instruction)) {
            commit();
        }
    }

    // Threads share such variables with no lock. The guard of a function's static variable changes only once.
    bool mayBeShared(const Instruction &access) const {
        const Value *pointer = getLoadStorePointerOperand(&access);
        if (!pointer || access.hasMetadata(LLVMContext::MD_nosanitize) || pointer->getName().starts_with("_ZGV")) return false;
        return (access.isAtomic() || access.isVolatile()) && needsEntry(pointer);
    }

    // The value may be another thread's, which a rewind must now keep, or has just taken back.
    void reportLoad(LoadInst &read) {
        BasicBlock *again = SplitBlock(read.getParent(), &read), *rest = SplitBlock(again, read.getNextNode());
        before(again->getTerminator());
        Value *isStale = runtime.call(builder, "cordon_undo_loaded", {read.getPointerOperand()}, builder.getInt1Ty());
        ReplaceInstWithInst(again->getTerminator(), BranchInst::Create(again, rest, isStale));
    }

    // Such an operation cannot be repeated, so the first report lets any rewind finish.
    void logExchange(Instruction &update, Value *variable, Value *operand) {
        if (variable->getType()->getPointerAddressSpace()) return commit();
        if (mayTakeLock(update)) callRuntime(builder, "locking", {});
        callRuntime(builder, "exchanging", {variable, builder.getInt64(module.getDataLayout().getTypeStoreSize(operand->getType()))});
        if (!needsEntry(variable)) return;
        before(&update);
        runtime.call(builder, "cordon_undo_loaded", {variable}, builder.getInt1Ty());
        before(update.getNextNode());
        callRuntime(builder, "used", {variable});
    }

    bool isSharedWord(const StoreInst &store) const {
        Type *type = store.getValueOperand()->getType();
        return mayBeShared(store) && (type->isPointerTy() || (!type->isVectorTy() && is_contained({8U, 16U, 32U, 64U}, type->getScalarSizeInBits())));
    }

    static bool isHarmless(const IntrinsicInst &intrinsic) {
        return intrinsic.isAssumeLikeIntrinsic() || intrinsic.onlyAccessesInaccessibleMemory() ||
               is_contained({Intrinsic::vastart, Intrinsic::vaend, Intrinsic::vacopy, Intrinsic::stacksave,
                             Intrinsic::stackrestore, Intrinsic::prefetch, Intrinsic::trap, Intrinsic::ubsantrap},
                            intrinsic.getIntrinsicID());
    }

    // It is undone only if no other thread has stored since.
    void logAtomicStore(StoreInst &store) {
        uint64_t size = module.getDataLayout().getTypeStoreSize(store.getValueOperand()->getType());
        if (size > 8 || store.getPointerAddressSpace()) return commit();
        Value *bits = builder.CreateBitOrPointerCast(store.getValueOperand(), builder.getIntNTy(8 * size));
        // A wild address must crash here, where its site is known.
        builder.CreateLoad(builder.getInt8Ty(), store.getPointerOperand(), /*isVolatile=*/true);
        callRuntime(builder, "store", {store.getPointerOperand(), asSize(bits), builder.getInt64(size)});
    }

    // A counter that nobody acts on is undone by subtraction. Any other atomic operation may tell another thread
    // something.
    void logAtomicUpdate(AtomicRMWInst &update) {
        bool adds = update.getOperation() == AtomicRMWInst::Add;
        unsigned size = update.getType()->getPrimitiveSizeInBits() / 8;
        if (!update.use_empty() || isStrongerThanMonotonic(update.getOrdering()) ||
                !(adds || update.getOperation() == AtomicRMWInst::Sub) || (size != 4 && size != 8))
            return logExchange(update, update.getPointerOperand(), update.getValOperand());
        callRuntime(builder, "adding", {update.getPointerOperand()});
        // The addition may fault, and then there is nothing to subtract.
        before(update.getNextNode());
        Value *amount = asSize(update.getValOperand());
        callRuntime(builder, "add", {update.getPointerOperand(), adds ? amount : builder.CreateNeg(amount), builder.getInt64(size)});
    }

    void logCall(CallBase &call) {
        if (auto *assembly = dyn_cast<InlineAsm>(call.getCalledOperand())) {
            StringRef constraints = assembly->getConstraintString();
            bool writes = constraints.contains("~{memory}") || constraints.contains("=*");
            if (writes && !StringRef(assembly->getAsmString()).trim().empty()) commit();
            return;
        }
        if (std::optional<Effects> effects = effectsOfCall(call)) return logLibraryCall(call, *effects);
        if (mayTransfer(call)) return callAnyStandIn(call);
        if (!surelyLogs(dyn_cast<Function>(call.getCalledOperand()))) checkCallee(call.getCalledOperand());
    }

    // A link does not, but closes the log itself if its callee may not.
    bool surelyLogs(const Function *callee) const {
        return callee && (logging.contains(callee) || callee->getName().starts_with("cordon_") || callee->getName().ends_with(ExportedSuffix));
    }

    // A server with several transports may reach `read`, `recv`, `write` or `send` through a pointer.
    static bool mayTransfer(const CallBase &call) {
        const FunctionType &type = *call.getFunctionType();
        return call.isIndirectCall() && !call.isMustTailCall() && call.getType()->isIntegerTy(64) &&
               (hasParameters(type, "ipl") || hasParameters(type, "ipli"));
    }

    void callAnyStandIn(CallBase &call) {
        call.setCalledOperand(runtime.call(builder, "cordon_undo_stand_in", {call.getCalledOperand()}, builder.getPtrTy()));
        if (auto *plain = dyn_cast<CallInst>(&call)) plain->setTailCallKind(CallInst::TCK_NoTail);
    }

    // A function that is declared `const` or `pure` may still keep a cache, which no rewind may free.
    void logPureCall(CallBase &call) {
        if (isa<IntrinsicInst>(call) || call.isInlineAsm() || surelyLogs(call.getCalledFunction())) return;
        if (std::optional<Effects> effects = effectsOfCall(call); effects && !effects->keepsState) return;
        before(&call);
        if (!isa<CallInst>(call) || call.isMustTailCall()) return checkCallee(call.getCalledOperand());
        Value *actions = builder.CreateLoad(builder.getInt64Ty(), field(Actions), /*isVolatile=*/true);
        before(call.getNextNode());
        onlyIf(builder.CreateICmpNE(builder.CreateLoad(builder.getInt64Ty(), field(Actions), /*isVolatile=*/true), actions), true);
        commit();
    }

    void checkCallee(Value *callee) {
        Value *start = asNumber(sectionBound(module, "__start_", EntriesSection));
        Value *end = asNumber(sectionBound(module, "__stop_", EntriesSection));
        Value *address = asNumber(callee);
        onlyIf(builder.CreateOr(builder.CreateICmpULT(address, start), builder.CreateICmpUGE(address, end)), true);
        callRuntime(builder, "call", {callee});
    }

    // The runtime is in the program, which cannot see the OpenSSL of a module that it has loaded.
    void nameTlsFunctions(CallBase &call) {
        auto getter = [&](StringRef name) -> Value * {
            if (Value *known = module.getNamedValue(name)) return known;
            auto *type = FunctionType::get(builder.getInt32Ty(), {builder.getPtrTy()}, false);
            return Function::Create(type, GlobalValue::ExternalWeakLinkage, name, module);
        };
        before(isOriginal() ? runtime.ifPresent(&call) : &call);
        callRuntime(builder, "tls", {call.getCalledOperand(), getter("SSL_get_fd"), getter("SSL_get_wfd")});
    }

    void callStandIn(CallBase &call, const Effects &effects) {
        if (effects.name.starts_with("SSL_")) nameTlsFunctions(call);
        before(&call);
        Function *known = runtime.function(("cordon_logged_" + effects.name).str(), call.getFunctionType());
        known->removeFnAttr(Attribute::NoUnwind); // A thread may be cancelled in any of them.
        Value *standIn = known;
        if (known->hasExternalWeakLinkage() && isOriginal()) {
            standIn = builder.CreateSelect(builder.CreateIsNull(known), call.getCalledOperand(), known);
        }
        call.setCalledOperand(standIn);
        call.removeFnAttr(Attribute::Memory);
        if (auto *plain = dyn_cast<CallInst>(&call)) plain->setTailCallKind(CallInst::TCK_NoTail);
    }

    static bool isIgnored(const CallBase &call) {
        return all_of(call.users(), [](const User *user) {
            auto *check = dyn_cast<CallBase>(user);
            return check && check->getCalledOperand()->getName().starts_with("cordon_");
        });
    }

    void logLibraryCall(CallBase &call, const Effects &effects) {
        SmallVector<Value *> arguments(call.args());
        // The `v` forms of `printf` and `syslog` use up the list that is their last argument.
        if (effects.name.ltrim('_').starts_with("v") && !arguments.empty()) save(arguments.back(), builder.getInt64(ArgumentListBytes));
        switch (effects.effect) {
        case Effect::None:
            break;
        case Effect::StandIn:
        case Effect::ReadsInput:
            if (isIgnored(call) && is_contained({"read", "recv", "__read_chk", "__recv_chk"}, effects.name))
                callRuntime(builder, "discarding", {arguments[0]});
            return callStandIn(call, effects);
        case Effect::Frees:
            return logFreeing(call);
        case Effect::Allocates:
            if (effects.name.starts_with("realloc")) logFreeing(call);
            onlyIf(builder.CreateIsNull(load(End)), true);
            callRuntime(builder, "allocating", {});
            before(&call);
            countAllocation();
            if (effects.pointer == NoArgument) break;
            [[fallthrough]];
        case Effect::WritesFixed:
            save(arguments[effects.pointer], builder.getInt64(effects.amount));
            break;
        case Effect::Helper:
            callRuntime(builder, effects.name, arguments);
            if (effects.pointer != NoArgument) save(arguments[effects.pointer], builder.getInt64(effects.amount));
            break;
        case Effect::Varies:
            return logReading(call, effects);
        case Effect::GivesUp:
            if (effects.pointer != NoArgument) onlyIf(builder.CreateIsNotNull(arguments[effects.pointer]), false);
            callRuntime(builder, "failing", {});
            before(&call);
            return commit();
        case Effect::Prints:
            callRuntime(builder, "print", {effects.pointer == NoArgument ? Constant::getNullValue(builder.getPtrTy()) : arguments[effects.pointer]});
            break;
        default:
            if (effects.amount >= int(arguments.size()) || arguments.size() < 2) return commit();
            logOutput(arguments, effects);
        }
        if (!effects.keepsState) return;
        before(&call);
        if (StringRef name = call.getCalledFunction()->getName(); name.contains("printf") || name.contains("syslog")) logCounts(call);
        // OpenSSL's state is never logged, even if it is compiled into the program.
        const bool isTls = effects.name.starts_with("SSL_") || effects.name.starts_with("ERR_");
        Value *callee = isTls ? Constant::getNullValue(builder.getPtrTy()) : call.getCalledOperand();
        callRuntime(builder, "pause_for", {callee});
        before(call.getNextNode());
        callRuntime(builder, "unpause_for", {callee});
    }

    // A line's format comes just before its variable arguments, or their list.
    void logCounts(CallBase &call) {
        const FunctionType &type = *call.getFunctionType();
        const int format = int(type.getNumParams()) - (type.isVarArg() ? 1 : 2);
        if (format < 0 || !type.getParamType(format)->isPointerTy()) return commit();
        const SmallVector<Value *> passed(drop_begin(call.args(), format));
        type.isVarArg() ? callRuntime(builder, "save_line_counts", passed, 1) : callRuntime(builder, "save_counts", passed);
    }

    void logFreeing(CallBase &call) {
        if (call.arg_empty() || !call.getArgOperand(0)->getType()->isPointerTy()) return commit();
        callRuntime(builder, "freeing", {call.getArgOperand(0), call.getCalledOperand()});
    }

    void logReading(CallBase &call, const Effects &effects) {
        const bool fills = effects.pointer != NoArgument;
        Value *filled = fills ? call.getArgOperand(effects.pointer) : Constant::getNullValue(builder.getPtrTy());
        Value *bytes = builder.getInt64(fills ? effects.amount : 0);
        const unsigned bits = call.getType()->getPrimitiveSizeInBits();
        if (!bits || bits > 64 || !filled->getType()->isPointerTy()) return commit();
        save(filled, bytes);
        if (effects.name == "gettimeofday" && call.arg_size() == 2) save(call.getArgOperand(1), builder.getInt64(TimeZoneBytes));
        if (!isa<CallInst>(call) || call.isMustTailCall()) return void(callRuntime(builder, "looking", {}));
        SmallVector<Use *> uses(make_pointer_range(call.uses()));
        before(call.getNextNode());
        Value *result = asSize(builder.CreateBitCast(&call, builder.getIntNTy(bits)));
        result = runtime.call(builder, "cordon_undo_reading", {result, filled, bytes, builder.getInt64(placeOf(call))}, builder.getInt64Ty());
        result = builder.CreateBitCast(builder.CreateTrunc(result, builder.getIntNTy(bits)), call.getType());
        for (Use *use : uses) use->set(result);
    }

    void logOutput(ArrayRef<Value *> arguments, const Effects &effects) {
        auto sizeIn = [&](int index) { return index == NoArgument ? builder.getInt64(UINT64_MAX) : asSize(arguments[index]); };
        if (effects.effect == Effect::WritesCounted) return save(arguments[effects.pointer], arguments[effects.amount]);
        if (effects.effect == Effect::Scans) return void(callRuntime(builder, "save_scan", arguments, 2));
        if (effects.effect == Effect::Sorts) {
            if (arguments.size() != 4) return commit();
            save(arguments[0], builder.CreateMul(arguments[1], arguments[2]));
            return checkCallee(arguments[3]);
        }
        const bool formats = effects.effect == Effect::Formats || effects.effect == Effect::FormatsList;
        if (!needsEntry(arguments[0]) && !formats) return;
        if (effects.effect == Effect::Copies) {
            callRuntime(builder, "save_copy", arguments.take_front(2));
        } else if (effects.effect == Effect::Appends) {
            callRuntime(builder, "save_append", {arguments[0], arguments[1], sizeIn(effects.amount)});
        } else {
            const bool allocates = effects.name.contains("asprintf");
            if (allocates) countAllocation();
            if (allocates) save(arguments[0], builder.getInt64(sizeof(char *)));
            Value *to = needsEntry(arguments[0]) && !allocates ? arguments[0] : Constant::getNullValue(builder.getPtrTy());
            SmallVector<Value *> passed{to, sizeIn(effects.pointer)};
            append_range(passed, arguments.drop_front(effects.amount));
            if (effects.effect == Effect::FormatsList) return void(callRuntime(builder, "save_vformat", passed));
            callRuntime(builder, "save_format", passed, 3);
        }
    }

    // A function may share its variables with other threads, so a rewind must not restore them with the rest of its
    // frame. It finds them by notes in the frame itself.
    void noteVariables() {
        if (!mayHoldCheckpoint()) return;
        Instruction *start = &*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca();
        bool sharesGrownPart = false;
        for (Instruction *instruction : original) {
            auto *variable = dyn_cast<AllocaInst>(instruction);
            if (!variable || !PointerMayBeCaptured(variable, true, true)) continue;
            sharesGrownPart |= !variable->isStaticAlloca();
            if (!variable->isStaticAlloca()) continue;
            notedVariables.insert(variable);
            describe(addNote(variable->comesBefore(start) ? start : variable->getNextNode()), variable, sizeOf(*variable));
        }
        if (sharesGrownPart) noteGrownPart(start);
    }

    // Variables of no fixed size lie below the rest of the frame. One note covers them all.
    void noteGrownPart(Instruction *start) {
        Value *note = addNote(start);
        Value *top = builder.CreateStackSave();
        describe(note, top, builder.getInt64(0));
        for (Instruction *instruction : original) {
            auto *variable = dyn_cast<AllocaInst>(instruction);
            auto *call = dyn_cast<CallInst>(instruction);
            if (variable && !variable->isStaticAlloca()) notedVariables.insert(variable);
            else if (!call || !(call->getIntrinsicID() == Intrinsic::stackrestore || call->canReturnTwice())) continue;
            before(instruction->getNextNode());
            Value *bottom = builder.CreateStackSave();
            describe(note, bottom, builder.CreateSub(asNumber(top), asNumber(bottom)));
        }
    }

    // Leaves the builder just ahead of `place`.
    Value *addNote(Instruction *place) {
        before(&function.getEntryBlock().front());
        Value *note = builder.CreateAlloca(ArrayType::get(builder.getInt64Ty(), 2));
        before(place);
        Value *caller = builder.CreateIntrinsic(Intrinsic::returnaddress, {}, {builder.getInt32(0)});
        builder.CreateStore(builder.CreateXor(builder.CreateXor(asNumber(note), asNumber(caller)), VariableNoteSeal), note, true);
        seals.push_back(note);
        return note;
    }

    void describe(Value *note, Value *variable, Value *size) {
        Value *offset = builder.CreateShl(builder.CreateSub(asNumber(variable), asNumber(note)), 32);
        builder.CreateStore(builder.CreateOr(offset, size), builder.CreateConstGEP1_32(builder.getInt64Ty(), note, 1), true);
    }

    // A checkpoint is only ever taken inside a call.
    bool mayHoldCheckpoint() const {
        auto isOwnCall = [](Instruction *instruction) {
            auto *call = dyn_cast<CallBase>(instruction);
            if (!call || isa<IntrinsicInst>(call) || call->isInlineAsm()) return false;
            StringRef callee = call->getCalledOperand()->getName();
            return !callee.starts_with("cordon_check") && !callee.starts_with("cordon_stack");
        };
        return any_of(original, isOwnCall);
    }

    void watchReturns() {
        function.addFnAttr("frame-pointer", "non-leaf");
        if (!mayHoldCheckpoint()) return;
        for (Instruction *instruction : original) {
            if (!isa<ReturnInst>(instruction)) continue;
            CallInst *jump = instruction->getParent()->getTerminatingMustTailCall();
            before(jump ? jump : instruction);
            for (Value *seal : seals) before(builder.CreateStore(builder.getInt64(0), seal, true));
            if (isOriginal()) before(runtime.ifPresent(&*builder.GetInsertPoint()));
            Value *slot = builder.CreateIntrinsic(Intrinsic::addressofreturnaddress, {builder.getPtrTy()}, {});
            onlyIf(isWatched(builder, slot), true);
            callRuntime(builder, seals.empty() ? "leave" : "leave_noted",
                        {builder.CreateConstGEP1_64(builder.getInt8Ty(), slot, -8)});
        }
    }
};

// Every unit has the same pair of functions, of which the linker keeps one.
void registerSections(Module &module) {
    LLVMContext &context = module.getContext();
    Constant *bounds = ConstantStruct::getAnon(
            {sectionBound(module, "__start_", EntriesSection), sectionBound(module, "__stop_", EntriesSection),
           sectionBound(module, "__start_", ClonesSection), sectionBound(module, "__stop_", ClonesSection),
           sectionBound(module, "__start_", RareClonesSection), sectionBound(module, "__stop_", RareClonesSection)});
    for (StringRef action : {"add_module", "remove_module"}) {
        auto *caller = Function::Create(FunctionType::get(Type::getVoidTy(context), false), GlobalValue::LinkOnceODRLinkage,
                                        "cordon." + action, module);
        caller->setVisibility(GlobalValue::HiddenVisibility);
        caller->setComdat(module.getOrInsertComdat(caller->getName()));
        auto *sections = new GlobalVariable(module, bounds->getType(), true, GlobalValue::PrivateLinkage, bounds);
        sections->setComdat(caller->getComdat());
        IRBuilder<> builder(BasicBlock::Create(context, "", caller));
        builder.SetInsertPoint(builder.CreateRetVoid());
        builder.SetInsertPoint(Runtime(module).ifPresent(&*builder.GetInsertPoint()));
        callRuntime(builder, action, {sections});
        // A unit's own constructor, at priority 1, arms it. Only then do its entries jump to clones.
        (action == "add_module" ? appendToGlobalCtors : appendToGlobalDtors)(module, caller, 2, caller);
    }
}

} // namespace

bool readsInput(const CallBase &call) {
    std::optional<Effects> effects = effectsOfCall(call);
    return effects && effects->effect == Effect::ReadsInput;
}

Value *isWatched(IRBuilder<> &builder, Value *slot) {
    Value *beyond = builder.CreatePtrToInt(builder.CreateConstGEP1_64(builder.getInt8Ty(), slot, 1), builder.getInt64Ty());
    Value *invertedTop = bookkeeping(builder.CreateLoad(builder.getInt64Ty(), fieldOfLog(builder, InvertedTop)));
    return builder.CreateExtractValue(builder.CreateBinaryIntrinsic(Intrinsic::uadd_with_overflow, beyond, invertedTop), 1);
}

void instrument(Module &module, ArrayRef<Cloned> functions) {
    SmallPtrSet<const Function *, 32> logging;
    // A function that touches no memory has no clone, and needs none.
    for (Function &function : module) {
        auto mayWrite = [](const Instruction &instruction) { return instruction.mayWriteToMemory(); };
        if (function.isDeclarationForLinker() || function.hasSection() || any_of(instructions(function), mayWrite)) continue;
        function.setSection(EntriesSection);
    }
    for (const Cloned &function : functions) {
        if (!function.original->hasSection()) function.original->setSection(EntriesSection);
        if (function.original->hasExactDefinition() && function.original->isDSOLocal()) logging.insert(function.original);
        for (Function *clone : function.clones) {
            // A detector runs most of the small functions that leave gaps.
            const bool isCommon = clone == function.clones.front() || clone->getName().ends_with(".below") || clone->getName().ends_with(".quiet");
            clone->setSection(isCommon ? ClonesSection : RareClonesSection);
            logging.insert(clone);
        }
    }
    for (const Cloned &function : functions) {
        for (Function *clone : function.clones) {
            // Nothing is contained in the sandbox.
            if (isHarness()) clone->addFnAttr("frame-pointer", "non-leaf");
            else Logger(*clone, logging).logEverything();
        }
        if (!function.resumePoints.empty()) Logger(*function.original, logging).logOnlyInput(function.resumePoints);
    }
    if (!functions.empty()) registerSections(module);
}

} // namespace cordon::undo
