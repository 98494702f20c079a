// The values that are live at a point go to the copy as its arguments, or else through a thread-local buffer. The original's variables
// stay where they are. A dormant function therefore pays one comparison for each point, and keeps its registers.
// A function that needs more than that buffer has one in its own frame.
#include "resume.h"

#include "llvm/ADT/SCCIterator.h"
#include "llvm/ADT/SetVector.h"
#include "llvm/Analysis/TargetLibraryInfo.h"
#include "llvm/Analysis/ValueTracking.h"
#include "llvm/IR/CFG.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"
#include "llvm/IR/MDBuilder.h"
#include "llvm/TargetParser/Triple.h"
#include "llvm/Transforms/Utils/BasicBlockUtils.h"
#include "llvm/Transforms/Utils/Cloning.h"
#include "llvm/Transforms/Utils/Local.h"
#include "llvm/Transforms/Utils/SSAUpdater.h"

#include "library.h"
#include "origins.h"
#include "undo.h"
#include "undo_effects.h"

using namespace llvm;

namespace cordon {

// Such an array has no bounds unless it is padded and put on record as it is made. That would add up in a recursion, and
// in a loop that calls `alloca`.
static bool hasLastingSizedArray(const Function &function) {
    bool hasLasting = false, hasRepeated = false, givesBack = false;
    for (auto part = scc_begin(&function); !part.isAtEnd(); ++part) {
        for (const BasicBlock *block : *part) {
            for (const Instruction &instruction : *block) {
                auto *variable = dyn_cast<AllocaInst>(&instruction);
                auto *call = dyn_cast<CallBase>(&instruction);
                if (variable && !variable->isStaticAlloca()) (part.hasCycle() ? hasRepeated : hasLasting) = true;
                if (call && call->getCalledOperand() == &function) return false;
                givesBack |= call && part.hasCycle() && call->getIntrinsicID() == Intrinsic::stackrestore;
            }
        }
    }
    return hasLasting && (!hasRepeated || givesBack);
}

Waits::Waits(Module &module) {
    findLongLived(module);
    TargetLibraryInfoImpl library(Triple(module.getTargetTriple()));
    SmallVector<const Function *> pending;
    for (const Function &function : module) {
        LibFunc known;
        bool isUnknown = !function.hasExactDefinition() && !function.isIntrinsic() && function.getName() != PoolHook &&
                         (function.isDeclaration() || function.isInterposable()) &&
                         !library.getLibFunc(function.getName(), known);
        auto callsPointer = [&](const Instruction &instruction) {
            auto *call = dyn_cast<CallBase>(&instruction);
            return call && !call->getCalledFunction() && mayWait(*call);
        };
        if (isUnknown || any_of(instructions(function), callsPointer)) pending.push_back(&function);
    }
    while (!pending.empty()) {
        const Function *function = pending.pop_back_val();
        if (!waiting.insert(function).second) continue;
        for (const User *user : function->users()) {
            if (auto *call = dyn_cast<CallBase>(user); call && mayWait(*call)) pending.push_back(call->getFunction());
        }
        if (!function->isDeclaration() && hasLastingSizedArray(*function)) longLived.insert(function);
    }
}

void Waits::findLongLived(Module &module) {
    SmallVector<const Function *> pending;
    for (const Function &function : module) {
        if (function.getName() == "main") pending.push_back(&function);
        for (const User *user : function.users()) {
            auto *call = dyn_cast<CallBase>(user);
            if (call && call->getCalledOperand()->getName() == "pthread_create") pending.push_back(&function);
            if (call && takesInput(*call)) pending.push_back(call->getFunction());
        }
    }
    while (!pending.empty()) {
        const Function *function = pending.pop_back_val();
        if (!longLived.insert(function).second || function->isDeclaration()) continue;
        for (const User *user : function->users()) {
            auto *call = dyn_cast<CallBase>(user);
            if (call && call->getCalledOperand() == function) pending.push_back(call->getFunction());
        }
    }
}

bool Waits::mayWait(const CallBase &call) const {
    if (call.isInlineAsm() || call.onlyReadsMemory() || call.doesNotReturn()) return false;
    return !call.getCalledFunction() || waiting.contains(call.getCalledFunction());
}

bool mayBringInput(const CallBase &call) {
    static constexpr StringRef Others[] = {
        "epoll_pwait2", "msgrcv", "mq_receive", "mq_timedreceive", "semop", "__io_uring_get_cqe", "io_uring_wait_cqes",
        "io_uring_wait_cqe_timeout", "io_uring_submit", "io_uring_submit_and_wait", "io_uring_submit_and_wait_timeout",
        "io_uring_peek_batch_cqe"};
    const Function *callee = call.getCalledFunction();
    return takesInput(call) || waits(call) || (callee && is_contained(Others, callee->getName()));
}

namespace {

using Blocks = SmallPtrSet<const BasicBlock *, 16>;

// Whether the instruction may need a check. A call of a compiled function needs none, as the callee tests for itself.
bool touchesMemory(const Instruction &instruction) {
    if (instruction.hasMetadata(LLVMContext::MD_nosanitize) || instruction.isLifetimeStartOrEnd()) return false;
    if (const Value *address = getLoadStorePointerOperand(&instruction)) {
        return !isa<AllocaInst, GlobalVariable>(address->stripInBoundsConstantOffsets());
    }
    auto *call = dyn_cast<CallBase>(&instruction);
    if (!call)
        return instruction.mayWriteToMemory() ||
               (instruction.isIntDivRem() && !isa<Constant>(instruction.getOperand(1)));
    // The callee needs the bounds of any variable that it is given.
    auto isVariable = [](const Value *value) {
        return value->getType()->isPointerTy() && isa<AllocaInst>(getUnderlyingObject(value));
    };
    return isa<MemIntrinsic>(call) || isChecked(*call) || any_of(call->args(), isVariable);
}

// Whether the function keeps the address of one of its arrays in memory, where any callee may find it.
bool storesArray(const Function &function) {
    return any_of(instructions(function), [](const Instruction &instruction) {
        auto *store = dyn_cast<StoreInst>(&instruction);
        auto *variable = store ? dyn_cast<AllocaInst>(getUnderlyingObject(store->getValueOperand())) : nullptr;
        return variable && (variable->isArrayAllocation() || variable->getAllocatedType()->isArrayTy());
    });
}

// Adds every block from which one of `blocks` can be reached through blocks that are `passable`.
void addPredecessors(Blocks &blocks, function_ref<bool(const BasicBlock *)> passable) {
    SmallVector<const BasicBlock *> pending(blocks.begin(), blocks.end());
    while (!pending.empty()) {
        for (const BasicBlock *earlier : predecessors(pending.pop_back_val())) {
            if (passable(earlier) && blocks.insert(earlier).second) pending.push_back(earlier);
        }
    }
}

// These work only in the frame that was called.
bool needsOwnFrame(const Instruction &instruction) {
    // The copy has the usual convention, whose `va_list` is another than that of `ms_abi`.
    if (isa<VAStartInst>(instruction)) return instruction.getFunction()->getCallingConv() == CallingConv::Win64;
    auto *intrinsic = dyn_cast<IntrinsicInst>(&instruction);
    return intrinsic && is_contained({Intrinsic::localescape, Intrinsic::addressofreturnaddress, Intrinsic::eh_dwarf_cfa},
                                     intrinsic->getIntrinsicID());
}

// A landing pad's translation of its type numbers must stay with it.
Instruction *placeAfter(Instruction &point) {
    if (auto *call = dyn_cast<CallBase>(&point)) return afterCall(*call);
    Instruction *next = point.getNextNode();
    while (isa<LandingPadInst>(point) && !next->isTerminator() && !next->mayReadOrWriteMemory()) next = next->getNextNode();
    return next;
}

// The back end folds such an address into the instruction that uses it. Those of the function's variables are left alone.
bool costsNothing(const Value *address) {
    // The program's own thread-local variables may take a call to find.
    if (auto *intrinsic = dyn_cast<IntrinsicInst>(address))
        return intrinsic->getIntrinsicID() == Intrinsic::threadlocal_address && intrinsic->getArgOperand(0)->getName() == "cordon_origin";
    auto *step = dyn_cast<GetElementPtrInst>(address);
    return step && step->hasAllConstantIndices() && !isa<AllocaInst>(getUnderlyingObject(step, 0));
}

// Gives `user` its own calculation of each such address that comes from another block.
void repeatAddresses(Instruction &user) {
    for (Use &operand : user.operands()) {
        if (!costsNothing(operand) || cast<Instruction>(operand)->getParent() == user.getParent()) continue;
        Instruction *own = cast<Instruction>(operand)->clone();
        own->insertBefore(&user);
        operand.set(own);
        repeatAddresses(*own);
    }
}

// An address that is live at a point would need a register of its own all the way there, which the plain build does not give it.
void shortenAddresses(Function &function) {
    SmallVector<WeakTrackingVH> addresses;
    for (Instruction *instruction : to_vector(make_pointer_range(instructions(function)))) {
        if (costsNothing(instruction)) addresses.push_back(instruction);
        if (!isa<PHINode>(instruction)) repeatAddresses(*instruction);
    }
    RecursivelyDeleteTriviallyDeadInstructionsPermissive(addresses);
}

class Builder {
public:
    Builder(Function &function, const Variables &frame)
        : original(function), frame(frame), runtime(*function.getParent()), builder(function.getContext()) {}

