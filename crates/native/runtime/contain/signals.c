/* A signal handler's stores must survive a rewind, and it may interrupt the log at any instruction. So every
 * handler runs inside one that gives up the checkpoint, and takes no new one. */
#include <signal.h>
#include <sys/mman.h>

#include "../base/next.h"
#include "../record/descriptors.h"
#include "../judge/judge.h"
#include "undo.h"

/* On x86-64 the kernel passes all three arguments to every handler. */
typedef void (*handler)(int, siginfo_t *, void *);
typedef void (*any_function)(void);

/* Each of the program's handlers has an entry of its own, whose address the kernel keeps in its place. So a child of
 * `vfork`, which shares this table, changes none of its parent's. The first entries are by signal, and are used only
 * once the others have run out. */
#define ENTRY_COUNT 256
#define ENTRY_BYTES 16
#define QUOTE(text) #text
#define TEXT_OF(macro) QUOTE(macro)
static handler handlers[ENTRY_COUNT];
extern const char cordon_signal_entries[] __attribute__((visibility("hidden")));
__asm__(".pushsection cordon_runtime, \"ax\", @progbits\n"
        ".balign " TEXT_OF(ENTRY_BYTES) "\n"
        "cordon_signal_entries:\n"
        ".set .Lentry, 0\n"
        ".rept " TEXT_OF(ENTRY_COUNT) "\n"
        ".cfi_startproc\n"
        "mov $.Lentry, %ecx\n"
        "jmp on_signal\n"
        ".cfi_endproc\n"
        ".balign " TEXT_OF(ENTRY_BYTES) "\n"
        ".set .Lentry, .Lentry + 1\n"
        ".endr\n"
        ".popsection");

static size_t entry_of(sighandler_t installed) { return ((uintptr_t)installed - (uintptr_t)cordon_signal_entries) / ENTRY_BYTES; }
static bool is_entry(sighandler_t installed) { return entry_of(installed) < ENTRY_COUNT; }

/* This stands for SIG_DFL. */
static void on_unhandled(int number, siginfo_t *information, void *context);

/* The checks can name the first two. The others are only reported, and so only watched under `cordon run`. */
static bool is_checked(int number) { return number == SIGSEGV || number == SIGFPE; }
static bool is_crash(int number) { return is_checked(number) || (cordon_table && (number == SIGABRT || number == SIGBUS || number == SIGILL)); }

/* The kernel can run no handler on a stack that has run out. Each further thread would need a mapping of its own. */
static bool has_spare_stack;

static void add_spare_stack(void) {
    enum { SPARE_BYTES = 1 << 20, GUARD_BYTES = 4096 };
    stack_t present;
    if (sigaltstack(NULL, &present) || !(present.ss_flags & SS_DISABLE)) return;
    char *memory = mmap(NULL, SPARE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED || mprotect(memory, GUARD_BYTES, PROT_NONE)) return;
    has_spare_stack = !sigaltstack(&(stack_t){memory + GUARD_BYTES, 0, SPARE_BYTES - GUARD_BYTES}, NULL);
}

/* The checks must see a crash even if the program has no handler for it. */
static void watch_crash(int number) {
    struct sigaction action;
    if (NEXT(sigaction)(number, NULL, &action)) return;
    if (action.sa_handler == SIG_DFL) action = (struct sigaction){.sa_sigaction = on_unhandled, .sa_flags = has_spare_stack ? SA_ONSTACK : 0};
    action.sa_flags |= SA_SIGINFO;
    if (is_entry(action.sa_handler) || action.sa_sigaction == on_unhandled) NEXT(sigaction)(number, &action, NULL);
}

__attribute__((constructor(101))) static void watch_crashes(void) {
    if (cordon_table) add_spare_stack();
    for (int number = 1; number < NSIG; number++)
        if (is_crash(number)) watch_crash(number);
}

