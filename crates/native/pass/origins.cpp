// Before a call that may allocate, the caller puts the call's number in the thread-local `cordon_origin`, where
// `malloc` finds it. A wrapper passes on the number that it was called with, so a block is named after the caller of
// the outermost wrapper. A caller cannot see whether a function in another file is a wrapper, so it marks every call
// that looks like one: those that take a number and return a pointer.
#include "origins.h"

#include "llvm/ADT/SmallPtrSet.h"
#include "llvm/ADT/StringExtras.h"
#include "llvm/Analysis/TargetLibraryInfo.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"
#include "llvm/TargetParser/Triple.h"
#include "llvm/Transforms/Utils/PromoteMemToReg.h"

#include "runtime.h"

using namespace llvm;

namespace cordon {
namespace {

// A pool's function passes each block that it is given through a call of this name.
constexpr const char *TakeHook = "cordon_pool_take";

using Values = SmallPtrSet<Value *, 16>;

// Collects all that `value` may be calculated from. The code is not optimised yet, so this looks through variables.
void collectSources(Value *value, Values &sources, bool throughCalls) {
    if (!sources.insert(value).second) return;
    auto *instruction = dyn_cast<Instruction>(value);
    if (auto *load = dyn_cast_or_null<LoadInst>(instruction)) {
        auto *variable = dyn_cast<AllocaInst>(load->getPointerOperand());
        if (!variable) return;
        for (User *user : variable->users()) {
            auto *store = dyn_cast<StoreInst>(user);
            auto *call = dyn_cast<CallBase>(user);
            if (store && store->getPointerOperand() == variable)
                collectSources(store->getValueOperand(), sources, throughCalls);
            if (call && call->getCalledOperand()->getName() == "posix_memalign") sources.insert(call);
            if (call && throughCalls && isa<IntrinsicInst>(call)) collectSources(call, sources, throughCalls);
        }
    } else if (auto *address = dyn_cast_or_null<GetElementPtrInst>(instruction)) {
        collectSources(address->getPointerOperand(), sources, throughCalls);
    } else if (instruction && (throughCalls || !isa<CallBase>(instruction))) {
        for (Value *operand : instruction->operands()) collectSources(operand, sources, throughCalls);
    }
}

Values sourcesOf(Value *value, bool throughCalls = false) {
    Values sources;
    collectSources(value, sources, throughCalls);
    return sources;
}

// Whether this reads a local variable whose stores `collectSources` sees all of.
bool isVariable(const Value *value) {
    auto *load = dyn_cast<LoadInst>(value);
    auto *variable = load ? dyn_cast<AllocaInst>(load->getPointerOperand()) : nullptr;
    return variable && isAllocaPromotable(variable);
}

bool isSize(const Value *value) { return value->getType()->isIntegerTy(64) || value->getType()->isIntegerTy(32); }

bool isLibraryAllocator(StringRef name) {
    static constexpr StringRef Names[] = {
        "malloc",  "calloc",         "realloc",  "reallocarray", "aligned_alloc",  "memalign",       "valloc",
        "pvalloc", "strdup",         "strndup",  "asprintf",     "vasprintf",      "getline",        "getdelim",
        "wcsdup",  "posix_memalign", "realpath", "__getdelim",   "__asprintf_chk", "__vasprintf_chk"};
    return is_contained(Names, name) || name.starts_with("_Znwm") || name.starts_with("_Znam");
}

// Whether the call's size, or the text that it duplicates, comes from the function's own parameters.
bool isSizedByCaller(CallBase &call) {
    bool duplicates = call.getCalledOperand()->getName() == "strdup";
    return any_of(call.args(), [&](Value *argument) {
        if (!isSize(argument) && !duplicates) return false;
        return any_of(sourcesOf(argument, true),
                      [&](Value *source) { return isa<Argument>(source) && (duplicates || isSize(source)); });
    });
}

// A function that fills in its block makes an object of some type, and is a better name for it than its callers are.
bool fillsIn(Function &function, CallBase &call) {
    return any_of(instructions(function), [&](Instruction &instruction) {
        auto *store = dyn_cast<StoreInst>(&instruction);
        if (!store || isa<AllocaInst>(store->getPointerOperand())) return false;
        // A header that holds the block's size is still a wrapper's business.
        Values stored = sourcesOf(store->getValueOperand());
        bool isHeader = !isa<GetElementPtrInst>(store->getPointerOperand()) && isSize(store->getValueOperand()) &&
                        any_of(stored, IsaPred<Argument>);
        return !isHeader && sourcesOf(store->getPointerOperand()).contains(&call);
    });
}

// Whether the function is named like an allocator, takes a size, returns a pointer that it has found in memory, and leaves
// another there. A wrapper of `malloc` does not do the last two.
bool looksLikePool(Function &function) {
    const std::string name = StringRef(sourceName(function.getName())).lower();
    auto has = [&](StringRef part) { return StringRef(name).contains(part); };
    if (!(has("alloc") || has("pool") || has("arena")) || has("realloc") || StringRef(name).starts_with("std::")) return false;
    if (!function.getReturnType()->isPointerTy() || none_of(make_pointer_range(function.args()), isSize)) return false;
    auto usesSharedPointer = [](const Value *value) {
        const Value *place = getLoadStorePointerOperand(value);
        return place && !isa<AllocaInst>(place) && getLoadStoreType(const_cast<Value *>(value))->isPointerTy();
    };
    bool returnsOne = false, storesOne = false;
    for (Instruction &instruction : instructions(function)) {
        if (isa<ReturnInst>(instruction)) returnsOne |= any_of(sourcesOf(instruction.getOperand(0)), usesSharedPointer);
        storesOne |= isa<StoreInst>(instruction) && usesSharedPointer(&instruction);
    }
    return returnsOne && storesOne;
}

// The optimiser would turn some blocks into global variables, and so rename them. It leaves an annotated one alone.
void keepOnHeap(CallBase &call) {
    if (!call.getType()->isPointerTy() || call.isMustTailCall()) return;
    IRBuilder<> builder(afterCall(call));
    Value *none = ConstantPointerNull::get(builder.getPtrTy());
    builder.CreateIntrinsic(Intrinsic::var_annotation, {call.getType(), none->getType()},
                            {&call, none, none, builder.getInt32(0), none});
}

struct Pool {
    Value *bytes; // An argument, or a constant.
    bool isUninitialised;
};

// A function of a pool that is given one of its blocks.
struct Taker {
    Argument *block;
    bool frees;
};

class Marker {
public:
    Marker(Module &module, Sites &sites)
        : module(module), sites(sites), runtime(module), library(Triple(module.getTargetTriple())) {}

