// An access is safe if it touches only bytes of a live object. Where the source says which variable is meant, the
// check compares offsets. Otherwise it reads the access's shadow, and calls the runtime if that is not zero.
#include "checks.h"

#include "llvm/ADT/PostOrderIterator.h"
#include "llvm/ADT/SetVector.h"
#include "llvm/ADT/StringExtras.h"
#include "llvm/Analysis/ValueTracking.h"
#include "llvm/IR/CFG.h"
#include "llvm/IR/InlineAsm.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"
#include "llvm/IR/PatternMatch.h"
#include "llvm/Support/KnownBits.h"
#include "llvm/Transforms/Utils/BasicBlockUtils.h"

#include "gaps.h"
#include "endings.h"
#include "fields.h"
#include "harness.h"
#include "library.h"
#include "releases.h"
#include "sharing.h"
#include "steering.h"
#include "steps.h"
#include "tail_calls.h"

using namespace llvm;

namespace cordon {
namespace {

// One load of the shadow covers an access of up to this size, however it is aligned.
constexpr uint64_t InlineBytesMax = 48;
// A named site slows the others in its group. Each group takes a word of the processor's cache.
constexpr size_t GroupTests = 4;

// A run of granules, counted from the one that an anchor points into.
struct Granules {
    int64_t first, end;