    Resumed run(const Points &given) {
        for (Instruction *point : given) {
            Instruction *next = placeAfter(*point);
            points[next->getParent()->splitBasicBlock(next)];
        }
        shortenAddresses(original);
        for (Argument &parameter : original.args()) noteWhereLive(parameter, nullptr);
        for (Instruction &instruction : instructions(original)) {
            if (!frame.contains(&instruction) && !noteIfFixed(&instruction)) noteWhereLive(instruction, instruction.getParent());
        }
        arrangeValues();
        Resumed resumed = copy();
        for (auto [point, test] : zip(given, divert(*resumed.function))) resumed.tests.emplace_back(point, test);
        return resumed;
    }

private:
    // The copy works out for itself where each padded variable and its fields lie. Those addresses would otherwise be
    // passed at every point. Each is listed after the one that it starts from.
    bool noteIfFixed(Value *address) {
        auto *step = dyn_cast<GetElementPtrInst>(address);
        if (!step || !step->hasAllConstantIndices()) return false;
        if (!frame.contains(step->getPointerOperand()) && !noteIfFixed(step->getPointerOperand())) return false;
        fixedAddresses.insert(step);
        return true;
    }

    void noteWhereLive(Value &value, const BasicBlock *home) {
        Blocks liveAtStart;
        for (const Use &use : value.uses()) {
            auto *merge = dyn_cast<PHINode>(use.getUser());
            const BasicBlock *block =
                merge ? merge->getIncomingBlock(use) : cast<Instruction>(use.getUser())->getParent();
            if (block != home) liveAtStart.insert(block);
        }
        addPredecessors(liveAtStart, [&](const BasicBlock *block) { return block != home; });
        for (const BasicBlock *block : liveAtStart) {
            auto *point = points.find(const_cast<BasicBlock *>(block));
            if (point != points.end()) point->second.push_back(&value);
        }
    }