    std::vector<uint64_t> run() {
        findListed();
        for (Function &function : module) {
            if (looksLikePool(function)) sites.publishAllocator("?" + sourceName(function.getName()));
        }
        SmallVector<Function *> functions(make_pointer_range(module));
        for (Function *function : functions) {
            if (!function->isDeclaration() && !function->hasFnAttribute(Attribute::Naked)) forwardedCalls(*function);
        }
        // Which calls to mark is settled first, because marking changes what the analysis would see.
        MapVector<Function *, SmallVector<CallBase *>> calls;
        for (Function *function : functions) {
            if (forwarded.contains(function)) calls[function] = allocatingCalls(*function);
        }
        for (auto &[function, list] : calls) mark(*function, list);
        for (const Taker &taker : takers) hookBlock(taker);
        return keys;
    }

private:
    static Argument *argumentAt(Function &function, StringRef position) {
        unsigned number = 0;
        return to_integer(position, number) && number && number <= function.arg_size() ? function.getArg(number - 1) : nullptr;
    }

    // Returns false if the function's type does not fit the setting.
    bool list(Function &function, StringRef first, StringRef second) {
        if (first == "frees" || first == "takes") {
            Argument *block = argumentAt(function, second);
            if (!block || !block->getType()->isPointerTy()) return false;
            takers.push_back({block, first == "frees"});
            return true;
        }
        Value *bytes = argumentAt(function, first);
        if (uint64_t fixed = 0; first.consume_front("=") && to_integer(first, fixed))
            bytes = ConstantInt::get(Type::getInt64Ty(module.getContext()), fixed);
        if (!bytes || !bytes->getType()->isIntegerTy() || !function.getReturnType()->isPointerTy()) return false;
        listed[&function] = {bytes, second == "true"};
        return true;
    }

