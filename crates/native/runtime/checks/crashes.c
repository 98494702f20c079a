/* An access to an unmapped address passes its check, because its shadow is zero. The processor stops it instead, and
 * the instruction's address leads to its site. */
#include <pthread.h>
#include <signal.h>
#include <ucontext.h>

#include "../base/next.h"
#include "checks.h"

#pragma weak cordon_replay_crash

__thread bool cordon_is_null_access;
/* The crash that the program's own handler is dealing with. */
static __thread struct cordon_fault pending;
/* Whether a check has named it, and whether a replay has been told of it. */
static __thread bool is_foreseen, is_told;
static __thread uint64_t registers_at_crash;
/* The thread has saved its signal mask with `sigsetjmp`, so a handler has somewhere to jump to. */
static __thread bool has_landing;

void cordon_check_landing(const struct cordon_site *site, size_t saves_mask) {
    (void)site;
    has_landing |= saves_mask != 0;
}

/* A replay sees what the handler does. A live server cannot go back from a handler that only reports the crash, so
 * it asks for that replay first, unless the thread seems ready to recover. */
void cordon_foresee_crash(struct cordon_fault fault, int signal) {
    bool may_recover = cordon_has_crash_handler(signal) && !(roles_of(fault.site) & NAMED_SITE);
    if (may_recover && (has_landing || cordon_replay_crash)) {
        if (!is_foreseen && !is_told) pending = fault, is_foreseen = true;
        return;
    }
    cordon_may_recover = may_recover;
    cordon_is_null_access = signal == SIGSEGV;
    cordon_raise(fault, false);
}

static struct cordon_fault refused_access(const greg_t *registers) {
    enum { PAGE_FAULT = 14, PAGE_FAULT_WRITES = 2, PAGE_FAULT_FETCHES = 16 };
    bool write = registers[REG_ERR] & PAGE_FAULT_WRITES;
    struct cordon_fault fault = {.kind = CORDON_WILD, .site = cordon_site_of_crash(registers), .write = write};
    if (!fault.site) fault.site = cordon_site_of_library_call((const char *)registers[REG_RIP]);
    const char *address = (const char *)registers[REG_CR2];
    struct object request;
    /* A call through a spoiled pointer lands there only by the luck of one start-up's addresses. */
    bool is_access = registers[REG_TRAPNO] == PAGE_FAULT && !(registers[REG_ERR] & PAGE_FAULT_FETCHES);
    if (is_access && cordon_find_request(address, &request)) {
        fault.kind = CORDON_BOUNDS, fault.object = request.key;
        fault.extent = address + 1 - (request.start + request.bytes);
    }
    return fault;
}

static const greg_t *registers_of(const void *context) { return ((const ucontext_t *)context)->uc_mcontext.gregs; }

static uint64_t digest_of(const greg_t *registers) {
    uint64_t digest = 0;
    for (int at = 0; at <= REG_RIP; at++) digest = (digest + registers[at]) * 0x9e3779b97f4a7c15;
    return digest;
}

/* A program may fault on purpose, and recover in its handler. So unless a signature names the site, the fault is
 * raised only once the signal is about to end the process. */
void cordon_check_crash(int number, const void *context, bool is_fatal) {
    if (!cordon_is_armed()) return;
    if (context && !is_told) {
        if (number == SIGSEGV && !is_foreseen) pending = refused_access(registers_of(context));
        registers_at_crash = digest_of(registers_of(context));
    }
    if (!pending.site) return;
    if (is_fatal || roles_of(pending.site) & SITE_OF_WILD) {
        struct cordon_fault fault = pending;
        pending.site = 0, is_foreseen = is_told = false;
        cordon_raise(fault, false);
    } else if (context && cordon_replay_crash && !is_told) {
        is_told = true;
        cordon_replay_crash(&pending, false);
    }
}

void cordon_check_recovery(const void *context) {
    if (!context) cordon_withdraw_crash(), cordon_forget_calls();
    if (!pending.site) return;
    /* The same access can succeed if the handler has mapped its page. A null pointer or a division cannot. */
    bool tries_again = context && digest_of(registers_of(context)) == registers_at_crash;
    if (tries_again && is_foreseen) return;
    if (is_told) cordon_replay_crash(&pending, true);
    is_foreseen = is_told = false;
}

/* The kernel runs no handler for a crash whose signal is blocked, and workers often block every signal. */
static const sigset_t *without_crashes(const sigset_t *given, sigset_t *others) {
    if (!given) return NULL;
    *others = *given;
    sigdelset(others, SIGSEGV);
    sigdelset(others, SIGFPE);
    return others;
}

#define WRAP_MASK(name)                                                                                       \
    WRAPPER int name(int how, const sigset_t *given, sigset_t *previous) {                                    \
        return NEXT(name)(how, how == SIG_UNBLOCK ? given : without_crashes(given, &(sigset_t){0}), previous); \
    }
WRAP_MASK(sigprocmask)
WRAP_MASK(pthread_sigmask)

WRAPPER int pthread_attr_setsigmask_np(pthread_attr_t *attributes, const sigset_t *given) {
    return NEXT(pthread_attr_setsigmask_np)(attributes, without_crashes(given, &(sigset_t){0}));
}