    static bool isWord(const Value &value) {
        const Type *type = value.getType();
        return type->isPointerTy() ? !type->getPointerAddressSpace() : type->isIntegerTy() && type->getIntegerBitWidth() <= 64;
    }

    // Values that are live at many points come first, so that those points can share the code that passes them.
    void arrangeValues() {
        // Each value's count of points, and a number that breaks ties.
        DenseMap<Value *, std::pair<unsigned, int>> ranks;
        for (const auto &values : make_second_range(points)) {
            for (Value *value : values) ranks.try_emplace(value, 0, -int(ranks.size())).first->second.first++;
        }
        for (auto &[block, values] : points) {
            sort(values, [&](Value *one, Value *other) { return ranks[one] > ranks[other]; });
            for (Value *value : std::exchange(values, {})) (words[block].size() < wordCount && isWord(*value) ? words[block] : values).push_back(value);
            bufferBytes = std::max(bufferBytes, bytesFor(values));
        }
    }

    // The buffer holds the variables' addresses, and then the point's own values.
    uint64_t bytesFor(ArrayRef<Value *> values) const {
        uint64_t bytes = frame.size() * sizeof(void *);
        for (Value *value : values) bytes += original.getDataLayout().getTypeAllocSize(value->getType());
        return bytes;
    }

