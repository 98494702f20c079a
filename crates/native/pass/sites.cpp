// A site's number travels through the optimiser in two ways. Its debug location has the number as a discriminator,
// and survives most rewrites. It also has an alias scope of its own, which no `noalias` list mentions and which so
// changes nothing: when accesses merge, their locations are lost but their scopes are united.
#include "sites.h"

#include <map>
#include <set>

#include "llvm/ADT/StringExtras.h"
#include "llvm/Analysis/ValueTracking.h"
#include "llvm/Demangle/Demangle.h"
#include "llvm/IR/Constants.h"
#include "llvm/IR/DebugInfoMetadata.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"
#include "llvm/IR/PatternMatch.h"
#include "llvm/Support/BLAKE3.h"
#include "llvm/Support/EndianStream.h"
#include "llvm/Support/LEB128.h"
#include "llvm/Support/Path.h"
#include "llvm/Transforms/Utils/ModuleUtils.h"

#include "cordon_formats.h"

using namespace llvm;

namespace cordon {
namespace {

constexpr const char *Domain = "cordon.sites";
constexpr const char *VariableKind = "cordon.variable";

// Keys are stored in the fleet's log, so what is hashed must never change.
uint64_t hashKey(const Twine &description) {
    auto hash = BLAKE3::hash<8>(arrayRefFromStringRef(description.str()));
    return support::endian::read64le(hash.data()) >> (64 - CORDON_SITE_KEY_BITS) ?: 1;
}

// Clang makes a name unique with a number that depends on unrelated code.
StringRef withoutNumber(StringRef name) { return name.rtrim("0123456789"); }

// Returns the letter under which an instruction is counted, or 0 if it is no site. The code for a plain variable
// differs between levels of optimisation, and cannot fault.
char kindOf(const Instruction &instruction) {
    if (const Value *address = getLoadStorePointerOperand(&instruction)) {
        if (isa<AllocaInst, GlobalVariable>(address)) return 0;
        return isa<LoadInst>(instruction) ? 'r' : 'w';
    }
    if (isa<AtomicRMWInst, AtomicCmpXchgInst>(instruction)) return 'w';
    if (instruction.isIntDivRem()) return 'd';
    if (isa<IntrinsicInst>(instruction)) return isa<MemIntrinsic>(instruction) ? 'c' : 0;
    // Fortifying makes `printf` and its kin macros, which gives them the same position as the calls in their arguments.
    auto *call = dyn_cast<CallBase>(&instruction);
    return !call ? 0 : call->getFunctionType()->isVarArg() ? 'p' : 'c';
}

// The C library's fortified wrappers and the compiler's vector intrinsics stand for the call that uses them.
bool standsForItsCaller(const Function &function) {
    // The C library's headers define these only for optimised code.
    if (function.hasAvailableExternallyLinkage() && is_contained({"atoi", "atol", "atoll", "atof"}, function.getName()))
        return true;
    if (!function.hasFnAttribute(Attribute::AlwaysInline)) return false;
    return !function.getSubprogram() || function.hasAvailableExternallyLinkage() ||
           function.getName().ends_with(".inline");
}

// The texts of the attributes `annotate` on a function or a global.
SmallVector<StringRef> annotationsOf(const GlobalValue &global) {
    SmallVector<StringRef> texts;
    for (const User *user : global.users()) {
        auto *annotation = dyn_cast<ConstantStruct>(user);
        StringRef text;
        if (annotation && annotation->getNumOperands() > 1 && annotation->getOperand(1)->getType()->isPointerTy() &&
            getConstantStringInfo(annotation->getOperand(1), text))
            texts.push_back(text);
    }
    return texts;
}

// Clang drops `no_sanitize` unless that sanitizer is on, so `cordon cc` has macros turn it into what is kept.
bool isExempt(const Function &function) {
    auto exempts = [](StringRef text) { return text.starts_with("cordon.no_sanitize ") && text.contains("\"address\""); };
    return function.hasFnAttribute(Attribute::DisableSanitizerInstrumentation) ||
           function.hasFnAttribute(Attribute::NoProfile) || any_of(annotationsOf(function), exempts);
}

// A patch may leave a bug's keys as they were, and its signature would then slow the patched build for ever. Such an annotation
// gives a function's places, or a global, new keys. Without one, this is empty.
std::string patchesOf(const GlobalValue *global) {
    SmallVector<StringRef> marks = global ? annotationsOf(*global) : SmallVector<StringRef>();
    erase_if(marks, [](StringRef text) { return !text.starts_with("cordon.patched"); });
    sort(marks);
    return join(marks, "");
}

std::string baseName(StringRef path) { return sys::path::filename(path).str(); }

Site siteOfSubprogram(const DISubprogram *subprogram, const Function &function) {
    Site site;
    // A function may have a clone for each kind of processor, and a bug must have one name on all of them.
    const StringRef stem = function.getName().split('.').first;
    site.function = (function.getParent()->getFunction((stem + ".resolver").str()) ? stem : function.getName()).str();
    site.file = baseName(subprogram ? subprogram->getFilename() : StringRef(function.getParent()->getSourceFileName()));
    site.line = subprogram ? subprogram->getLine() : 0;
    return site;
}

unsigned firstLineOf(const AllocaInst &variable, unsigned otherwise) {
    unsigned first = UINT_MAX;
    for (const User *user : variable.users()) {
        const DebugLoc &location = cast<Instruction>(user)->getDebugLoc();
        if (location && location.getLine()) first = std::min(first, location.getLine());
    }
    return first == UINT_MAX ? otherwise : first;
}

} // namespace

std::string sourceName(StringRef linkageName) {
    std::string name;
    bool isMangled = nonMicrosoftDemangle(linkageName, name, /*CanHaveLeadingDot=*/false, /*ParseParams=*/false);
    return isMangled ? name : linkageName.str();
}

uint64_t elementBytesOf(const Instruction &instruction) {
    uint64_t largest = 1;
    auto add = [&](Type *type) { largest = std::max<uint64_t>(largest, instruction.getDataLayout().getTypeAllocSize(type)); };
    const Value *own = getLoadStorePointerOperand(&instruction);
    if (own) add(instruction.getAccessType()->getScalarType());
    for (const Value *address : instruction.operands()) {
        if (own && address != own) continue;
        for (; auto *step = dyn_cast<GetElementPtrInst>(address); address = step->getPointerOperand()) {
            if (step->hasIndices() && !match(step->getOperand(1), PatternMatch::m_Zero())) add(step->getSourceElementType());
        }
    }
    return largest;
}

void Sites::name(Function &function) {
    if (standsForItsCaller(function)) return;
    Site whole = siteOfSubprogram(function.getSubprogram(), function);
    whole.isExempt = isExempt(function);
    StringMap<unsigned> ordinals;
    const std::string patches = patchesOf(&function);
    auto keyAt = [&](const Twine &position) {
        std::string text = position.str();
        return hashKey(whole.file + " " + whole.function + " " + text + " " + Twine(ordinals[text]++) + patches);
    };
    for (Instruction &instruction : instructions(function)) {
        Site site = whole;
        if (auto *variable = dyn_cast<AllocaInst>(&instruction)) {
            StringRef stem = withoutNumber(variable->getName());
            bool isRepeat = ordinals.contains(("v " + stem).str());
            site.key = keyAt("v " + stem);
            site.variable = (isRepeat ? stem : variable->getName()).str();
            if (site.variable.empty()) site.variable = "alloca";
            site.line = firstLineOf(*variable, whole.line);
            LLVMContext &context = function.getContext();
            variable->setMetadata(VariableKind, MDNode::get(context, MDString::get(context, utostr(all.size()))));
            all.push_back(std::move(site));
        } else if (char kind = kindOf(instruction)) {
            const DILocation *location = instruction.getDebugLoc();
            if (location && location->getLine()) {
                site.file = baseName(location->getFilename());
                site.line = location->getLine();
            }
            // Lines count from the function's first, so that an edit above it renames nothing.
            int line = static_cast<int>(site.line - (site.file == whole.file ? whole.line : 0));
            site.key = keyAt(Twine(kind) + " " + Twine(line) + " " + Twine(location ? location->getColumn() : 0));
            nameInstruction(instruction, std::move(site));
        }
    }
}

void Sites::nameInstruction(Instruction &instruction, Site site) {
    LLVMContext &context = instruction.getContext();
    if (isa<LoadInst>(instruction))
        site.loadBytes = instruction.getDataLayout().getTypeStoreSize(instruction.getType());
    site.elementBytes = elementBytesOf(instruction);
    if (const DILocation *location = instruction.getDebugLoc()) {
        instruction.setDebugLoc(location->cloneWithDiscriminator(all.size() + 1));
    }
    // Inlining would spread a call's scope over all the callee's accesses.
    auto *call = dyn_cast<CallBase>(&instruction);
    bool mayInline = call && !(call->getCalledFunction() && call->getCalledFunction()->isDeclaration());
    if (!mayInline && !instruction.isIntDivRem()) {
        MDNode *domain = MDNode::get(context, MDString::get(context, Domain));
        MDNode *scope = MDNode::get(context, {MDString::get(context, utostr(all.size())), domain});
        MDNode *earlier = instruction.getMetadata(LLVMContext::MD_alias_scope);
        instruction.setMetadata(LLVMContext::MD_alias_scope, MDNode::concatenate(earlier, MDNode::get(context, scope)));
    }
    all.push_back(std::move(site));
}

SmallVector<Site, 1> Sites::of(const Instruction &instruction) const {
    SmallVector<size_t, 2> numbers;
    if (const MDNode *scopes = instruction.getMetadata(LLVMContext::MD_alias_scope)) {
        for (const MDOperand &operand : scopes->operands()) {
            auto *scope = cast<MDNode>(operand);
            auto *text = dyn_cast<MDString>(scope->getOperand(0));
            size_t number = 0;
            bool isOurs = text && cast<MDNode>(scope->getOperand(1))->getOperand(0).equalsStr(Domain);
            if (isOurs && to_integer(text->getString(), number) && number < all.size()) numbers.push_back(number);
        }
    }
    for (const DILocation *at = instruction.getDebugLoc(); at; at = at->getInlinedAt()) {
        size_t number = at->getDiscriminator() - size_t(1);
        if (number < all.size() && (numbers.empty() || is_contained(numbers, number))) return {all[number]};
    }
    if (numbers.empty()) return {ofFunction(*instruction.getFunction())};
    sort(numbers);
    return to_vector<1>(map_range(numbers, [&](size_t number) { return all[number]; }));
}

Site Sites::ofFunction(const Function &function) {
    Site site = siteOfSubprogram(function.getSubprogram(), function);
    site.function = StringRef(site.function).split('.').first.str();
    site.key = hashKey(site.file + " " + site.function + patchesOf(function.getParent()->getFunction(site.function)));
    return site;
}

uint64_t Sites::keyOfCallee(const Function &function) { return hashKey("callee " + function.getName().split('.').first); }

Site Sites::ofVariable(const AllocaInst &variable) const {
    size_t number = 0;
    const MDNode *node = variable.getMetadata(VariableKind);
    if (node && to_integer(cast<MDString>(node->getOperand(0))->getString(), number) && number < all.size()) {
        return all[number];
    }
    return ofFunction(*variable.getFunction());
}

Site Sites::ofGlobal(const GlobalVariable &global) {
    Site site;
    site.file = baseName(global.getParent()->getSourceFileName());
    if (global.hasPrivateLinkage()) {
        // A literal has only a number for a name, so it is known by its contents.
        auto *data = dyn_cast<ConstantDataSequential>(global.getInitializer());
        site.variable = "a constant";
        site.key = hashKey(site.file + " l " + (data ? data->getRawDataValues() : ""));
        return site;
    }
    StringRef name = global.getName(), stem = withoutNumber(name);
    if (stem.consume_back(".")) name = stem;
    site.variable = name.str();
    site.key = hashKey(site.file + " g " + name + patchesOf(&global));
    return site;
}

uint64_t Sites::publish(const Site &site) {
    published.insert({site.key, site});
    return site.key;
}

// `cordon_native::Sites` reads this layout, and documents it.
void Sites::emitTable(Module &module) const {
    std::string records, texts(1, '\0'), table;
    StringMap<uint32_t> offsets{{"", 0}};
    auto offsetOf = [&](StringRef text, bool isSymbol) {
        auto [entry, isNew] = offsets.try_emplace(text, texts.size());
        if (isNew) texts += (isSymbol ? sourceName(text) : text.str()) + '\0';
        return entry->second;
    };
    raw_string_ostream recordStream(records), tableStream(table);
    support::endian::Writer record(recordStream, endianness::little), header(tableStream, endianness::little);
    std::map<std::array<uint32_t, 3>, std::set<std::pair<unsigned, uint64_t>>> groups;
    for (const auto &[key, site] : published)
        groups[{offsetOf(site.function, true), offsetOf(site.file, false), offsetOf(site.variable, true)}].emplace(site.line, key);
    for (const auto &[names, members] : groups) {
        for (uint32_t offset : names) encodeULEB128(offset, recordStream);
        encodeULEB128(members.size(), recordStream);
        unsigned earlier = 0;
        for (const auto &[line, key] : members) {
            for (unsigned shift = 0; shift < CORDON_SITE_KEY_BITS; shift += 8) record.write(uint8_t(key >> shift));
            encodeULEB128(line - std::exchange(earlier, line), recordStream);
        }
    }
    const uint32_t groupsBytes = records.size();
    for (const std::string &name : allocators) record.write(offsetOf(name, false));
    header.write<uint32_t>({2, groupsBytes, uint32_t(allocators.size()), uint32_t(texts.size())});

    Constant *bytes = ConstantDataArray::getString(module.getContext(), table + records + texts, false);
    auto *global =
        new GlobalVariable(module, bytes->getType(), true, GlobalValue::PrivateLinkage, bytes, "cordon.table");
    global->setSection("cordon_sites");
    global->setAlignment(Align(1));
    appendToUsed(module, {global});
}

} // namespace cordon
