#include "library.h"

#include "llvm/ADT/StringExtras.h"
#include "llvm/IR/IntrinsicInst.h"

#include "checks.h"

using namespace llvm;

namespace cordon {
namespace {

// Before a call of any of `callees`, call `cordon_check_<check>` with the site and `arguments`. Those are:
//   pN  argument N, a pointer      nN  argument N, a number      bN  the base of argument N
//   0   a null pointer             max  no limit                 ten  the number 10
//   N.. the arguments from N on
struct Rule {
    StringRef callees, check, arguments;
};

constexpr Rule Rules[] = {
    {"memcpy mempcpy", "memcpy", "p0 p1 n2 b0 b1"},
    {"memmove memcmp bcmp write pwrite pwrite64 send sendto SSL_write", "read", "p1 n2 b1"},
    {"memcmp bcmp", "read", "p0 n2 b0"},
    {"memmove memset", "write", "p0 n2 b0"},
    {"bzero explicit_bzero getrandom", "write", "p0 n1 b0"},
    {"memrchr", "read", "p0 n2 b0"},
    {"memmem", "read", "p0 n1 b0"},
    {"memmem", "read", "p2 n3 b2"},
    {"memchr", "memchr", "p0 n1 n2 b0"},
    {"fwrite fwrite_unlocked", "items", "p0 n1 n2 b0"},
    {"writev", "vectors", "p1 n2"},
    {"strlen strdup strrchr puts fputs fopen fopen64", "string", "p0 max b0"},
    {"strnlen strndup", "string", "p0 n1 b0"},
    {"strcpy stpcpy", "strcpy", "p0 p1 max b0 b1"},
    {"strncpy stpncpy", "strcpy", "p0 p1 n2 b0 b1"},
    {"strcat", "strcat", "p0 p1 max b0 b1"},
    {"strncat", "strcat", "p0 p1 n2 b0 b1"},
    {"strcmp", "strcmp", "p0 p1 max b0 b1"},
    {"strncmp", "strcmp", "p0 p1 n2 b0 b1"},
    {"strcasecmp", "strcasecmp", "p0 p1 max b0 b1"},
    {"strncasecmp", "strcasecmp", "p0 p1 n2 b0 b1"},
    {"strchr strchrnul", "strchr", "p0 n1 b0"},
    {"strstr", "strstr", "p0 p1 b0 b1"},
    {"strspn", "strspn", "p0 p1 b0"},
    {"strcspn strpbrk", "strcspn", "p0 p1 b0"},
    {"atoi atol atoll", "number", "p0 ten b0"},
    {"strtol strtoll strtoul strtoull", "number", "p0 n2 b0"},
    {"free realloc reallocarray _ZdlPv _ZdaPv _ZdlPvm _ZdaPvm _ZdlPvSt11align_val_t _ZdaPvSt11align_val_t "
     "_ZdlPvmSt11align_val_t _ZdaPvmSt11align_val_t",
     "release", "p0"},
    {"sscanf", "sscanf", "p0 b0 p1 2.."},
    {"printf", "printf", "0 max 0 p0 1.."},
    {"fprintf dprintf asprintf syslog __printf_chk", "printf", "0 max 0 p1 2.."},
    {"__fprintf_chk __dprintf_chk __asprintf_chk __syslog_chk", "printf", "0 max 0 p2 3.."},
    {"sprintf", "printf", "p0 max b0 p1 2.."},
    {"__sprintf_chk", "printf", "p0 max b0 p3 4.."},
    {"snprintf", "printf", "p0 n1 b0 p2 3.."},
    {"__snprintf_chk", "printf", "p0 n1 b0 p4 5.."},
    {"vprintf", "vprintf", "0 max 0 p0 p1"},
    {"vfprintf vdprintf vasprintf __vprintf_chk", "vprintf", "0 max 0 p1 p2"},
    {"__vfprintf_chk __vdprintf_chk __vasprintf_chk", "vprintf", "0 max 0 p2 p3"},
    {"vsprintf", "vprintf", "p0 max b0 p1 p2"},
    {"__vsprintf_chk", "vprintf", "p0 max b0 p3 p4"},
    {"vsnprintf", "vprintf", "p0 n1 b0 p2 p3"},
    {"__vsnprintf_chk", "vprintf", "p0 n1 b0 p4 p5"},
};

// These fill a buffer with as much as there is, so they are checked afterwards.
struct InputRule {
    StringRef callees;
    unsigned buffer, count;
    std::optional<unsigned> itemBytes;
};

constexpr InputRule InputRules[] = {
    {"read pread pread64 recv recvfrom SSL_read", 1, 2, std::nullopt},
    {"fread fread_unlocked", 0, 2, 1},
    {"fgets fgets_unlocked", 0, 1, std::nullopt},
    {"__fread_chk", 0, 3, 2},
    {"__fgets_chk", 0, 2, std::nullopt},
};

constexpr StringRef OtherInput =
    "readv recvmsg recvmmsg accept accept4 poll ppoll select pselect epoll_wait epoll_pwait "
    "getline getdelim __getdelim getc fgetc getchar __uflow fscanf scanf SSL_read_ex";

bool lists(StringRef list, StringRef name) { return is_contained(split(list, ' '), name); }

// Most fortified functions only add an argument at the end. Those that do more have rules of their own.
StringRef calleeOf(const CallBase &call) {
    if (isa<MemIntrinsic>(call))
        return isa<MemSetInst>(call) ? "memset" : isa<MemMoveInst>(call) ? "memmove" : "memcpy";
    const Function *callee = call.getCalledFunction();
    if (!callee || !callee->isDeclarationForLinker()) return "";
    StringRef name = callee->getName();
    if (name.consume_front("__isoc99_") || name.consume_front("__isoc23_")) return name;
    bool differs = name.contains("printf") || name.contains("syslog") || name.starts_with("__f");
    if (!differs && name.consume_back("_chk")) name.consume_front("__");
    return name;
}

Value *argumentOf(CallBase &call, unsigned position, bool isPointer) {
    if (position >= call.arg_size()) return nullptr;
    Value *argument = call.getArgOperand(position);
    if (isPointer) return argument->getType() == PointerType::getUnqual(call.getContext()) ? argument : nullptr;
    IRBuilder<> builder(&call);
    return argument->getType()->isIntegerTy() ? builder.CreateSExtOrTrunc(argument, builder.getInt64Ty()) : nullptr;
}

// A program may have a function of its own with one of these names. If the types differ, it is left alone.
void apply(const Rule &rule, CallBase &call, Checker &checker) {
    IRBuilder<> builder(&call);
    SmallVector<Value *> arguments{nullptr};
    std::optional<unsigned> rest;
    for (StringRef word : split(rule.arguments, ' ')) {
        if (word.ends_with("..")) {
            rest = word[0] - '0';
            break;
        }
        Value *argument = word == "0"     ? ConstantPointerNull::get(builder.getPtrTy())
                          : word == "max" ? builder.getInt64(UINT64_MAX)
                          : word == "ten" ? builder.getInt64(10)
                                          : argumentOf(call, word[1] - '0', word[0] != 'n');
        if (!argument) return;
        arguments.push_back(word[0] == 'b' ? checker.baseOf(argument) : argument);
    }
    if (rule.check == "read" || rule.check == "write") {
        checker.checkRange(call, arguments[1], arguments[2], rule.check == "write");
        return;
    }
    arguments[0] = checker.siteOf(call);
    SmallVector<Type *> types(map_range(arguments, [](Value *argument) { return argument->getType(); }));
    SmallVector<AttributeSet> attributes(arguments.size());
    for (unsigned at = rest.value_or(call.arg_size()); at < call.arg_size(); at++) {
        arguments.push_back(call.getArgOperand(at));
        attributes.push_back(call.getAttributes().getParamAttrs(at));
    }
    auto *type = FunctionType::get(builder.getVoidTy(), types, rest.has_value());
    CallInst *check =
        builder.CreateCall(checker.runtime.function(("cordon_check_" + rule.check).str(), type), arguments);
    check->setAttributes(AttributeList::get(call.getContext(), {}, {}, attributes));
}

void apply(const InputRule &rule, CallBase &call, Checker &checker) {
    IRBuilder<> builder(&call);
    Value *buffer = argumentOf(call, rule.buffer, true), *count = argumentOf(call, rule.count, false);
    Value *itemBytes = rule.itemBytes ? argumentOf(call, *rule.itemBytes, false) : builder.getInt64(1);
    if (!buffer || !count || !itemBytes || !call.getType()->isIntOrPtrTy() || call.isMustTailCall()) return;
    Value *base = checker.baseOf(buffer);
    Value *limit =
        checker.runtime.call(builder, "cordon_limit_input", {buffer, count, itemBytes}, builder.getInt64Ty());
    call.setArgOperand(rule.count, builder.CreateZExtOrTrunc(limit, call.getArgOperand(rule.count)->getType()));

    builder.SetInsertPoint(afterCall(call));
    if (call.getType()->isPointerTy()) {
        checker.runtime.call(builder, "cordon_check_line", {checker.siteOf(call), &call, base});
        return;
    }
    Value *result = builder.CreateSExtOrTrunc(&call, builder.getInt64Ty());
    checker.runtime.call(builder, "cordon_check_input", {checker.siteOf(call), buffer, result, limit, itemBytes, base});
}

} // namespace

void checkLibraryCall(CallBase &call, Checker &checker) {
    // A range of a fixed size has been checked as a load or a store is.
    if (auto *range = dyn_cast<MemIntrinsic>(&call); range && isa<ConstantInt>(range->getLength())) return;
    StringRef callee = calleeOf(call);
    if (callee.empty()) return;
    for (const Rule &rule : Rules) {
        if (lists(rule.callees, callee)) apply(rule, call, checker);
    }
    for (const InputRule &rule : InputRules) {
        if (lists(rule.callees, callee)) apply(rule, call, checker);
    }
}

bool isChecked(const CallBase &call) {
    auto applies = [callee = calleeOf(call)](const auto &rule) {
        return !callee.empty() && lists(rule.callees, callee);
    };
    return any_of(Rules, applies) || any_of(InputRules, applies);
}

bool takesInput(const CallBase &call) {
    StringRef callee = calleeOf(call);
    return lists(OtherInput, callee) ||
           any_of(InputRules, [&](const InputRule &rule) { return lists(rule.callees, callee); });
}

} // namespace cordon