    Value *threadBuffer() {
        return builder.CreateThreadLocalAddress(
            runtime.threadLocal("cordon_resume_values", ArrayType::get(builder.getInt8Ty(), CORDON_RESUME_BYTES)));
    }

    // The thread's buffer then holds only the address of the function's own.
    bool needsOwnBuffer() const { return bufferBytes > CORDON_RESUME_BYTES; }

    Value *place(uint64_t offset) {
        return builder.CreateConstGEP1_64(builder.getInt8Ty(), ownBuffer ? ownBuffer : threadBuffer(), offset);
    }

    Value *load(Type *type, uint64_t offset) {
        return bookkeeping(builder.CreateAlignedLoad(type, place(offset), Align(1)));
    }
    void store(Value *value, uint64_t offset) {
        bookkeeping(builder.CreateAlignedStore(value, place(offset), Align(1)));
    }

    Function *cloneBody() {
        SmallVector<Type *> types = {builder.getInt32Ty()};
        if (startsList) types.push_back(builder.getPtrTy());
        types.append(wordCount, builder.getInt64Ty());
        auto *type = FunctionType::get(original.getReturnType(), types, false);
        Function *function =
            Function::Create(type, GlobalValue::ExternalLinkage, original.getName() + ".resumed", original.getParent());
        SmallVector<Instruction *> parameters;
        for (Argument &parameter : original.args()) {
            clones[&parameter] = parameters.emplace_back(new FreezeInst(PoisonValue::get(parameter.getType())));
        }
        SmallVector<ReturnInst *> returns;
        CloneFunctionInto(function, &original, clones, CloneFunctionChangeType::LocalChangesOnly, returns);
        for (Instruction *parameter : parameters) parameter->insertBefore(&function->front().front());
        function->setCallingConv(CallingConv::C);
        function->setAttributes(AttributeList().addFnAttributes(
            original.getContext(), AttrBuilder(original.getContext(), original.getAttributes().getFnAttrs())));
        function->removeFnAttr(Attribute::AllocSize);
        return function;
    }

    Resumed copy() {
        Resumed resumed;
        Function *function = resumed.function = cloneBody();
        builder.SetInsertPoint(BasicBlock::Create(original.getContext(), "", function, &function->front()));
        if (needsOwnBuffer()) ownBuffer = load(builder.getPtrTy(), 0);
        for (auto [number, entry] : enumerate(frame)) {
            Value *storage = load(builder.getPtrTy(), number * sizeof(void *)), *stale = clones[entry.first];
            stale->replaceAllUsesWith(storage);
            resumed.frame[storage] = entry.second;
        }
        for (Instruction *address : fixedAddresses)
            cast<Instruction>(clones[address])->moveBefore(function->front(), function->front().end());
        adaptToOwnFrame(*function);

        // Everything leaves the buffer before any call of the program's could use it again.
        MapVector<Value *, SmallVector<Instruction *>> definitions;
        BasicBlock *entry = builder.GetInsertBlock();
        SwitchInst *choice = builder.CreateSwitch(function->getArg(0), entry, points.size());
        resumed.start = choice;
        for (auto [number, point] : enumerate(points)) {
            builder.SetInsertPoint(BasicBlock::Create(original.getContext(), "", function));
            if (number) choice->addCase(builder.getInt32(number), builder.GetInsertBlock());
            if (!number) choice->setDefaultDest(builder.GetInsertBlock());
            for (auto [at, value] : enumerate(point.second)) {
                Value *loaded = load(value->getType(), bytesFor(ArrayRef(point.second).take_front(at)));
                definitions[clones[value]].push_back(cast<Instruction>(loaded));
            }
            for (auto [value, word] : zip(words[point.first], drop_begin(function->args(), function->arg_size() - wordCount))) {
                // The checks must not take this for a parameter of the source's function, so it is always an instruction.
                Value *own = value->getType()->isPointerTy() ? builder.CreateIntToPtr(&word, value->getType())
                                                             : builder.CreateFreeze(builder.CreateTrunc(&word, value->getType()));
                definitions[clones[value]].push_back(cast<Instruction>(own));
            }
            builder.CreateBr(cast<BasicBlock>(clones[point.first]));
        }
        for (auto &[value, loads] : definitions) mergeDefinitions(*cast<Instruction>(value), loads);
        removeUnreachableBlocks(*function);
        resumed.start = function->front().getTerminator();
        return resumed;
    }

