#include "gates.h"

#include "llvm/ADT/SetVector.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"
#include "llvm/IR/PatternMatch.h"
#include "llvm/Support/xxhash.h"
#include "llvm/Transforms/Utils/ModuleUtils.h"

#include "harness.h"

using namespace llvm;

namespace cordon {
namespace {

// Two functions with one name only make more functions count as near.
uint32_t nameOf(const GlobalValue &function) {
    const std::string file = function.hasLocalLinkage() ? function.getParent()->getSourceFileName() : "";
    return uint32_t(xxh3_64bits(file + " " + function.getName().str())) & ~CORDON_LINK_TO_ORIGIN;
}

// The optimiser may have dropped the mark of the pass's own stores, and an extra test does no harm.
bool setsOrigin(const Instruction &instruction) {
    auto *store = dyn_cast<StoreInst>(&instruction);
    return store && store->isVolatile() && store->getValueOperand()->getType()->isIntegerTy(32) &&
           !isa<Constant>(store->getValueOperand());
}

// The function that `cordon_attempt` is given.
Function *workOf(const CallBase &call) {
    const bool isAttempt = call.getCalledOperand()->getName() == "cordon_attempt" && call.arg_size() == 3;
    return isAttempt ? dyn_cast<Function>(call.getArgOperand(0)) : nullptr;
}

// The call through a pointer that `work` makes before it has had any effect.
CallBase *dispatchOf(Function &work) {
    if (!work.hasExactDefinition() || work.arg_size() != 1) return nullptr;
    auto isStep = [](const Instruction &each) {
        return isa<GetElementPtrInst>(each) || (isa<LoadInst>(each) && cast<LoadInst>(each).isSimple());
    };
    auto *call = dyn_cast<CallBase>(&*find_if_not(work.front(), isStep));
    return call && call->isIndirectCall() ? call : nullptr;
}

} // namespace

Gates::Gates(Module &module, Unit &unit) : module(module), unit(unit) {
    const StringRef rule = getenv("CORDON_QUIET") ?: "";
    followsCallers = rule != "sites";
    // Unoptimised code would keep values in its frames across each test, and a deep recursion could exhaust its stack.
    if (rule.empty() || isHarness() || any_of(module, [](const Function &each) { return each.hasOptNone(); })) return;
    Constant *zero = ConstantInt::get(Type::getInt8Ty(module.getContext()), 0);
    placeholder = new GlobalVariable(module, zero->getType(), false, GlobalValue::PrivateLinkage, zero, "cordon.gates");
}

Constant *Gates::gate() const {
    IRBuilder<> builder(module.getContext());
    return ConstantExpr::getGetElementPtr(builder.getInt8Ty(), placeholder, builder.getInt64(functions.size() - 1));
}

void Gates::finishFunction() {
    if (functions.empty()) return;
    functions.back().sites_end = unit.siteCount();
    functions.back().links_end = links.size();
}

// A call's origin is the unit's first plus a constant, but the optimiser may have merged several such sums.
void Gates::linkOrigins(LoadInst &first) {
    using namespace PatternMatch;
    for (User *user : first.users()) {
        Value *added = nullptr;
        if (!match(user, m_c_Add(m_Specific(&first), m_Value(added)))) {
            const bool isOnlyStored = isa<StoreInst>(user) || all_of(user->users(), IsaPred<StoreInst>);
            links.push_back(isOnlyStored && isa<StoreInst, PHINode, SelectInst>(user) ? CORDON_LINK_TO_ORIGIN : CORDON_LINK_TO_ANY_ORIGIN);
        } else if (auto *number = dyn_cast<ConstantInt>(added)) {
            links.push_back(CORDON_LINK_TO_ORIGIN | number->getZExtValue() >> CORDON_ORIGIN_SHIFT);
        } else {
            links.push_back(CORDON_LINK_TO_ANY_ORIGIN);
        }
    }
}

Constant *Gates::add(Function &original) {
    if (!placeholder) return Runtime(module).armed();
    finishFunction();
    functions.push_back({nameOf(original), 0, 0});
    SmallSetVector<const GlobalValue *, 16> callees;
    for (Instruction &instruction : instructions(original)) {
        auto *load = dyn_cast<LoadInst>(&instruction);
        if (load && load->getPointerOperand() == Unit::firstOrigin(module)) linkOrigins(*load);
        auto *call = dyn_cast<CallBase>(&instruction);
        if (!call || isa<IntrinsicInst>(call) || !followsCallers) continue;
        if (auto *callee = dyn_cast<GlobalValue>(call->getCalledOperand())) callees.insert(callee);
        if (Function *work = workOf(*call)) callees.insert(work);
    }
    for (const GlobalValue *callee : callees) links.push_back(nameOf(*callee));
    return gate();
}

void Gates::callIf(uint8_t bit, StringRef name, Instruction *before) {
    IRBuilder<> builder(before);
    Value *bits = bookkeeping(builder.CreateLoad(builder.getInt8Ty(), gate()));
    builder.SetInsertPoint(rarely(builder.CreateIsNotNull(builder.CreateAnd(bits, bit)), before));
    Runtime(module).callSparingly(builder, name, {gate()});
}

void Gates::watch(Function &copy, const Waits &waits) {
    if (!placeholder) return;
    for (Instruction *instruction : to_vector(make_pointer_range(instructions(copy)))) {
        auto *call = dyn_cast<CallBase>(instruction);
        if (call && !call->isMustTailCall() && waits.mayWait(*call)) callIf(CORDON_GATE_NEAR, "cordon_check_near", afterCall(*call));
        if (!followsCallers && setsOrigin(*instruction)) callIf(CORDON_GATE_CHECKED, "cordon_check_origin", instruction->getNextNode());
    }
    callIf(CORDON_GATE_NEAR, "cordon_check_near", &*copy.getEntryBlock().getFirstNonPHIOrDbgOrAlloca());
}

// The hook takes its checkpoint only if the server is alert by then, and the callee's own gate would come too late.
void Gates::announceWork(Function &function) {
    if (!placeholder) return;
    const Runtime runtime(module);
    for (Instruction *instruction : to_vector(make_pointer_range(instructions(function)))) {
        auto *attempt = dyn_cast<CallBase>(instruction);
        Function *work = attempt ? workOf(*attempt) : nullptr;
        CallBase *dispatch = work ? dispatchOf(*work) : nullptr;
        if (!dispatch) continue;
        IRBuilder<> builder(runtime.ifPresent(attempt));
        DenseMap<Value *, Value *> here = {{work->getArg(0), attempt->getArgOperand(2)}};
        for (Instruction &step : make_range(work->front().begin(), dispatch->getIterator())) {
            Instruction *repeated = builder.Insert(step.clone());
            repeated->dropUnknownNonDebugMetadata();
            repeated->setDebugLoc(attempt->getDebugLoc());
            for (Use &operand : repeated->operands()) operand.set(here.lookup(operand) ?: operand.get());
            here[&step] = bookkeeping(repeated);
        }
        runtime.call(builder, "cordon_check_work", {here.lookup(dispatch->getCalledOperand())});
    }
}

void Gates::emit() {
    if (!placeholder) return;
    finishFunction();
    // Other files may call a function by another name.
    for (const GlobalAlias &alias : module.aliases()) {
        const auto *function = dyn_cast_or_null<Function>(alias.getAliaseeObject());
        if (!function || !function->hasPrologueData() || !followsCallers) continue;
        functions.push_back({nameOf(alias), 0, 0});
        links.push_back(nameOf(*function));
        finishFunction();
    }
    IRBuilder<> builder(module.getContext());
    GlobalVariable *gates = unit.table(Constant::getNullValue(ArrayType::get(builder.getInt8Ty(), functions.size())), false, placeholder);
    // Together they take a few lines of the processor's cache.
    gates->setSection("cordon_gate_bytes");
    Constant *fields = ConstantStruct::getAnon({
        ConstantPointerNull::get(builder.getPtrTy()),
        Unit::firstOrigin(module),
        builder.getInt32(functions.size()),
        builder.getInt32(followsCallers),
        gates,
        unit.table(bytesOf(module.getContext(), ArrayRef(functions)), true),
        unit.table(ConstantDataArray::get(module.getContext(), links), true),
    });
    // This comes before the unit's own constructor, which may arm it.
    appendToGlobalCtors(module, unit.announcer("cordon_gates_added", unit.table(fields, false)), 1);
}

} // namespace cordon