    uint64_t count() const { return end - first; }
    Granules with(Granules other) const { return {std::min(first, other.first), std::max(end, other.end)}; }
};

// All that an access may touch, wherever in its granule the anchor is.
Granules granulesOf(int64_t offset, uint64_t bytes, Align alignment) {
    int64_t first = divideFloorSigned(offset, int64_t(CORDON_GRANULE));
    uint64_t lead = CORDON_GRANULE - std::min<uint64_t>(alignment.value(), CORDON_GRANULE);
    // The offset's remainder may carry into the next granule.
    return {first, first + int64_t(divideCeil(lead + bytes, CORDON_GRANULE)) + (offset % CORDON_GRANULE != 0)};
}

Value *withoutOffsets(Value *address) {
    while (auto *step = dyn_cast<GEPOperator>(address)) {
        // A variable whose size is not constant starts after its storage's padding.
        auto *storage = dyn_cast<AllocaInst>(step->getPointerOperand());
        if (storage && !storage->isStaticAlloca()) break;
        address = step->getPointerOperand();
    }
    return address;
}

// Returns the one value that `strip` leads to from `address` on every path, or null.
Value *soleSource(Value *address, function_ref<Value *(Value *)> strip) {
    constexpr unsigned VisitsMax = 64;
    SmallPtrSet<Value *, 8> seen;
    SmallVector<Value *> pending{address};
    Value *base = nullptr;
    while (!pending.empty()) {
        Value *value = strip(pending.pop_back_val());
        if (!seen.insert(value).second) continue;
        if (seen.size() > VisitsMax) return nullptr;
        if (auto *merge = dyn_cast<PHINode>(value)) {
            append_range(pending, merge->incoming_values());
        } else if (auto *choice = dyn_cast<SelectInst>(value)) {
            pending.append({choice->getTrueValue(), choice->getFalseValue()});
        } else if (std::exchange(base, value)) {
            return nullptr;
        }
    }
    return base;
}

// The one pointer that `address` is calculated from.
Value *soleBase(Value *address) { return soleSource(address, withoutOffsets); }

struct Distance {
    Value *from, *to;
};

// Finds a term `to - from` in an index. The two may lie in different objects.
std::optional<Distance> distanceIn(Value *index, unsigned depth = 4) {
    using namespace PatternMatch;
    Value *left = nullptr, *right = nullptr;
    if (match(index, m_Sub(m_PtrToInt(m_Value(left)), m_PtrToInt(m_Value(right))))) {
        bool isWithinOne = soleBase(left) && soleBase(left) == soleBase(right);
        bool arePlain = !left->getType()->getPointerAddressSpace() && !right->getType()->getPointerAddressSpace();
        return arePlain && !isWithinOne ? std::optional(Distance{right, left}) : std::nullopt;
    }
    if (!depth) return std::nullopt;
    // A distance in bytes is divided exactly, to give one in elements.
    if (match(index, m_Exact(m_BinOp(m_Value(left), m_ConstantInt())))) return distanceIn(left, depth - 1);
    if (!match(index, m_Add(m_Value(left), m_Value(right)))) return std::nullopt;
    auto found = distanceIn(left, depth - 1);
    return found ? found : distanceIn(right, depth - 1);
}

std::optional<Distance> distanceOf(Value *address) {
    auto *step = dyn_cast_or_null<GEPOperator>(address);
    if (!step) return std::nullopt;
    for (Value *index : step->indices()) {
        if (auto found = distanceIn(index)) return found;
    }
    return std::nullopt;
}

// A loop may have moved the pointer on since the distance was added.
std::optional<Distance> distanceAddedTo(Value *address) {
    return distanceOf(soleSource(address, [](Value *value) {
        while (isa<GEPOperator>(value) && !distanceOf(value)) value = cast<GEPOperator>(value)->getPointerOperand();
        return value;
    }));
}

// Unoptimised code keeps a parameter in a variable, which stands for it unless it is ever changed.
const Argument *parameterBehind(const Value *base) {
    auto *load = dyn_cast_or_null<LoadInst>(base);
    if (!load || !isa<AllocaInst>(load->getPointerOperand())) return dyn_cast_or_null<Argument>(base);
    SmallVector<const User *> others(load->getPointerOperand()->users());
    erase_if(others, IsaPred<LoadInst>);
    auto *store = others.size() == 1 ? dyn_cast<StoreInst>(others.front()) : nullptr;
    return store ? dyn_cast<Argument>(store->getValueOperand()) : nullptr;
}

unsigned parametersOf(Instruction &access) {
    unsigned flags = 0;
    const Value *own = getLoadStorePointerOperand(&access);
    for (Value *address : access.operands()) {
        if (!address->getType()->isPointerTy() || (own && address != own)) continue;
        const Argument *parameter = parameterBehind(soleBase(address));
        if (parameter && parameter->getArgNo() < CORDON_PARAMETERS_MAX) flags |= CORDON_SITE_PARAMETER << parameter->getArgNo();
    }
    return flags;
}

bool isIndexed(const Value *address) {
    auto *step = dyn_cast<GetElementPtrInst>(address);
    return step && (!step->hasAllConstantIndices() || isIndexed(step->getPointerOperand()));
}

// All the offsets from `storage` that `address` can have, going by the types and masks of its indices.
ConstantRange offsetsFrom(const Value *storage, const Value *address, const DataLayout &layout) {
    ConstantRange offsets(APInt(64, 0));
    while (address != storage) {
        auto *step = dyn_cast<GEPOperator>(address);
        MapVector<Value *, APInt> indices;
        APInt fixed(64, 0);
        if (!step || !step->collectOffset(layout, 64, indices, fixed)) return ConstantRange::getFull(64);
        offsets = offsets.add(fixed);
        for (auto &[index, scale] : indices) {
            KnownBits bits = computeKnownBits(index, layout, 0, nullptr, nullptr, nullptr, /*UseInstrInfo=*/false);
            offsets = offsets.add(ConstantRange::fromKnownBits(bits, true).sextOrTrunc(64).multiply(scale));
        }
        address = step->getPointerOperand();
    }
    return offsets;
}

bool isRealCall(const Instruction &instruction) {
    return isa<CallBase>(instruction) && !isa<IntrinsicInst>(instruction);
}

// Whether an object may be freed, or the program armed anew, during this instruction.
bool changesWhatIsValid(const Instruction &instruction) {
    return isRealCall(instruction) && instruction.mayWriteToMemory();
}

// The back end would merge blocks that end alike, and a crash there would then be blamed on another's label.
void keepApart(BasicBlock &block) {
    if (!block.getSingleSuccessor()) return;
    IRBuilder<> builder(block.getTerminator());
    auto *nothing = InlineAsm::get(FunctionType::get(builder.getVoidTy(), false), "", "", true);
    bookkeeping(builder.CreateCall(nothing))->setDoesNotThrow();
}

// Emits a `struct cordon_access` for each key. Its place is `function`'s start if that is given, and otherwise a label
// across which the back end moves no access.
void emitLabel(Instruction *before, ArrayRef<uint64_t> keys, Function *function = nullptr) {
    const std::string label = ".Lcordon${:uid}", place = function ? "${0:p}" : label;
    std::string text = label + ":\n.pushsection " + AccessesSection + ",\"ao?\",@progbits," + label + "\n";
    for (uint64_t key : keys) text += ".long " + place + " - .\n.quad 0x" + utohexstr(key) + "\n";
    IRBuilder<> builder(before);
    const SmallVector<Value *, 1> operands(function ? 1 : 0, function);
    auto *type = FunctionType::get(builder.getVoidTy(), SmallVector<Type *, 1>(operands.size(), builder.getPtrTy()), false);
    auto *code = InlineAsm::get(type, text + ".popsection", function ? "^Ws" : "", true);
    bookkeeping(builder.CreateCall(code, operands))->setDoesNotThrow();
}

} // namespace

void labelStart(Function &function) {
    emitLabel(&*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca(), CORDON_ACCESS_IS_NO_CALL | CORDON_ACCESS_ENDS, &function);
}

SmallVector<Checker::Access, 2> Checker::accessesOf(Instruction &instruction) const {
    SmallVector<Access, 2> found;
    if (instruction.hasMetadata(LLVMContext::MD_nosanitize) || namesOccupant(instruction)) return found;
    auto add = [&](Value *address, uint64_t bytes, MaybeAlign alignment, bool writes) {
        if (bytes && !address->getType()->getPointerAddressSpace() && !sites.of(instruction).front().isExempt) {
            found.push_back({&instruction, address, bytes, alignment.valueOrOne(), writes, useOf(instruction)});
        }
    };
    auto sizeOf = [&](Value *value) { return function.getDataLayout().getTypeStoreSize(value->getType()); };
    if (auto *load = dyn_cast<LoadInst>(&instruction)) {
        add(load->getPointerOperand(), sizeOf(load), load->getAlign(), false);
    } else if (auto *store = dyn_cast<StoreInst>(&instruction)) {
        add(store->getPointerOperand(), sizeOf(store->getValueOperand()), store->getAlign(), true);
    } else if (isa<AtomicRMWInst, AtomicCmpXchgInst>(instruction)) {
        add(instruction.getOperand(0), sizeOf(instruction.getOperand(1)), Align(1), true);
    } else if (auto *range = dyn_cast<MemIntrinsic>(&instruction); range && isa<ConstantInt>(range->getLength())) {
        uint64_t bytes = cast<ConstantInt>(range->getLength())->getZExtValue();
        if (auto *copy = dyn_cast<MemTransferInst>(range))
            add(copy->getRawSource(), bytes, copy->getSourceAlign(), false);
        add(range->getRawDest(), bytes, range->getDestAlign(), true);
    } else if (auto *call = dyn_cast<CallBase>(&instruction)) {
        for (unsigned at = 0; at < call->arg_size(); at++) {
            if (!call->isByValArgument(at)) continue;
            add(call->getArgOperand(at), function.getDataLayout().getTypeStoreSize(call->getParamByValType(at)),
                Align(1), false);
        }
    }
    return found;
}

// Lists the accesses that need checks, before any code changes. An access needs none if, on every path to it and
// with no call since, the same bytes have been checked. A read does not vouch for a write, which matters more.
void Checker::plan(std::vector<Access> &accesses, std::vector<Instruction *> &others) const {
    constexpr size_t RememberedMax = 32;
    DenseMap<BasicBlock *, SmallVector<size_t>> checkedAfter;
    unsigned stretch = 0;
    for (BasicBlock *block : ReversePostOrderTraversal<Function *>(&function)) {
        SmallVector<size_t> checked;
        if (!pred_empty(block)) checked = checkedAfter.lookup(*pred_begin(block));
        for (BasicBlock *other : predecessors(block)) {
            const SmallVector<size_t> theirs = checkedAfter.lookup(other);
            erase_if(checked, [&](size_t earlier) { return !is_contained(theirs, earlier); });
        }
        stretch++;
        for (Instruction &instruction : *block) {
            for (Access &access : accessesOf(instruction)) {
                APInt offset(64, 0);
                access.anchor =
                    access.address->stripAndAccumulateConstantOffsets(function.getDataLayout(), offset, true);
                access.offset = offset.getSExtValue();
                if (offset.abs().uge(CORDON_SHARED_OFFSET_MAX) ||
                    access.anchor->getType() != access.address->getType()) {
                    access.anchor = access.address;
                    access.offset = 0;
                }
                auto vouches = [&](size_t number) {
                    const Access &earlier = accesses[number];
                    return earlier.anchor == access.anchor && earlier.writes >= access.writes &&
                           earlier.offset <= access.offset && access.bytes <= earlier.bytes &&
                           uint64_t(access.offset - earlier.offset) <= earlier.bytes - access.bytes;
                };
                if (const auto *voucher = find_if(checked, vouches); voucher != checked.end()) {
                    accesses[*voucher].use &= access.use;
                    continue;
                }
                const size_t *earlier = find_if(checked, [&](size_t at) { return accesses[at].anchor == access.anchor; });
                access.leader = earlier == checked.end() ? accesses.size() : accesses[*earlier].leader;
                if (checked.size() == RememberedMax) checked.erase(checked.begin());
                checked.push_back(accesses.size());
                access.stretch = stretch;
                accesses.push_back(access);
            }
            if (isa<CallBase>(instruction) || instruction.isIntDivRem()) others.push_back(&instruction);
            if (isRealCall(instruction)) stretch++;
            if (changesWhatIsValid(instruction)) checked.clear();
        }
        checkedAfter[block] = std::move(checked);
    }
}

void Checker::noteExemptReads() {
    for (BasicBlock &block : function) {
        for (Instruction &instruction : block) {
            auto *load = dyn_cast<LoadInst>(&instruction);
            if (!load || load->hasMetadata(LLVMContext::MD_nosanitize) || load->getPointerAddressSpace()) continue;
            if (isa<AllocaInst>(load->getPointerOperand()) || !sites.of(*load).front().isExempt) continue;
            IRBuilder<> builder(load);
            Value *bytes = builder.getInt64(function.getDataLayout().getTypeStoreSize(load->getType()));
            runtime.call(builder, "cordon_check_exempt", {load->getPointerOperand(), bytes});
        }
    }
}

// Such an access has no check, but a crash there is its own.
void Checker::labelExemptAccesses(ArrayRef<Instruction *> all) {
    for (Instruction *access : all) {
        const Value *address = getLoadStorePointerOperand(access);
        if (!address || isa<AllocaInst>(address) || access->hasMetadata(LLVMContext::MD_nosanitize)) continue;
        if (!sites.of(*access).front().isExempt) continue;
        siteOf(*access, 0, CORDON_SITE_STATIC);
        labelForCrashes(*access);
    }
}

void Checker::run() {
    std::vector<Access> accesses;
    std::vector<Instruction *> others;
    const auto unchecked = to_vector(make_pointer_range(instructions(function)));
    plan(accesses, others);
    if (!isHarness()) releasing = firstUsesOfReleased(function, [](Value *address) { return parameterBehind(soleBase(address)); });
    unit.addSite(Sites::keyOfCallee(function), 0, CORDON_SITE_STATIC | CORDON_SITE_FUNCTION);
    labelExemptAccesses(unchecked);
    if (isHarness()) noteExemptReads();
    MapVector<size_t, MapVector<unsigned, SmallVector<const Access *>>> families;
    for (auto [number, access] : enumerate(accesses)) {
        Value *bytes = ConstantInt::get(Type::getInt64Ty(function.getContext()), access.bytes);
        if (access.bytes > InlineBytesMax) {
            checkRange(*access.instruction, access.address, bytes, access.writes);
        } else if (!checkAgainstVariable(*access.instruction, access.address, bytes, flagsOf(access))) {
            families[families.contains(access.leader) ? access.leader : number][access.stretch].push_back(&access);
        }
    }
    size_t grouped = 1;
    for (const auto &stretches : make_second_range(families)) {
        grouped += stretches.size();
        if (grouped > GroupTests) {
            unit.startGroup();
            grouped = stretches.size();
        }
        const Access &leader = *stretches.front().second.front();
        Value *shadow = shadowOf(*leader.instruction, leader.anchor);
        for (const auto &neighbours : make_second_range(stretches)) checkShadow(neighbours, shadow);
    }
    for (Instruction *instruction : others) {
        if (auto *call = dyn_cast<CallBase>(instruction)) {
            if (call->isIndirectCall()) checkCallee(*call);
            checkLibraryCall(*call, *this);
            checkField(*call, *this);
            checkEnding(*call, *this);
            if (waits(*call)) announceWait(*call);
            noteElements(*call);
        } else {
            checkDivision(*instruction);
        }
    }
    if (isHarness()) checkSteps(unchecked, *this);
    SmallSetVector<BasicBlock *, 16> blocks;
    for (const Access &access : accesses) blocks.insert(access.instruction->getParent());
    for (BasicBlock *block : blocks) keepApart(*block);
    if (!function.doesNotRecurse() && any_of(others, [](Instruction *each) { return isRealCall(*each); }))
        checkDepth();
    labelStart(function);
}

Constant *Checker::siteOf(Instruction &instruction, uint64_t bytes, unsigned flags) {
    const SmallVector<Site, 1> merged = sites.of(instruction);
    if (isa<CallBase>(instruction)) flags |= useOf(instruction);
    flags |= parametersOf(instruction);
    Constant *first = nullptr;
    for (const Site &site : merged) {
        unsigned more = &site == &merged.back() ? 0 : CORDON_SITE_MERGED;
        uint64_t elementBytes = std::max(site.elementBytes, elementBytesOf(instruction));
        Constant *record = unit.addSite(sites.publish(site), bytes, flags | more, elementBytes);
        if (!first) first = record;
    }
    return first;
}

unsigned Checker::flagsOf(const Access &access) const {
    if (access.writes) return CORDON_SITE_WRITES;
    const bool isPlain = sites.of(*access.instruction).front().loadBytes == access.bytes;
    return (isPlain ? CORDON_SITE_FIRST_BYTE : 0) | access.use;
}

Value *Checker::baseOf(Value *address) {
    address = withoutOffsets(address);
    if (Value *known = bases.lookup(address)) return known;
    if (const Variable *variable = variableAt(address); variable && variable->offset) {
        auto *storage = cast<Instruction>(address);
        IRBuilder<> builder(isa<AllocaInst>(storage) ? &*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca()
                                                     : storage->getNextNode());
        return bases[address] = builder.CreateConstGEP1_64(builder.getInt8Ty(), storage, variable->offset);
    }
    if (!isa<PHINode, SelectInst>(address)) return address;
    if (Value *sole = soleBase(address)) {
        Value *base = baseOf(sole);
        return bases[address] = base;
    }
    if (auto *choice = dyn_cast<SelectInst>(address)) {
        auto *base = cast<SelectInst>(choice->clone());
        base->insertBefore(choice);
        bases[address] = base;
        base->setTrueValue(baseOf(choice->getTrueValue()));
        base->setFalseValue(baseOf(choice->getFalseValue()));
        return base;
    }
    auto *merge = cast<PHINode>(address), *base = cast<PHINode>(merge->clone());
    base->insertBefore(merge);
    bases[address] = base;
    for (Use &incoming : base->incoming_values()) incoming.set(baseOf(incoming));
    if (!base->isIdenticalTo(merge)) return base;
    base->replaceAllUsesWith(merge);
    base->eraseFromParent();
    return merge;
}

Value *Checker::trueBaseOf(IRBuilder<> &builder, Constant *site, Value *address) {
    const std::optional<Distance> distance = distanceAddedTo(address);
    if (!distance) return baseOf(address);
    return runtime.callSparingly(builder, "cordon_check_base",
                                 {site, address, baseOf(address), distance->from, baseOf(distance->to)}, builder.getPtrTy());
}

const Variable *Checker::variableAt(Value *storage) const {
    for (const Variables *variables : {&frame, &globals}) {
        if (const auto *entry = variables->find(storage); entry != variables->end()) return &entry->second;
    }
    return nullptr;
}

// Returns false if the source does not say what `address` is meant for.
bool Checker::checkAgainstVariable(Instruction &access, Value *address, Value *bytes, unsigned flags) {
    Value *storage = soleBase(address);
    const std::optional<Distance> distance = distanceAddedTo(address);
    if (!storage || (distance && soleBase(distance->from) == storage)) return false;
    const Variable *variable = variableAt(storage);
    if (variable && variable->outsideScope.contains(&access)) return false;
    const ConstantRange offsets = offsetsFrom(storage, address, function.getDataLayout());
    auto *fixedBytes = dyn_cast<ConstantInt>(bytes);
    if (!variable) {
        auto *intrinsic = dyn_cast<IntrinsicInst>(storage);
        auto *parameter = dyn_cast<Argument>(storage);
        bool isNamed = isa<GlobalValue>(storage) || (parameter && parameter->hasByValAttr()) ||
                       (intrinsic && intrinsic->getIntrinsicID() == Intrinsic::threadlocal_address);
        return isNamed && fixedBytes && offsets.isSingleElement();
    }
    auto *global = dyn_cast<GlobalVariable>(storage);
    if (isHarness() && global && !global->isConstant() && variable->escapes) checkPoison(access, address, bytes, flags);
    if (fixedBytes && fixedBytes->getZExtValue() <= variable->bytes) {
        uint64_t last = variable->offset + variable->bytes - fixedBytes->getZExtValue();
        if (ConstantRange(APInt(64, variable->offset), APInt(64, last + 1)).contains(offsets)) return true;
    }
    IRBuilder<> builder(&access);
    Value *start = builder.CreateConstGEP1_64(builder.getInt8Ty(), storage, variable->offset);
    Value *size = builder.getInt64(variable->bytes);
    Value *offset = builder.CreatePtrDiff(builder.getInt8Ty(), address, start);
    Value *outside = builder.CreateOr(builder.CreateICmpUGT(offset, builder.CreateSub(size, bytes)),
                                      builder.CreateICmpUGT(bytes, size));
    builder.SetInsertPoint(rarely(outside, &access));
    // The variable's own record lets a signature that names only the variable arm the program.
    Constant *record = unit.addSite(sites.publish(variable->site), 0,
                                    CORDON_SITE_STATIC | (variable->escapes ? CORDON_SITE_ESCAPES : 0));
    runtime.call(builder, "cordon_check_variable",
                 {siteOf(access, 0, flags | CORDON_SITE_STATIC), address, bytes, record, start, size});
    return true;
}

// A harness may put part of a global out of bounds, which no comparison of offsets would show.
void Checker::checkPoison(Instruction &access, Value *address, Value *bytes, unsigned flags) {
    IRBuilder<> builder(&access);
    Value *hasPoison = function.getParent()->getOrInsertGlobal("cordon_has_poison", builder.getInt8Ty());
    hasPoison = bookkeeping(builder.CreateLoad(builder.getInt8Ty(), hasPoison));
    builder.SetInsertPoint(rarely(builder.CreateIsNotNull(hasPoison), &access));
    runtime.call(builder, "cordon_check_in_global", {siteOf(access, 0, flags | CORDON_SITE_STATIC), address, bytes});
}

void Checker::checkRange(Instruction &access, Value *address, Value *bytes, bool writes) {
    if (checkAgainstVariable(access, address, bytes, writes ? CORDON_SITE_WRITES : 0)) return;
    if (isHarness()) labelForCrashes(access);
    IRBuilder<> builder(&access);
    Constant *site = siteOf(access);
    Value *base = trueBaseOf(builder, site, address);
    runtime.call(builder, writes ? "cordon_check_write" : "cordon_check_read", {site, address, bytes, base});
    labelForCrashes(access);
}

// Accesses with the same leader share this.
Value *Checker::shadowOf(Instruction &before, Value *anchor) {
    IRBuilder<> builder(&before);
    Value *mask = bookkeeping(builder.CreateLoad(builder.getInt64Ty(), unit.addressMask()));
    Value *masked = builder.CreateAnd(builder.CreatePtrToInt(anchor, builder.getInt64Ty()), mask);
    return builder.CreateIntToPtr(builder.CreateLShr(masked, Log2_64(CORDON_GRANULE)), builder.getPtrTy());
}

// `neighbours` have the same anchor and stretch. All are tested before the first, and close ones share a test.
void Checker::checkShadow(ArrayRef<const Access *> neighbours, Value *shadow) {
    struct Test {
        Granules granules;
        SmallVector<const Access *> accesses;
    };
    SmallVector<Test> tests;
    for (const Access *access : neighbours) {
        const Granules own = granulesOf(access->offset, access->bytes, access->alignment);
        auto *test = find_if(tests, [&](const Test &each) { return each.granules.with(own).count() <= 8; });
        if (test == tests.end()) test = &tests.emplace_back(Test{own, {}});
        test->granules = test->granules.with(own);
        test->accesses.push_back(access);
    }

    // In a harness, a pointer into the shadow crashes its check. See `forbid_shadow` in the runtime.
    if (isHarness()) labelForCrashes(*neighbours.front()->instruction);
    IRBuilder<> builder(neighbours.front()->instruction);
    for (const auto &[granules, accesses] : tests) {
        builder.SetInsertPoint(neighbours.front()->instruction);
        Value *first = builder.CreateConstGEP1_64(builder.getInt8Ty(), shadow, CORDON_SHADOW_OFFSET + granules.first);
        Type *type = builder.getIntNTy(8 * PowerOf2Ceil(granules.count()));
        Value *marks = bookkeeping(builder.CreateAlignedLoad(type, first, Align(1)));
        if (uint64_t spare = type->getIntegerBitWidth() - 8 * granules.count()) marks = builder.CreateShl(marks, spare);
        builder.SetInsertPoint(rarely(builder.CreateIsNotNull(marks), neighbours.front()->instruction));
        for (ArrayRef<const Access *> rest = accesses; !rest.empty();) rest = rest.drop_front(lookCloser(builder, rest));
    }
    labelForCrashes(*neighbours.front()->instruction);
}

// Hands the first few of a test's accesses to the runtime in one call, and returns how many.
size_t Checker::lookCloser(IRBuilder<> &builder, ArrayRef<const Access *> accesses) {
    Value *anchor = accesses.front()->anchor;
    // Their records must follow each other, and a merged access has several. `trueBaseOf` goes by one site.
    size_t count = 1;
    const bool releases = releasing.contains(accesses.front()->instruction);
    while (!releases && count < std::min<size_t>(accesses.size(), CORDON_NEIGHBOURS_MAX) && !distanceAddedTo(anchor) &&
           sites.of(*accesses[count - 1]->instruction).size() == 1) {
        count++;
    }
    accesses = accesses.take_front(count);
    int64_t first = INT64_MAX, end = INT64_MIN;
    Constant *site = nullptr;
    for (const Access *access : accesses) {
        first = std::min(first, access->offset);
        end = std::max(end, access->offset + int64_t(access->bytes));
        Constant *record = siteOf(*access->instruction, access->bytes, flagsOf(*access));
        if (!site) site = record;
    }
    uint64_t offsets = 0;
    for (const Access *access : reverse(accesses)) offsets = offsets << 8 | (access->offset - first);
    // Calculating the address again here lets the access itself keep its addressing mode.
    Value *address = builder.CreateConstGEP1_64(builder.getInt8Ty(), anchor, first);
    SmallVector<Value *> arguments{site, address, trueBaseOf(builder, site, anchor), builder.getInt32(end - first)};
    if (count > 1) arguments.append({builder.getInt32(count), builder.getInt64(offsets)});
    if (releases) returnIf(builder, runtime.callSparingly(builder, "cordon_check_releasing", arguments, builder.getInt1Ty()));
    else runtime.callSparingly(builder, count > 1 ? "cordon_check_neighbours" : "cordon_check_access", arguments);
    return count;
}

void Checker::returnIf(IRBuilder<> &builder, Value *condition) {
    Instruction *next = &*builder.GetInsertPoint(), *end = SplitBlockAndInsertIfThen(condition, next, /*Unreachable=*/true);
    builder.SetInsertPoint(end);
    runtime.callSparingly(builder, "cordon_stack_leave", {builder.CreateIntrinsic(Intrinsic::addressofreturnaddress, {builder.getPtrTy()}, {})});
    builder.CreateRetVoid();
    end->eraseFromParent();
    builder.SetInsertPoint(next);
}

// In `helper(&array[n])`, the helper sees no base but the sum. So the runtime is told of the array for the time of the
// call, if that starts after a mark, as a named object does.
void Checker::noteElements(CallBase &call) {
    const Function *callee = call.getCalledFunction();
    if (!callee || callee->isIntrinsic() || callee->getName().starts_with("cordon_") || isChecked(call)) return;
    if (call.isMustTailCall() && !isOptionalJump(call)) return;
    for (unsigned at = 0; at < std::min<size_t>(callee->arg_size(), CORDON_PARAMETERS_MAX); at++) {
        Value *element = call.getArgOperand(at);
        IRBuilder<> builder(&call);
        if (element->getType() != builder.getPtrTy() || !isIndexed(element) || distanceAddedTo(element)) continue;
        Value *array = baseOf(element), *isMarked = builder.getTrue();
        // A harness cannot read a wild pointer's shadow.
        if (!isHarness()) {
            Value *mark = builder.CreateConstGEP1_64(builder.getInt8Ty(), shadowOf(call, array), CORDON_SHADOW_OFFSET - 1);
            isMarked = builder.CreateIsNotNull(bookkeeping(builder.CreateLoad(builder.getInt8Ty(), mark)));
        }
        if (call.isMustTailCall()) {
            noteElements(callInsteadIf(isMarked, call));
            continue;
        }
        builder.SetInsertPoint(rarely(isMarked, &call));
        runtime.callSparingly(builder, "cordon_check_element",
                              {array, element, builder.getInt64(Sites::keyOfCallee(*callee)), builder.getInt32(at)});
        builder.SetInsertPoint(rarely(isMarked, afterCall(call)));
        runtime.callSparingly(builder, "cordon_check_returned", {builder.getInt64(Sites::keyOfCallee(*callee))});
    }
}

void Checker::labelForCrashes(Instruction &access) {
    auto label = [&](Instruction *before, uint64_t flags) {
        SmallVector<uint64_t, 1> keys;
        for (const Site &site : sites.of(access)) keys.push_back(sites.publish(site) | flags);
        emitLabel(before, keys);
    };
    auto *call = dyn_cast<CallBase>(&access);
    label(&access, call ? 0 : CORDON_ACCESS_IS_NO_CALL);
    if (call && !call->isMustTailCall() && labelledCalls.insert(call).second)
        label(afterCall(*call), CORDON_ACCESS_IS_NO_CALL | CORDON_ACCESS_ENDS);
}

Value *Checker::isWatched(IRBuilder<> &builder) {
    Value *mask = bookkeeping(builder.CreateLoad(builder.getInt64Ty(), unit.addressMask()));
    return builder.CreateIsNotNull(builder.CreateAnd(mask, CORDON_FOLLOWS_SCOPES));
}

void Checker::checkCallee(CallBase &call) {
    Constant *site = siteOf(call, 0, CORDON_SITE_STATIC | CORDON_SITE_ESCAPES);
    IRBuilder<> builder(&call);
    builder.SetInsertPoint(rarely(isWatched(builder), &call));
    runtime.callSparingly(builder, "cordon_check_call", {site, call.getCalledOperand()});
    labelForCrashes(call);
}

void Checker::checkDivision(Instruction &division) {
    Value *dividend = division.getOperand(0), *divisor = division.getOperand(1);
    if (isa<Constant>(divisor) || !divisor->getType()->isIntegerTy()) return;
    IRBuilder<> builder(&division);
    Value *traps = builder.CreateIsNull(divisor);
    if (division.getOpcode() == Instruction::SDiv || division.getOpcode() == Instruction::SRem) {
        Value *lowest = builder.getInt(APInt::getSignedMinValue(divisor->getType()->getIntegerBitWidth()));
        Value *isMinusOne = builder.CreateICmpEQ(divisor, Constant::getAllOnesValue(divisor->getType()));
        traps = builder.CreateOr(traps, builder.CreateAnd(isMinusOne, builder.CreateICmpEQ(dividend, lowest)));
    }
    builder.SetInsertPoint(rarely(traps, &division));
    runtime.call(builder, "cordon_check_division", {siteOf(division, 0, CORDON_SITE_STATIC)});
}

void Checker::checkDepth() {
    Instruction *place = &*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca();
    IRBuilder<> builder(place);
    Value *limit = builder.CreateThreadLocalAddress(runtime.threadLocal("cordon_stack_limit", builder.getPtrTy()));
    Value *isDeep =
        builder.CreateICmpULT(builder.CreateStackSave(), bookkeeping(builder.CreateLoad(builder.getPtrTy(), limit)));
    builder.SetInsertPoint(rarely(isDeep, place));
    Constant *site = unit.addSite(sites.publish(Sites::ofFunction(function)), 0, CORDON_SITE_STATIC);
    Value *frame = builder.CreateIntrinsic(Intrinsic::addressofreturnaddress, {builder.getPtrTy()}, {});
    runtime.callSparingly(builder, "cordon_check_depth", {site, frame});
}

} // namespace cordon