    void adaptToOwnFrame(Function &function) {
        Value *ownStack = nullptr;
        for (Instruction &instruction : make_early_inc_range(instructions(function))) {
            instruction.dropDbgRecords();
            // The copy starts in the middle of its variables' scopes, so it cannot follow them.
            if (instruction.isLifetimeStartOrEnd()) {
                instruction.eraseFromParent();
                continue;
            }
            if (auto *start = dyn_cast<VAStartInst>(&instruction)) {
                IRBuilder<>(start).CreateIntrinsic(Intrinsic::vacopy, {builder.getPtrTy()}, {start->getArgList(), function.getArg(1)});
                start->eraseFromParent();
                continue;
            }
            auto *call = dyn_cast<CallInst>(&instruction);
            if (call && call->isMustTailCall()) call->setTailCallKind(CallInst::TCK_Tail);
            // The original's caller is one frame further from here.
            if (call && call->getIntrinsicID() == Intrinsic::returnaddress) {
                call->setArgOperand(0, builder.CreateAdd(call->getArgOperand(0), builder.getInt32(1)));
                original.addFnAttr("frame-pointer", "non-leaf");
            }
            if (!call || call->getIntrinsicID() != Intrinsic::stackrestore) continue;
            // A stack pointer that the original saved lies above this frame.
            if (!ownStack) ownStack = builder.CreateStackSave();
            IRBuilder<> here(call);
            Value *saved = call->getArgOperand(0);
            call->setArgOperand(0, here.CreateSelect(here.CreateICmpULT(saved, ownStack), saved, ownStack));
        }
    }

    static void mergeDefinitions(Instruction &value, ArrayRef<Instruction *> loads) {
        SSAUpdater updater;
        updater.Initialize(value.getType(), "");
        updater.AddAvailableValue(value.getParent(), &value);
        for (Instruction *load : loads) updater.AddAvailableValue(load->getParent(), load);
        for (Use *use : to_vector(make_pointer_range(value.uses()))) updater.RewriteUseAfterInsertions(*use);
    }

    Value *startList() {
        constexpr unsigned ListWords = 3;
        IRBuilder<> entry(&original.front().front());
        Value *list = bookkeeping(entry.CreateAlloca(ArrayType::get(builder.getPtrTy(), ListWords)));
        builder.CreateIntrinsic(Intrinsic::vastart, {builder.getPtrTy()}, {list});
        return list;
    }

    // Returns a block that stores `values` and goes on to `exit`. Lists that start alike share the blocks for that part.
    BasicBlock *storing(ArrayRef<Value *> values, BasicBlock *exit) {
        BasicBlock *next = exit;
        for (auto [at, value] : enumerate(values)) {
            BasicBlock *&block = stores[{next, value}];
            if (!block) {
                builder.SetInsertPoint(block = BasicBlock::Create(original.getContext(), "", &original));
                store(value, bytesFor(values.take_front(at)));
                builder.CreateBr(next);
            }
            next = block;
        }
        return next;
    }

    // `passed` has the point's number, and then its words.
    void callCopy(Function &resumed, BasicBlock *exit, MutableArrayRef<SSAUpdater> passed) {
        builder.SetInsertPoint(exit);
        SmallVector<Value *> arguments;
        for (SSAUpdater &each : passed) arguments.push_back(each.GetValueInMiddleOfBlock(exit));
        if (needsOwnBuffer()) bookkeeping(builder.CreateAlignedStore(ownBuffer, threadBuffer(), Align(1)));
        for (auto [number, entry] : enumerate(frame)) store(entry.first, number * sizeof(void *));
        if (startsList) arguments.insert(arguments.begin() + 1, startList());
        Value *result = builder.CreateCall(&resumed, arguments);
        builder.CreateRet(original.getReturnType()->isVoidTy() ? nullptr : result);
    }