void cordon_guard_broken_pipes(void) {
    struct sigaction action;
    if (NEXT(sigaction)(SIGPIPE, NULL, &action) || action.sa_handler != SIG_DFL) return;
    NEXT(sigaction)(SIGPIPE, &(struct sigaction){.sa_sigaction = on_unhandled, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL);
}

bool cordon_has_crash_handler(int number) {
    struct sigaction action;
    return !NEXT(sigaction)(number, NULL, &action) && is_entry(action.sa_handler);
}

/* A faulting instruction runs again once the handler returns. */
static void crash_by_default(int number, bool is_sent) {
    NEXT(signal)(number, SIG_DFL);
    if (is_sent) (void)raise(number);
}

static void run_handler(handler own, int number, siginfo_t *information, void *context) {
    cordon_stack_wake();
    cordon_undo_abandon();
    cordon_batch_settle(); /* The handler may read from the same clients. */
    if (!cordon_contain_enabled) return own(number, information, context);
    cordon_undo_pause();
    const bool is_outermost = cordon_log.pauses == 1;
    if (is_outermost) cordon_log.handler_frame = (const char *)THIS_FRAME;
    own(number, information, context);
    if (is_outermost) cordon_log.handler_frame = NULL;
    cordon_undo_abandon();
    cordon_undo_unpause();
}

static void deliver(handler own, int number, siginfo_t *information, void *context) {
    const bool is_caused = is_crash(number) && information->si_code > 0;
    if (is_crash(number)) watch_crash(number); /* SA_RESETHAND may have just removed this handler. */
    if (is_caused && number == SIGSEGV && cordon_skip_store(context)) return cordon_check_recovery(NULL);
    if (is_checked(number)) {
        cordon_undo.crash_mask = &((ucontext_t *)context)->uc_sigmask;
        cordon_check_crash(number, is_caused ? context : NULL, !own);
        cordon_undo.crash_mask = NULL;
    }
    /* An operator or a supervisor may send the same signals. */
    if (is_caused || (is_crash(number) && cordon_table && information->si_pid == getpid())) cordon_report_crash(number, context, !own);
    if (is_crash(number) && !own) return crash_by_default(number, !is_caused || (number == SIGBUS && information->si_code == BUS_MCEERR_AO));
    if (!own) {
        /* This is SIGPIPE, just after the system call that has the descriptor as its first argument. */
        if (!cordon_was_cut((int)((ucontext_t *)context)->uc_mcontext.gregs[REG_RDI])) crash_by_default(number, true);
        return;
    }
    run_handler(own, number, information, context);
    /* A handler that has put the default action back returns only to end the process. */
    if (is_crash(number) && cordon_table && cordon_has_crash_handler(number)) cordon_note_handler_return(number);
    if (is_caused && is_checked(number)) cordon_check_recovery(context);
}

__attribute__((used)) static void on_signal(int number, siginfo_t *information, void *context, unsigned entry) {
    deliver(__atomic_load_n(&handlers[entry], __ATOMIC_ACQUIRE), number, information, context);
}

static void on_unhandled(int number, siginfo_t *information, void *context) { deliver(NULL, number, information, context); }

static bool is_function(sighandler_t given) { return given != SIG_DFL && given != SIG_IGN && given != SIG_ERR && given != SIG_HOLD; }

static size_t entry_for(int number, handler given) {
    for (size_t entry = NSIG; entry < ENTRY_COUNT; entry++) {
        handler known = NULL;
        if (__atomic_compare_exchange_n(&handlers[entry], &known, given, false, __ATOMIC_RELEASE, __ATOMIC_RELAXED) || known == given)
            return entry;
    }
    __atomic_store_n(&handlers[number], given, __ATOMIC_RELEASE);
    return number;
}

/* Returns what to install for `given`. A signal that refuses a handler never reaches it, so a failure needs no
 * putting back. */
static sighandler_t enclose(int number, sighandler_t given) {
    if (!is_function(given) || is_entry(given)) return given;
    return (sighandler_t)(cordon_signal_entries + entry_for(number, (handler)(any_function)given) * ENTRY_BYTES);
}

/* `enclosed` is what the signal's own entry had before this call. */
static sighandler_t reveal(sighandler_t installed, handler enclosed) {
    if (installed == (sighandler_t)(any_function)on_unhandled) return SIG_DFL;
    if (!is_entry(installed)) return installed;
    return (sighandler_t)(any_function)(entry_of(installed) < NSIG ? enclosed : handlers[entry_of(installed)]);
}

WRAPPER int sigaction(int number, const struct sigaction *action, struct sigaction *previous) {
    if (number <= 0 || number >= NSIG) return NEXT(sigaction)(number, action, previous);
    handler enclosed = handlers[number];
    struct sigaction installed;
    if (action) {
        installed = *action;
        installed.sa_handler = enclose(number, action->sa_handler);
    }
    int result = NEXT(sigaction)(number, action ? &installed : NULL, previous);
    if (!result && previous) previous->sa_handler = reveal(previous->sa_handler, enclosed);
    if (is_crash(number) && action) watch_crash(number);
    if (number == SIGTERM && action && !result) cordon_note_termination_handler(is_function(installed.sa_handler));
    return result;
}

#define WRAP_SIGNAL(linkage, name)                                                         \
    linkage sighandler_t name(int number, sighandler_t given) {                            \
        if (number <= 0 || number >= NSIG) return NEXT(name)(number, given);               \
        handler enclosed = handlers[number];                                               \
        sighandler_t previous = NEXT(name)(number, enclose(number, given));                \
        if (is_crash(number)) watch_crash(number);                                         \
        if (number == SIGTERM) cordon_note_termination_handler(is_function(given));        \
        return reveal(previous, enclosed);                                                 \
    }
WRAP_SIGNAL(WRAPPER, signal)
WRAP_SIGNAL(WRAPPER, __sysv_signal)
WRAP_SIGNAL(WRAPPER, sysv_signal)
WRAP_SIGNAL(WRAPPER, bsd_signal)
WRAP_SIGNAL(WRAPPER, ssignal)
/* A library may well have a variable of this name, which an exported function would replace. */
#pragma clang diagnostic ignored "-Wdeprecated-declarations"
WRAP_SIGNAL(__attribute__((weak, visibility("hidden"))), sigset)
