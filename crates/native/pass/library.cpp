#include "library.h"

#include "llvm/ADT/StringExtras.h"
#include "llvm/Analysis/ValueTracking.h"
#include "llvm/IR/IntrinsicInst.h"
#include "llvm/Transforms/Utils/ModuleUtils.h"

#include <sys/socket.h>

#include "checks.h"
#include "prototypes.h"

using namespace llvm;

namespace cordon {
namespace {

// Before a call of any of `callees`, call `cordon_check_<check>` with the site and `arguments`. Those are:
//   pN  argument N, a pointer      nN  argument N, a number      bN  the base of argument N
//   0   a null pointer             max  no limit                 ten  the number 10
//   N.. the arguments from N on    one  the number 1            wide  the size of a wide character
//   kN  the length of the buffer before it, or 0 if that is null. The kernel only returns an error for such a buffer
struct Rule {
    StringRef callees, check, arguments;
};

constexpr Rule Rules[] = {
    {"memcpy mempcpy", "memcpy", "p0 p1 n2 b0 b1"},
    {"memmove memcmp bcmp SSL_write SSL_write_ex", "read", "p1 n2 b1"},
    {"write pwrite pwrite64 send sendto", "read", "p1 k2 b1"},
    {"memcmp bcmp", "read", "p0 n2 b0"},
    {"memmove memset", "write", "p0 n2 b0"},
    {"bzero explicit_bzero", "write", "p0 n1 b0"},
    {"getrandom", "write", "p0 k1 b0"},
    {"memrchr", "read", "p0 n2 b0"},
    {"memmem", "read", "p0 n1 b0"},
    {"memmem", "read", "p2 n3 b2"},
    {"memchr", "memchr", "p0 n1 n2 b0"},
    {"fwrite fwrite_unlocked", "items", "p0 n1 n2 b0"},
    {"qsort qsort_r", "sorted", "p0 n1 n2 b0"},
    {"writev pwritev pwritev64", "vectors", "p1 n2"},
    {"sendmsg", "message", "p1"},
    {"bcopy", "read", "p0 n2 b0"},
    {"bcopy", "write", "p1 n2 b1"},
    {"memccpy", "memccpy", "p0 p1 n2 n3 b0 b1"},
    {"strlcpy", "strlcpy", "p0 p1 n2 b0 b1"},
    {"strlcat", "strlcat", "p0 p1 n2 b0 b1"},
    {"strftime", "strftime", "p0 n1 p2 p3 b0"},
    {"inet_aton inet_addr", "string", "p0 max b0"},
    {"inet_pton", "string", "p1 max b1"},
    {"inet_pton", "inet_pton", "n0 p1 p2 b2"},
    {"gmtime_r localtime_r", "calendar", "p0 p1 b0 b1"},
    {"wcslen wcsdup wcsrchr wcscat wcsncat", "wide_string", "p0 max b0"},
    {"wcsnlen", "wide_string", "p0 n1 b0"},
    {"wcscpy wcpcpy wcscat", "wide_string", "p1 max b1"},
    {"wcsncpy wcpncpy wcsncat", "wide_string", "p1 n2 b1"},
    {"wcscpy wcpcpy", "wcscpy", "p0 p1 b0"},
    {"wcscat", "wcscat", "p0 p1 max b0"},
    {"wcsncat", "wcscat", "p0 p1 n2 b0"},
    {"wmemcpy wmempcpy wmemmove", "wide_read", "p1 n2 b1"},
    {"wmemcpy wmempcpy wmemmove wmemset wcsncpy wcpncpy", "wide_write", "p0 n2 b0"},
    {"strlen strdup strrchr puts fputs", "string", "p0 max b0"},
    {"stat stat64 lstat lstat64 opendir readlink realpath getpwnam getpwnam_r getgrnam getgrnam_r getaddrinfo "
     "gethostbyname fopen fopen64",
     "name", "p0 b0"},
    {"realpath", "realpath", "p0 p1 b1"},
    {"getaddrinfo strxfrm", "name", "p1 b1"},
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
    {"strcasestr", "strcasestr", "p0 p1 b0 b1"},
    {"strtok", "strtok", "p0 p1 0 b0"},
    {"strtok_r", "strtok", "p0 p1 p2 b0"},
    {"strsep", "strsep", "p0 p1"},
    {"regexec", "regexec", "p1 n4 b1"},
    {"strspn", "strspn", "p0 p1 b0"},
    {"strcspn strpbrk", "strcspn", "p0 p1 b0"},
    {"atoi atol atoll atof strtod strtof strtold", "number", "p0 ten b0"},
    {"strtol strtoll strtoul strtoull strtoimax strtoumax", "number", "p0 n2 b0"},
    {"free realloc reallocarray _ZdlPv _ZdaPv _ZdlPvm _ZdaPvm _ZdlPvSt11align_val_t _ZdaPvSt11align_val_t "
     "_ZdlPvmSt11align_val_t _ZdaPvmSt11align_val_t",
     "release", "p0"},
    {"__sigsetjmp", "landing", "n1"},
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

// These fill a buffer with as much as there is. So they are first limited to what is harmless, and checked afterwards.
// The result of `cordon_limit_<limit>` takes the place of the argument `limited`. The check's arguments may also be:
//   limit  that result             result  the call's own
// A rule with no limit is for a call whose reach cannot be known beforehand.
struct FillRule {
    StringRef callees, limit, limitArguments;
    std::optional<unsigned> limited;
    StringRef check, arguments;
};

constexpr FillRule FillRules[] = {
    {"read pread pread64 recv recvfrom readlink SSL_read SSL_peek", "input", "p1 n2 one", 2, "input",
     "p1 result limit one b1"},
    {"SSL_read_ex SSL_peek_ex", "input", "p1 n2 one", 2, "counted", "p1 result p3 b1"},
    {"fread fread_unlocked", "input", "p0 n2 n1", 2, "input", "p0 result limit n1 b0"},
    {"__fread_chk __fread_unlocked_chk", "input", "p0 n3 n2", 3, "input", "p0 result limit n2 b0"},
    {"mbstowcs mbsrtowcs", "input", "p0 n2 wide", 2, "input", "p0 result limit wide b0"},
    {"wcstombs wcsrtombs", "input", "p0 n2 one", 2, "input", "p0 result limit one b0"},
    {"fgets fgets_unlocked getcwd", "input", "p0 n1 one", 1, "line", "result b0"},
    {"__fgets_chk __fgets_unlocked_chk", "input", "p0 n2 one", 2, "line", "result b0"},
    {"inet_ntop", "input", "p2 n3 one", 3, "line", "result b2"},
    {"readv preadv preadv64", "vectors", "p1 n2", 1, "scattered", "p1 n2 result"},
    {"recvmsg", "message", "p1", std::nullopt, "received", "p1 limit result"},
    {"recvmmsg", "message", "p1", std::nullopt, "batch", "p1 limit result"},
    {"iconv", "iconv", "p1 p3 p4", std::nullopt, "iconv", "p1 p3 p4"},
    {"realpath ctime_r asctime_r", "", "", std::nullopt, "line", "result b1"},
    {"fscanf", "scan", "p1 2..", 1, "scanned", "result p1 2.."},
    {"scanf", "scan", "p0 1..", 0, "scanned", "result p0 1.."},
    {"strtok", "", "", std::nullopt, "later_token", "p0 result"},
};

constexpr StringRef Input = "read pread pread64 recv recvfrom readv recvmsg recvmmsg accept accept4 poll ppoll select "
                            "pselect epoll_wait epoll_pwait";
// These may call back into the program.
constexpr StringRef StreamInput =
    "SSL_read SSL_read_ex SSL_peek SSL_peek_ex fread fread_unlocked __fread_chk fgets fgets_unlocked __fgets_chk "
    "getline getdelim __getdelim getc fgetc getchar __uflow fscanf scanf";
constexpr StringRef OtherWaits =
    "pthread_join pthread_cond_wait pthread_cond_timedwait pthread_cond_clockwait pthread_barrier_wait sem_wait "
    "sem_timedwait sleep usleep nanosleep clock_nanosleep pause sigwait waitpid _ZNSt6thread4joinEv "
    "_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE";

bool lists(StringRef list, StringRef name) { return is_contained(split(list, ' '), name); }

// Most fortified functions only add an argument at the end. Those that do more have rules of their own.
StringRef plainName(StringRef name) {
    if (name.consume_front("__isoc99_") || name.consume_front("__isoc23_")) return name;
    bool differs = name.contains("printf") || name.contains("syslog") || name.starts_with("__f");
    if (!differs && name.consume_back("_chk")) name.consume_front("__");
    return name;
}

StringRef calleeOf(const CallBase &call) {
    if (isa<MemIntrinsic>(call))
        return isa<MemSetInst>(call) ? "memset" : isa<MemMoveInst>(call) ? "memmove" : "memcpy";
    const Function *callee = call.getCalledFunction();
    return callee && callee->isDeclarationForLinker() && !isNamesake(call) ? plainName(callee->getName()) : "";
}

Value *argumentOf(CallBase &call, unsigned position, bool isPointer) {
    if (position >= call.arg_size()) return nullptr;
    Value *argument = call.getArgOperand(position);
    if (isPointer) return argument->getType() == PointerType::getUnqual(call.getContext()) ? argument : nullptr;
    IRBuilder<> builder(&call);
    return argument->getType()->isIntegerTy() ? builder.CreateSExtOrTrunc(argument, builder.getInt64Ty()) : nullptr;
}

// Builds one call of the runtime from a rule's words.
class Arguments {
public:
    Arguments(CallBase &call, Checker &checker) : call(call), checker(checker) {}

    // A program may have a function of its own with one of the library's names. If the types differ, this fails.
    // It leaves a gap for `limit` and `result`.
    bool parse(StringRef words) {
        IRBuilder<> builder(&call);
        for (StringRef word : split(words, ' ')) {
            if (word.ends_with("..")) {
                rest = word[0] - '0';
            } else if (word == "limit" || word == "result") {
                gaps[word] = values.size();
                values.push_back(nullptr);
            } else {
                Value *value = word == "0"      ? ConstantPointerNull::get(builder.getPtrTy())
                               : word == "max"  ? builder.getInt64(UINT64_MAX)
                               : word == "one"  ? builder.getInt64(1)
                               : word == "wide" ? builder.getInt64(sizeof(wchar_t))
                               : word == "ten"  ? builder.getInt64(10)
                                                : argumentOf(call, word[1] - '0', word[0] != 'n' && word[0] != 'k');
                if (!value) return false;
                if (word[0] == 'k' && !isa<AllocaInst, GlobalValue>(getUnderlyingObject(values.back()))) {
                    Value *address = builder.CreatePtrToInt(values.back(), builder.getInt64Ty());
                    Value *isNull = builder.CreateICmpULT(address, builder.getInt64(CORDON_NULL_BYTES));
                    value = builder.CreateSelect(isNull, builder.getInt64(0), value);
                }
                values.push_back(word[0] == 'b' ? checker.trueBaseOf(builder, site(), value) : value);
            }
        }
        return true;
    }

    void fill(StringRef gap, Value *value) {
        if (gaps.contains(gap)) values[gaps[gap]] = value;
    }

    CallInst *emit(IRBuilder<> &builder, const Twine &name, Type *result) {
        SmallVector<Type *> types(map_range(values, [](Value *value) { return value->getType(); }));
        SmallVector<AttributeSet> attributes(values.size());
        for (unsigned at = rest.value_or(call.arg_size()); at < call.arg_size(); at++) {
            values.push_back(call.getArgOperand(at));
            attributes.push_back(call.getAttributes().getParamAttrs(at));
        }
        auto *type = FunctionType::get(result, types, rest.has_value());
        CallInst *made = builder.CreateCall(checker.runtime.function(name.str(), type), values);
        made->setAttributes(AttributeList::get(call.getContext(), {}, {}, attributes));
        return made;
    }

    void emitCheck(IRBuilder<> &builder, StringRef check) {
        bool hasNotes = false;
        for (unsigned at = rest.value_or(call.arg_size()); at < call.arg_size(); at++) {
            Value *pointer = call.getArgOperand(at);
            if (pointer->getType() != builder.getPtrTy() || !isa<GetElementPtrInst>(pointer)) continue;
            Value *base = checker.trueBaseOf(builder, site(), pointer);
            Value *null = Constant::getNullValue(pointer->getType());
            if (!std::exchange(hasNotes, true)) checker.runtime.call(builder, "cordon_check_argument", {null, null, null});
            checker.runtime.call(builder, "cordon_check_argument", {site(), pointer, base});
        }
        values.insert(values.begin(), site());
        if (check != "memcpy") return void(emit(builder, "cordon_check_" + check, builder.getVoidTy()));
        call.setArgOperand(1, emit(builder, "cordon_check_memcpy", builder.getPtrTy()));
        // The new source may be the destination.
        call.removeParamAttr(1, Attribute::Alignment);
    }

    Constant *site() { return record ? record : record = checker.siteOf(call); }

    SmallVector<Value *> values;

private:
    CallBase &call;
    Checker &checker;
    Constant *record = nullptr;
    std::optional<unsigned> rest;
    StringMap<size_t> gaps;
};

void apply(const Rule &rule, CallBase &call, Checker &checker) {
    Arguments arguments(call, checker);
    if (!arguments.parse(rule.arguments)) return;
    if (rule.check == "read" || rule.check == "write") {
        checker.checkRange(call, arguments.values[0], arguments.values[1], rule.check == "write");
        return;
    }
    IRBuilder<> builder(&call);
    arguments.emitCheck(builder, rule.check);
}

Value *emitLimit(const FillRule &rule, CallBase &call, Arguments &arguments) {
    IRBuilder<> builder(&call);
    Type *replaced = rule.limited ? call.getArgOperand(*rule.limited)->getType() : builder.getPtrTy();
    Type *type = replaced->isPointerTy() ? replaced : builder.getInt64Ty();
    Value *limit = arguments.emit(builder, "cordon_limit_" + rule.limit, type);
    if (rule.limited) call.setArgOperand(*rule.limited, builder.CreateTruncOrBitCast(limit, replaced));
    return limit;
}

bool isFortified(const CallBase &call) { return call.getCalledOperand()->getName().ends_with("_chk"); }

// `fread` stores part of an item without counting it, and one item may be far too large. So it is made to read bytes.
void readBytes(CallBase &call) {
    const unsigned first = isFortified(call) ? 2 : 1;
    if (call.arg_size() < first + 2) return;
    Value *size = call.getArgOperand(first), *count = call.getArgOperand(first + 1);
    if (size->getType() != call.getType() || count->getType() != call.getType()) return;
    IRBuilder<> builder(&call);
    Constant *one = ConstantInt::get(call.getType(), 1);
    call.setArgOperand(first, one);
    call.setArgOperand(first + 1, builder.CreateMul(size, count));
    builder.SetInsertPoint(afterCall(call));
    Value *divisor = builder.CreateBinaryIntrinsic(Intrinsic::umax, size, one);
    Value *items = builder.CreateUDiv(&call, divisor);
    call.replaceUsesWithIf(items, [&](Use &use) { return use.getUser() != items; });
}

// A fortified call would end the process for a request that the checks can stop, and can name.
void liftFortifiedBound(CallBase &call, Value *site, Value *buffer, const Runtime &runtime) {
    const StringRef callee = calleeOf(call);
    const unsigned at = callee.starts_with("__f") ? 1 : callee.starts_with("recv") ? 3 : call.arg_size() - 1;
    IRBuilder<> builder(&call);
    Value *bound = call.getArgOperand(at);
    call.setArgOperand(at, runtime.call(builder, "cordon_limit_fortified_at", {site, buffer, bound}, bound->getType()));
}

// Returns the argument that says where `recv` and its kin store, or null for a call that only discards its input.
Value *destinationOf(CallBase &call, const Runtime &runtime) {
    Value *given = call.getArgOperand(1), *socket = argumentOf(call, 0, false);
    Value *flags = argumentOf(call, calleeOf(call) == "recvmsg" ? 2 : isFortified(call) ? 4 : 3, false);
    auto *fixed = dyn_cast_or_null<ConstantInt>(flags);
    if (!socket || !flags || (fixed && !(fixed->getZExtValue() & MSG_TRUNC))) return given;
    IRBuilder<> builder(&call);
    Value *discards = runtime.call(builder, "cordon_check_discards", {socket, flags}, builder.getInt1Ty());
    return builder.CreateSelect(discards, Constant::getNullValue(given->getType()), given);
}

void surround(const FillRule &rule, CallBase &call, Checker &checker) {
    Arguments before(call, checker), after(call, checker);
    if (!after.parse(rule.arguments) || (!rule.limit.empty() && !before.parse(rule.limitArguments))) return;
    Value *limit = rule.limit.empty() ? nullptr : emitLimit(rule, call, before), *place = nullptr;
    after.fill("limit", limit);
    IRBuilder<> builder(&call);
    if (rule.limit == "input") {
        Value *buffer = before.values[0], *start[] = {after.site(), buffer, limit, after.values.back()};
        if (isFortified(call)) liftFortifiedBound(call, after.site(), buffer, checker.runtime);
        if (rule.check == "input" && takesInput(call)) {
            place = checker.runtime.call(builder, "cordon_check_place", start, buffer->getType());
            call.setArgOperand(rule.limitArguments[1] - '0', place);
        } else {
            checker.runtime.call(builder, "cordon_check_start", start);
        }
    }
    builder.SetInsertPoint(afterCall(call));
    Value *result = call.getType()->isPointerTy() ? &call : builder.CreateSExtOrTrunc(&call, builder.getInt64Ty());
    after.fill("result", result);
    after.emitCheck(builder, rule.check);
    if (place) checker.runtime.call(builder, "cordon_check_delivery", {before.values[0], place, result, limit});
}

void apply(const FillRule &rule, CallBase &call, Checker &checker) {
    if (!call.getType()->isIntOrPtrTy() || call.isMustTailCall()) return;
    if (calleeOf(call).contains("fread")) readBytes(call);
    if (!calleeOf(call).starts_with("recv")) return surround(rule, call, checker);
    Value *given = call.getArgOperand(1);
    call.setArgOperand(1, destinationOf(call, checker.runtime));
    surround(rule, call, checker);
    IRBuilder<> builder(&call);
    Value *place = call.getArgOperand(1);
    call.setArgOperand(1, builder.CreateSelect(builder.CreateIsNull(place), given, place));
}

// Containment may let a stopped call go ahead, in an object that has grown or in its padding. The old bound must not apply.
void spareContained(CallBase &call, Checker &checker) {
    const StringRef callee = calleeOf(call);
    const bool formats = callee.contains("printf") || callee.contains("syslog");
    const bool isBounded = is_contained({"__snprintf_chk", "__vsnprintf_chk"}, callee);
    if (formats && !isBounded && !is_contained({"__sprintf_chk", "__vsprintf_chk"}, callee)) return;
    const unsigned at = !formats ? call.arg_size() - 1 : isBounded ? 3 : 2;
    IRBuilder<> builder(&call);
    Value *bound = at < call.arg_size() ? call.getArgOperand(at) : nullptr;
    if (bound && bound->getType() == builder.getInt64Ty())
        call.setArgOperand(at, checker.runtime.call(builder, "cordon_check_bound", {checker.siteOf(call), bound}, bound->getType()));
}

} // namespace

void checkLibraryCall(CallBase &call, Checker &checker) {
    // A range of a fixed size has been checked as a load or a store is.
    if (auto *range = dyn_cast<MemIntrinsic>(&call); range && isa<ConstantInt>(range->getLength())) return;
    if (!isChecked(call)) return;
    checker.labelForCrashes(call);
    StringRef callee = calleeOf(call);
    for (const Rule &rule : Rules) {
        if (lists(rule.callees, callee)) apply(rule, call, checker);
    }
    if (isFortified(call) && any_of(Rules, [&](const Rule &rule) { return lists(rule.callees, callee); }))
        spareContained(call, checker);
    for (const FillRule &rule : FillRules) {
        if (lists(rule.callees, callee)) apply(rule, call, checker);
    }
}

bool isChecked(const CallBase &call) {
    auto applies = [callee = calleeOf(call)](const auto &rule) {
        return !callee.empty() && lists(rule.callees, callee);
    };
    return any_of(Rules, applies) || any_of(FillRules, applies);
}

bool checksBuffersOf(const Function &function) {
    auto applies = [callee = plainName(function.getName())](const auto &rule) {
        return rule.check != "release" && rule.check != "landing" && lists(rule.callees, callee);
    };
    return function.isDeclarationForLinker() && (any_of(Rules, applies) || any_of(FillRules, applies));
}

bool takesInput(const CallBase &call) { return lists(Input, calleeOf(call)) || lists(StreamInput, calleeOf(call)); }

bool waits(const CallBase &call) { return lists(Input, calleeOf(call)) || lists(OtherWaits, calleeOf(call)); }

void recogniseOldCall(CallBase &call) {
    auto *callee = dyn_cast<Function>(call.getCalledOperand());
    FunctionType *own = call.getFunctionType();
    if (!callee || !callee->isVarArg() || !callee->arg_empty() || callee->getReturnType() != call.getType()) return;
    call.mutateFunctionType(callee->getFunctionType());
    if (!isChecked(call) && !takesInput(call) && !waits(call)) call.mutateFunctionType(own);
}

void requireWrappedLibraries(Module &module) {
    auto isNeeded = [&](StringRef name) {
        const Function *function = module.getFunction(name);
        return function && function->isDeclaration() && !function->hasExternalWeakLinkage() && !function->use_empty();
    };
    if (none_of(split("SSL_read SSL_read_ex SSL_peek SSL_peek_ex", ' '), isNeeded)) return;
    auto *unwrapped =
        cast<Constant>(module.getOrInsertFunction("SSL_write", Type::getVoidTy(module.getContext())).getCallee());
    appendToUsed(module, {new GlobalVariable(module, unwrapped->getType(), true, GlobalValue::PrivateLinkage, unwrapped,
                                             "cordon.needs")});
}

} // namespace cordon
