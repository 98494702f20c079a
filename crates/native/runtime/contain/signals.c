/* A signal handler's stores must survive a rewind, and it may interrupt the log at any instruction. So every
 * handler runs inside one that gives up the checkpoint, and takes no new one. */
#include <signal.h>

#include "descriptors.h"
#include "next.h"
#include "undo.h"

/* On x86-64 the kernel passes all three arguments to every handler. */
typedef void (*handler)(int, siginfo_t *, void *);
typedef void (*any_function)(void);

static handler handlers[NSIG];

static void on_signal(int number, siginfo_t *information, void *context) {
    handler own = __atomic_load_n(&handlers[number], __ATOMIC_ACQUIRE);
    cordon_undo_abandon();
    if (!cordon_contain_enabled) return own(number, information, context);
    cordon_undo_pause();
    own(number, information, context);
    cordon_undo_abandon();
    cordon_undo_unpause();
}

static bool is_function(sighandler_t given) { return given != SIG_DFL && given != SIG_IGN && given != SIG_ERR; }

/* Returns what to install for `given`. A signal that refuses a handler never reaches it, so a failure needs no
 * putting back. */
static sighandler_t enclose(int number, sighandler_t given) {
    if (!is_function(given) || given == (sighandler_t)(any_function)on_signal) return given;
    __atomic_store_n(&handlers[number], (handler)(any_function)given, __ATOMIC_RELEASE);
    return (sighandler_t)(any_function)on_signal;
}

static sighandler_t reveal(sighandler_t installed, handler enclosed) {
    return installed == (sighandler_t)(any_function)on_signal ? (sighandler_t)(any_function)enclosed : installed;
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
    return result;
}

#define WRAP_SIGNAL(name)                                                   \
    WRAPPER sighandler_t name(int number, sighandler_t given) {             \
        if (number <= 0 || number >= NSIG) return NEXT(name)(number, given); \
        handler enclosed = handlers[number];                                \
        return reveal(NEXT(name)(number, enclose(number, given)), enclosed); \
    }
WRAP_SIGNAL(signal)
WRAP_SIGNAL(__sysv_signal)