    SmallVector<LoadInst *> divert(Function &resumed) {
        SmallVector<LoadInst *> tests;
        LLVMContext &context = original.getContext();
        BasicBlock *exit = BasicBlock::Create(context, "", &original);
        DISubprogram *scope = original.getSubprogram();
        const DebugLoc nowhere = scope ? DILocation::get(context, 0, 0, scope) : nullptr;
        if (needsOwnBuffer()) {
            IRBuilder<> entry(&original.front().front());
            ownBuffer = bookkeeping(entry.CreateAlloca(ArrayType::get(builder.getInt8Ty(), bufferBytes)));
        }
        std::vector<SSAUpdater> passed(1 + wordCount);
        for (auto [at, each] : enumerate(passed)) each.Initialize(at ? builder.getInt64Ty() : builder.getInt32Ty(), "");

        for (auto [number, point] : enumerate(points)) {
            builder.SetCurrentDebugLocation(nowhere);
            BasicBlock *next = storing(point.second, exit), *leave = BasicBlock::Create(context, "", &original);
            builder.SetInsertPoint(leave);
            passed.front().AddAvailableValue(leave, builder.getInt32(number));
            for (auto [at, word] : enumerate(drop_begin(passed))) {
                Type *type = builder.getInt64Ty();
                Value *value = at < words[point.first].size() ? words[point.first][at] : PoisonValue::get(type);
                word.AddAvailableValue(leave, value->getType()->isPointerTy() ? builder.CreatePtrToInt(value, type) : builder.CreateZExt(value, type));
            }
            builder.CreateBr(next);

            Instruction *jump = point.first->getSinglePredecessor()->getTerminator();
            builder.SetInsertPoint(jump);
            tests.push_back(bookkeeping(builder.CreateLoad(builder.getInt8Ty(), runtime.armed())));
            Value *isArmed = builder.CreateIsNotNull(tests.back());
            builder.CreateCondBr(isArmed, leave, point.first, MDBuilder(context).createUnlikelyBranchWeights());
            jump->eraseFromParent();
        }
        builder.SetCurrentDebugLocation(nowhere);
        callCopy(resumed, exit, passed);
        return tests;
    }

