#include "runtime.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "llvm/IR/MDBuilder.h"
#include "llvm/Transforms/Utils/BasicBlockUtils.h"
#include "llvm/Transforms/Utils/ModuleUtils.h"

#include "endings.h"

using namespace llvm;

namespace cordon {

bool Runtime::mayBeAbsent() const {
    return module.getPICLevel() != PICLevel::NotPIC && module.getPIELevel() == PIELevel::Default;
}

Function *Runtime::function(StringRef name, FunctionType *type) const {
    auto *function = cast<Function>(module.getOrInsertFunction(name, type).getCallee());
    if (!function->isDeclaration()) return function;
    if (mayBeAbsent()) function->setLinkage(GlobalValue::ExternalWeakLinkage);
    // Lazy binding would overwrite registers that some of these functions promise to keep.
    function->addFnAttr(Attribute::NonLazyBind);
    function->setDoesNotThrow();
    return function;
}

GlobalVariable *Runtime::threadLocal(StringRef name, Type *type) const {
    auto *variable = cast<GlobalVariable>(module.getOrInsertGlobal(name, type));
    if (mayBeAbsent()) variable->setLinkage(GlobalValue::ExternalWeakLinkage);
    variable->setThreadLocalMode(mayBeAbsent() ? GlobalValue::InitialExecTLSModel : GlobalValue::LocalExecTLSModel);
    return variable;
}

CallInst *Runtime::call(IRBuilder<> &builder, StringRef name, ArrayRef<Value *> arguments, Type *result) const {
    SmallVector<Type *> types(map_range(arguments, [](Value *argument) { return argument->getType(); }));
    auto *type = FunctionType::get(result ? result : builder.getVoidTy(), types, false);
    return builder.CreateCall(type, function(name, type), arguments);
}

CallInst *Runtime::callSparingly(IRBuilder<> &builder, StringRef name, ArrayRef<Value *> arguments, Type *result) const {
    CallInst *made = call(builder, name, arguments, result);
    made->setCallingConv(CallingConv::PreserveMost);
    made->getCalledFunction()->setCallingConv(CallingConv::PreserveMost);
    return made;
}

Instruction *Runtime::ifPresent(Instruction *before) const {
    if (!mayBeAbsent()) return before;
    IRBuilder<> builder(before);
    Value *isPresent = builder.CreateIsNotNull(function("cordon_poll", FunctionType::get(builder.getVoidTy(), false)));
    return SplitBlockAndInsertIfThen(isPresent, before, false,
                                     MDBuilder(module.getContext()).createLikelyBranchWeights());
}

void Runtime::refuseEarlier() const {
    if (!mayBeAbsent()) return;
    IRBuilder<> builder(module.getContext());
    Function *test = createSanitizerCtor(module, "cordon.refuse_earlier");
    builder.SetInsertPoint(ifPresent(test->getEntryBlock().getTerminator()));
    Value *isEarlier = builder.CreateIsNull(module.getFunction("cordon_gates_added") ?: module.getFunction("cordon_unit_added"));
    builder.SetInsertPoint(rarely(isEarlier, &*builder.GetInsertPoint()));
    StringRef text = "cordon: this program was linked by an earlier `cordon cc` than its library. Rebuild all of it.\n";
    auto *type = FunctionType::get(builder.getInt64Ty(), {builder.getInt64Ty()}, /*isVarArg=*/true);
    builder.CreateCall(module.getOrInsertFunction("syscall", type),
                       {builder.getInt64(SYS_write), builder.getInt64(STDERR_FILENO),
                        builder.CreateGlobalString(text, "cordon.refusal"), builder.getInt64(text.size())});
    builder.CreateIntrinsic(Intrinsic::trap, {}, {});
    appendToGlobalCtors(module, test, 0);
}

GlobalVariable *Runtime::flag(StringRef name) const {
    if (GlobalVariable *known = module.getGlobalVariable(name)) return known;
    Constant *zero = ConstantInt::get(Type::getInt8Ty(module.getContext()), 0);
    auto *flag = new GlobalVariable(module, zero->getType(), false, GlobalValue::WeakAnyLinkage, zero, name);
    flag->setVisibility(GlobalValue::HiddenVisibility);
    flag->setComdat(module.getOrInsertComdat(name));
    return flag;
}

Instruction *afterCall(CallBase &call) {
    auto *invoke = dyn_cast<InvokeInst>(&call);
    if (!invoke) return call.getNextNode();
    BasicBlock *from = invoke->getParent(), *to = invoke->getNormalDest();
    BasicBlock *between = BasicBlock::Create(call.getContext(), "", from->getParent(), to);
    Instruction *jump = BranchInst::Create(to, between);
    jump->setDebugLoc(call.getDebugLoc());
    to->replacePhiUsesWith(from, between);
    invoke->setNormalDest(between);
    return jump;
}

Instruction *rarely(Value *condition, Instruction *before) {
    return SplitBlockAndInsertIfThen(condition, before, false,
                                     MDBuilder(before->getContext()).createUnlikelyBranchWeights());
}

static GlobalVariable *placeholder(Module &module, StringRef name) {
    Constant *zero = ConstantInt::get(Type::getInt32Ty(module.getContext()), 0);
    auto *global = new GlobalVariable(module, zero->getType(), false, GlobalValue::PrivateLinkage, zero, name);
    global->setExternallyInitialized(true);
    return global;
}

Unit::Unit(Module &module)
    : module(module), sitesPlaceholder(placeholder(module, "cordon.sites")),
      masksPlaceholder(placeholder(module, "cordon.masks")) {}

GlobalVariable *Unit::firstOrigin(Module &module) {
    if (GlobalVariable *known = module.getNamedGlobal("cordon.unit")) return known;
    GlobalVariable *unit = placeholder(module, "cordon.unit");
    appendToCompilerUsed(module, {unit});
    return unit;
}

static Constant *offsetFrom(GlobalVariable *global, uint64_t bytes) {
    IRBuilder<> builder(global->getContext());
    return ConstantExpr::getGetElementPtr(builder.getInt8Ty(), global, builder.getInt64(bytes));
}

Constant *Unit::addressMask() const { return offsetFrom(masksPlaceholder, (groupCount - 1) * sizeof(uint64_t)); }

Constant *Unit::addSite(uint64_t key, uint64_t bytes, unsigned flags, uint64_t elementBytes) {
    sites.push_back({key, uint8_t(bytes), groupCount - 1, uint16_t(isUInt<16>(elementBytes) ? elementBytes : 0), uint16_t(flags)});
    return offsetFrom(sitesPlaceholder, (sites.size() - 1) * sizeof(cordon_site));
}

Constant *Unit::addLayout(ArrayRef<cordon_variable> variables) {
    return table(bytesOf(module.getContext(), variables), true);
}

void Unit::addGlobal(GlobalVariable &global, uint64_t bytes, uint64_t paddedBytes, uint64_t key) {
    IRBuilder<> builder(module.getContext());
    // The record must describe this copy, even if another ELF file's definition takes its place.
    Constant *start = &global;
    if (!global.isDSOLocal()) start = GlobalAlias::create(GlobalValue::PrivateLinkage, "cordon.own", &global);
    Constant *record =
        ConstantStruct::getAnon({start, builder.getInt64(bytes), builder.getInt64(paddedBytes), builder.getInt64(key)});
    if (!getenv("CORDON_DATA_SECTIONS") || !global.getInitializer()->needsRelocation()) return globals.push_back(record);

    // The unit's list would keep an unused table, and all that it names. This record goes only if the table stays.
    GlobalVariable *loose = table(record, false);
    loose->setSection(TablesSection);
    loose->setMetadata(LLVMContext::MD_associated, MDNode::get(module.getContext(), ValueAsMetadata::get(&global)));
    // In a partial link, GNU ld would merge the records that are in no group, and tie them all to one table.
    loose->setName("cordon.record");
    loose->setLinkage(GlobalValue::InternalLinkage);
    loose->setComdat(module.getOrInsertComdat(loose->getName()));
    loose->getComdat()->setSelectionKind(Comdat::NoDeduplicate);
    appendToCompilerUsed(module, {loose});
    hasLooseTables = true;
}

static GlobalVariable *boundOf(Module &module, StringRef side, StringRef section) {
    auto *bound = new GlobalVariable(module, Type::getInt8Ty(module.getContext()), true, GlobalValue::ExternalWeakLinkage,
                                     nullptr, side + section);
    bound->setVisibility(GlobalValue::HiddenVisibility);
    return bound;
}

Function *Unit::announcer(StringRef name, Constant *record) {
    const Runtime runtime(module);
    Function *function = createSanitizerCtor(module, (name + ".call").str());
    IRBuilder<> builder(runtime.ifPresent(function->getEntryBlock().getTerminator()));
    runtime.call(builder, name, {record});
    return function;
}

// Each ELF file has one more unit, which has nothing but the records of those tables.
void Unit::emitForTables(ConstantStruct &ownFields) {
    enum { GlobalCount = 4, Globals = 10 };
    SmallVector<Constant *> fields(map_range(ownFields.operands(), [](Value *each) { return cast<Constant>(each); }));
    for (Constant *&field : MutableArrayRef(fields).take_front(Globals)) field = Constant::getNullValue(field->getType());
    fields[Globals] = boundOf(module, "__start_", TablesSection);
    GlobalVariable *unit = table(ConstantStruct::getAnon(fields), false);
    unit->setName("cordon_tables_unit");
    unit->setLinkage(GlobalValue::WeakAnyLinkage);
    unit->setVisibility(GlobalValue::HiddenVisibility);
    unit->setComdat(module.getOrInsertComdat(unit->getName()));

    Function *adding = announcer("cordon_unit_added", unit), *removing = announcer("cordon_unit_unloaded", unit);
    IRBuilder<> builder(&adding->getEntryBlock().front());
    Value *bytes = builder.CreatePtrDiff(builder.getInt8Ty(), boundOf(module, "__stop_", TablesSection), fields[Globals]);
    builder.CreateStore(builder.CreateTrunc(builder.CreateUDiv(bytes, builder.getInt64(sizeof(cordon_global))), builder.getInt32Ty()),
                        builder.CreateStructGEP(unit->getValueType(), unit, GlobalCount));
    for (Function *each : {adding, removing}) each->setComdat(unit->getComdat());
    appendToGlobalCtors(module, adding, 1, unit);
    appendToGlobalDtors(module, removing, 1, unit);
}

GlobalVariable *Unit::table(Constant *value, bool isConstant, GlobalVariable *placeholder) {
    auto *global =
        new GlobalVariable(module, value->getType(), isConstant, GlobalValue::PrivateLinkage, value, "cordon.list");
    global->setAlignment(Align(8));
    if (placeholder) {
        global->takeName(placeholder);
        placeholder->replaceAllUsesWith(global);
        placeholder->eraseFromParent();
    }
    return global;
}

void Unit::emit(ArrayRef<uint64_t> origins) {
    LLVMContext &context = module.getContext();
    IRBuilder<> builder(context);
    Runtime runtime(module);
    Constant *null = ConstantPointerNull::get(builder.getPtrTy());
    // The section lets a tool tell which of a program's keys are origins.
    GlobalVariable *originKeys = table(ConstantDataArray::get(context, origins), true);
    if (!origins.empty()) originKeys->setSection("cordon_origins");
    SmallVector<uint16_t> shortKeys(map_range(sites, [](const cordon_site &site) { return uint16_t(site.key); }));
    // Arming goes through all of these two, so they lie together and take few pages.
    GlobalVariable *lowBits = table(ConstantDataArray::get(context, shortKeys), true);
    lowBits->setSection("cordon_low_bits");
    Constant *zeros = Constant::getNullValue(ArrayType::get(builder.getInt64Ty(), groupCount));
    GlobalVariable *masks = table(zeros, false, masksPlaceholder);
    masks->setSection("cordon_masks");
    Constant *fields = ConstantStruct::getAnon({
        builder.getInt32(0),
        builder.getInt32(origins.size()),
        builder.getInt32(sites.size()),
        builder.getInt32(groupCount),
        builder.getInt32(globals.size()),
        null,
        originKeys,
        table(bytesOf(context, ArrayRef(sites)), true, sitesPlaceholder),
        lowBits,
        masks,
        globals.empty()
            ? null
            : table(ConstantArray::get(ArrayType::get(globals[0]->getType(), globals.size()), globals), true),
        runtime.armed(),
        boundOf(module, "__start_", AccessesSection),
        boundOf(module, "__stop_", AccessesSection),
    });
    if (hasLooseTables) emitForTables(*cast<ConstantStruct>(fields));
    Constant *unit = table(fields, false, firstOrigin(module));

    // Programs may use priorities from 101 on.
    appendToGlobalCtors(module, announcer("cordon_unit_added", unit), 1);
    if (checksAborts()) appendToGlobalCtors(module, announcer("cordon_unit_checks_aborts", unit), 1);
    if (getenv("CORDON_UNWRITTEN")) appendToGlobalCtors(module, announcer("cordon_unit_checks_replies", unit), 1);
    if (const char *how = getenv("CORDON_END_WORKERS"))
        appendToGlobalCtors(module, announcer(*how ? "cordon_unit_ends_workers_now" : "cordon_unit_ends_workers", unit), 1);
    if (measuresStack) appendToGlobalCtors(module, announcer("cordon_stack_is_measured", unit), 1);
    if (module.getFunction("_Znwm") || module.getFunction("_Znam")) appendToGlobalCtors(module, announcer("cordon_check_new", unit), 1);
    runtime.refuseEarlier();
    appendToGlobalDtors(module, announcer("cordon_unit_unloaded", unit), 1);
}

} // namespace cordon