    // `cordon cc` passes service.toml's `allocators` as the lines that `Allocator::settings` describes.
    void findListed() {
        const char *settings = getenv("CORDON_ALLOCATORS");
        for (StringRef line : split(settings ? settings : "", '\n')) {
            auto [first, rest] = line.split(' ');
            auto [second, name] = rest.split(' ');
            areBlocksReturnable |= first == "frees" || first == "takes";
            for (Function &function : module) {
                if (name.empty() || sourceName(function.getName()) != name) continue;
                if (function.isDeclaration() && first.starts_with("=")) sizeless.insert(&function);
                if (function.isDeclaration() || !list(function, first, second)) continue;
                sites.publishAllocator(name);
                // A compiler's cache does not see the list, so `cordon service build` compares the whole setting.
                sites.publishAllocator(line);
            }
        }
    }

    bool mayAllocate(CallBase &call) {
        if (call.isInlineAsm() || isa<IntrinsicInst>(call) || call.onlyReadsMemory()) return false;
        Function *callee = call.getCalledFunction();
        if (callee && (isLibraryAllocator(callee->getName()) || sizeless.contains(callee))) return true;
        if (callee && !callee->isDeclarationForLinker())
            return listed.contains(callee) || !forwardedCalls(*callee).empty();
        LibFunc known;
        if (callee && library.getLibFunc(callee->getName(), known)) return false;
        return call.getType()->isPointerTy() && any_of(call.args(), isSize);
    }

    SmallVector<CallBase *> allocatingCalls(Function &function) {
        SmallVector<CallBase *> calls;
        for (Instruction &instruction : instructions(function)) {
            auto *call = dyn_cast<CallBase>(&instruction);
            if (call && mayAllocate(*call)) calls.push_back(call);
        }
        return calls;
    }

    // The calls whose blocks the function returns as they are. If it has any, it is a wrapper.
    SmallVector<CallBase *> forwardedCalls(Function &function) {
        if (auto [entry, isNew] = forwarded.try_emplace(&function); !isNew) return entry->second;
        Values returned;
        for (BasicBlock &block : function) {
            auto *exit = dyn_cast<ReturnInst>(block.getTerminator());
            if (exit && function.getReturnType()->isPointerTy())
                collectSources(exit->getReturnValue(), returned, false);
        }
        SmallVector<CallBase *> calls;
        for (Value *source : returned) {
            auto *call = dyn_cast<CallBase>(source);
            if (!call || !mayAllocate(*call) || !isSizedByCaller(*call)) continue;
            if (listed.contains(&function) || !fillsIn(function, *call)) calls.push_back(call);
        }
        return forwarded[&function] = calls;
    }

    GlobalVariable *origin() { return runtime.threadLocal("cordon_origin", Type::getInt32Ty(module.getContext())); }

    // The store is volatile, because the optimiser believes that `malloc` reads no variable.
    void setOrigin(Instruction *before, Value *number) {
        IRBuilder<> builder(runtime.ifPresent(before));
        bookkeeping(builder.CreateStore(number, builder.CreateThreadLocalAddress(origin()), /*isVolatile=*/true));
    }

    Value *originAtEntry(Function &function) {
        Instruction *first = &*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca();
        BasicBlock *entry = first->getParent();
        IRBuilder<> builder(runtime.ifPresent(first));
        Value *number =
            bookkeeping(builder.CreateLoad(builder.getInt32Ty(), builder.CreateThreadLocalAddress(origin())));
        if (builder.GetInsertBlock() == entry) return number;
        PHINode *either = PHINode::Create(number->getType(), 2, "", first->getIterator());
        either->addIncoming(number, builder.GetInsertBlock());
        either->addIncoming(builder.getInt32(0), entry);
        return either;
    }