    Function &original;
    const Variables &frame;
    Runtime runtime;
    IRBuilder<> builder;
    // `va_start` works only in the original, so the copy is given a list that it copies instead.
    const bool startsList = any_of(instructions(original), IsaPred<VAStartInst>);
    // The point's number and that list take the other registers for arguments.
    const size_t wordCount = startsList ? 4 : 5;
    ValueToValueMapTy clones;
    SetVector<Instruction *> fixedAddresses;
    uint64_t bufferBytes = 0;
    // Its address in the function that is being written, which is first the copy and then the original.
    Value *ownBuffer = nullptr;
    // The block that follows each point, with the values that are live there. The first few numbers and pointers are `words`.
    MapVector<BasicBlock *, SmallVector<Value *>> points;
    DenseMap<BasicBlock *, SmallVector<Value *>> words;
    // The block that stores a value, by the block that it goes on to.
    DenseMap<std::pair<BasicBlock *, Value *>, BasicBlock *> stores;
};

// Only a call that does no more than use its arguments is sure not to allocate, free or hear from another thread.
bool mayBringNamedObject(const Instruction &instruction) {
    if (instruction.hasMetadata(LLVMContext::MD_nosanitize) || isa<IntrinsicInst, CallBrInst>(instruction)) return false;
    if (auto *call = dyn_cast<CallBase>(&instruction)) {
        const Function *callee = call->getCalledFunction();
        const bool isLocal = call->onlyReadsMemory() || call->onlyAccessesArgMemory();
        // A function that its author has declared `pure` may still allocate a cache.
        const bool isKnown = callee && (callee->isDeclaration() ? undo::effectsOf(callee->getName()).has_value() : callee->hasNoSync());
        return !(isLocal && (isKnown || call->isInlineAsm())) && !call->doesNotReturn() && !call->isMustTailCall();
    }
    if (auto *load = dyn_cast<LoadInst>(&instruction))
        return !load->isSimple() && !isa<AllocaInst>(getUnderlyingObject(load->getPointerOperand()));
    return isa<AtomicRMWInst, AtomicCmpXchgInst, FenceInst, LandingPadInst>(instruction);
}

// A checked caller tells the runtime of the array that such an argument belongs to.
bool passesElement(const Instruction &instruction) {
    auto isElement = [](const Value *value) { return isa<GetElementPtrInst>(value) && !cast<GetElementPtrInst>(value)->hasAllConstantIndices(); };
    return isa<CallBase>(instruction) && any_of(cast<CallBase>(instruction).args(), isElement);
}

using Test = function_ref<bool(const Instruction &)>;

Points findPoints(Function &function, Test waitsAt, Test alsoNeedsCheck) {
    const bool lendsToAll = storesArray(function);
    auto needsCheck = [&](const Instruction &instruction) {
        return touchesMemory(instruction) || alsoNeedsCheck(instruction) ||
               (lendsToAll && isa<CallBase>(instruction) && !isa<IntrinsicInst>(instruction));
    };
    Blocks needChecks, needOwnFrame;
    for (BasicBlock &block : function) {
        auto first = find_if(block, [&](Instruction &each) { return needsCheck(each) || waitsAt(each); });
        if (first != block.end() && needsCheck(*first)) needChecks.insert(&block);
        if (any_of(block, needsOwnFrame)) needOwnFrame.insert(&block);
    }
    addPredecessors(needChecks, [&](const BasicBlock *block) { return none_of(*block, waitsAt); });
    addPredecessors(needOwnFrame, [](const BasicBlock *) { return true; });

    Points points;
    for (BasicBlock &block : function) {
        bool isNeeded = any_of(successors(&block), [&](BasicBlock *next) { return needChecks.contains(next); });
        bool isPossible = none_of(successors(&block), [&](BasicBlock *next) { return needOwnFrame.contains(next); });
        for (Instruction &instruction : reverse(block)) {
            // A checkpoint is of use only if all that follows it keeps the undo log.
            auto *call = dyn_cast<CallBase>(&instruction);
            bool isCheckpoint = call && !call->isMustTailCall() && undo::readsInput(*call);
            bool isPoint = (waitsAt(instruction) && std::exchange(isNeeded, false)) || isCheckpoint;
            if (isPoint && isPossible) points.insert(&instruction);
            isNeeded |= needsCheck(instruction);
            isPossible &= !needsOwnFrame(instruction);
        }
    }
    return points;
}

} // namespace

Points findResumePoints(Function &function, const Waits &waits) {
    auto waitsAt = [&](const Instruction &instruction) {
        auto *call = dyn_cast<CallBase>(&instruction);
        return call && !call->isMustTailCall() && waits.mayWait(*call);
    };
    return findPoints(function, waitsAt, [](const Instruction &) { return false; });
}

Points findQuietPoints(Function &function) { return findPoints(function, mayBringNamedObject, passesElement); }

bool canAlwaysResume(const Function &function) { return none_of(instructions(function), needsOwnFrame); }

Resumed makeResumable(Function &function, const Points &points, const Variables &frame) { return Builder(function, frame).run(points); }

void keepOnly(const Points &kept, Function &function, const Resumed &resumed) {
    for (auto [point, test] : resumed.tests) {
        if (kept.contains(point)) continue;
        auto *choice = cast<BranchInst>(test->getParent()->getTerminator());
        auto *condition = cast<Instruction>(choice->getCondition());
        ReplaceInstWithInst(choice, BranchInst::Create(choice->getSuccessor(1)));
        RecursivelyDeleteTriviallyDeadInstructions(condition);
    }
    EliminateUnreachableBlocks(function);
}

} // namespace cordon
