/* Signals and jumps. Signals' handlers and masks are remembered, but no handler ever runs. */
#include <cordon.h>
#include <errno.h>
#include <signal.h>

static struct sigaction actions[NSIG];
static sigset_t blocked;

static int is_signal(int number) { return number > 0 && number < NSIG ? 1 : (errno = EINVAL, 0); }
#define BITS(set) (set)->__val[0]

int sigemptyset(sigset_t *set) { return *set = (sigset_t){0}, 0; }
int sigfillset(sigset_t *set) { return *set = (sigset_t){~(3ul << 31)}, 0; }
int sigaddset(sigset_t *set, int number) { return is_signal(number) ? BITS(set) |= 1ul << (number - 1), 0 : -1; }
int sigdelset(sigset_t *set, int number) { return is_signal(number) ? BITS(set) &= ~(1ul << (number - 1)), 0 : -1; }
int sigismember(const sigset_t *set, int number) { return is_signal(number) ? BITS(set) >> (number - 1) & 1 : -1; }

int sigprocmask(int how, const sigset_t *set, sigset_t *old) {
    if (set && (unsigned)how > SIG_SETMASK) return errno = EINVAL, -1;
    unsigned long before = BITS(&blocked);
    if (set) BITS(&blocked) = how == SIG_BLOCK ? before | BITS(set) : how == SIG_UNBLOCK ? before & ~BITS(set) : BITS(set);
    if (old) BITS(old) = before;
    return 0;
}
int pthread_sigmask(int how, const sigset_t *set, sigset_t *old) { return sigprocmask(how, set, old) ? EINVAL : 0; }

/* The instrumenter replaces setjmp with a call of this function, followed by a point at which to
 * resume. */
void cordon_setjmp(long *buffer, void *frame, int place, int saves_mask) {
    buffer[0] = (long)frame, buffer[1] = place, buffer[2] = saves_mask, buffer[3] = BITS(&blocked);
}
void longjmp(long *buffer, int value) {
    if (buffer[2]) BITS(&blocked) = buffer[3];
    cordon_longjmp(buffer[0], buffer[1], value);
}
void _longjmp(long *buffer, int value) { longjmp(buffer, value); }
void siglongjmp(long *buffer, int value) { longjmp(buffer, value); }

int sigaction(int number, const struct sigaction *action, struct sigaction *old) {
    if (!is_signal(number) || (action && (number == SIGKILL || number == SIGSTOP))) return errno = EINVAL, -1;
    struct sigaction before = actions[number];
    if (action) actions[number] = *action, cordon_set_handled(number, action->sa_handler != SIG_DFL && action->sa_handler != SIG_IGN);
    if (old) *old = before;
    return 0;
}

sighandler_t signal(int number, sighandler_t handler) {
    struct sigaction old;
    return sigaction(number, &(struct sigaction){.sa_handler = handler}, &old) ? SIG_ERR : old.sa_handler;
}

/* Ending the program is not a memory fault. But a handler could keep it running. */
void abort(void) {
    cordon_log_call("abort() ", "");
    if (actions[SIGABRT].sa_handler != SIG_DFL) cordon_diverge("a handler for SIGABRT");
    cordon_exit();
}
void __assert_fail(const char *claim, const char *file, unsigned line, const char *function) {
    cordon_log_call("__assert_fail() ", claim), abort();
}

int raise(int number) {
    if (number == SIGABRT) abort();
    cordon_unsupported();
}