    void mark(Function &function, ArrayRef<CallBase *> calls) {
        const SmallVector<CallBase *> passedOn = forwarded.lookup(&function);
        const Pool pool = listed.lookup(&function);
        Value *inherited = pool.bytes || !passedOn.empty() ? originAtEntry(function) : nullptr;
        for (CallBase *call : calls) {
            if (isLibraryAllocator(call->getCalledOperand()->getName())) keepOnHeap(*call);
            if (is_contained(passedOn, call)) {
                setOrigin(call, inherited);
            } else if (keys.size() < CORDON_UNIT_ORIGINS_MAX && !call->isMustTailCall()) {
                IRBuilder<> builder(call);
                Value *first = bookkeeping(builder.CreateLoad(builder.getInt32Ty(), Unit::firstOrigin(module)));
                setOrigin(call, builder.CreateAdd(first, builder.getInt32(keys.size() << CORDON_ORIGIN_SHIFT)));
                setOrigin(afterCall(*call), builder.getInt32(0));
                keys.push_back(sites.publish(sites.of(*call).front()));
            }
        }
        if (pool.bytes) hookReturns(function, pool, inherited);
    }

    // Whether the function only returns what another listed allocator has given it for the same size and origin.
    bool returnsStandIn(Function &function, const Pool &pool, Value *returned) {
        auto isSameSize = [&](Value *size) {
            return all_of(sourcesOf(size), [&](Value *each) { return each == pool.bytes || isVariable(each); });
        };
        return all_of(sourcesOf(returned), [&](Value *source) {
            auto *call = dyn_cast<CallBase>(source);
            if (!call) return isVariable(source) || isa<ConstantPointerNull>(source);
            auto *size = dyn_cast_or_null<Argument>(listed.lookup(call->getCalledFunction()).bytes);
            return size && is_contained(forwarded.lookup(&function), call) && isSameSize(call->getArgOperand(size->getArgNo()));
        });
    }

    void hookReturns(Function &function, const Pool &pool, Value *number) {
        for (BasicBlock &block : function) {
            auto *exit = dyn_cast<ReturnInst>(block.getTerminator());
            if (!exit || block.getTerminatingMustTailCall() || returnsStandIn(function, pool, exit->getReturnValue())) continue;
            IRBuilder<> builder(exit);
            const unsigned traits = (pool.isUninitialised ? CORDON_UNINITIALISED : 0) | (areBlocksReturnable ? CORDON_RETURNABLE : 0);
            Value *arguments[] = {exit->getReturnValue(), builder.CreateZExtOrTrunc(pool.bytes, builder.getInt64Ty()),
                                  builder.CreateOr(number, traits)};
            exit->setOperand(0, runtime.call(builder, PoolHook, arguments, builder.getPtrTy()));
        }
    }

    // The pool's own code must see its own block, and not the stand-in that its caller has had.
    void hookBlock(const Taker &taker) {
        IRBuilder<> builder(&*taker.block->getParent()->getEntryBlock().getFirstNonPHIOrDbgOrAlloca());
        CallInst *own = runtime.call(builder, TakeHook, {taker.block, builder.getInt32(taker.frees)}, builder.getPtrTy());
        taker.block->replaceUsesWithIf(own, [&](Use &use) { return use.getUser() != own; });
    }

    Module &module;
    Sites &sites;
    Runtime runtime;
    TargetLibraryInfoImpl library;
    DenseMap<Function *, Pool> listed;
    // Other files' allocators whose blocks have a fixed size, and whose calls therefore do not look like allocations.
    SmallPtrSet<Function *, 4> sizeless;
    SmallVector<Taker> takers;
    bool areBlocksReturnable = false;
    DenseMap<Function *, SmallVector<CallBase *>> forwarded;
    std::vector<uint64_t> keys;
};

} // namespace

std::vector<uint64_t> markOrigins(Module &module, Sites &sites) { return Marker(module, sites).run(); }

void guardPoolHooks(Function &function) {
    const Runtime runtime(*function.getParent());
    for (Instruction *instruction : to_vector(make_pointer_range(instructions(function)))) {
        auto *call = dyn_cast<CallInst>(instruction);
        if (!call || !is_contained({StringRef(PoolHook), StringRef(TakeHook)}, call->getCalledOperand()->getName())) continue;
        BasicBlock *before = call->getParent();
        Instruction *place = runtime.ifPresent(call);
        if (place == call) continue;
        PHINode *block = PHINode::Create(call->getType(), 2, "", call->getIterator());
        call->replaceAllUsesWith(block);
        call->moveBefore(place);
        block->addIncoming(call, call->getParent());
        block->addIncoming(call->getArgOperand(0), before);
    }
}

} // namespace cordon
