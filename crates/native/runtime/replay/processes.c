/* The server's forks and signals. */
#include "replay.h"

#include <dlfcn.h>
#include <linux/capability.h>
#include <pthread.h>
#include <sched.h>
#include <threads.h>
#include <unistd.h>

void set_signal_mask(uint64_t mask) { RAW(rt_sigprocmask, SIG_SETMASK, &mask, NULL, sizeof mask); }

void set_handler(int signal, void *handler) {
    /* This borrows the C library's routine for returning from a handler. */
    struct kernel_action action = {0};
    RAW(rt_sigaction, SIGSYS, NULL, &action, sizeof action.mask);
    action.handler = (uint64_t)handler;
    action.flags |= SA_ONSTACK;
    must(RAW(rt_sigaction, signal, &action, NULL, sizeof action.mask), "handle a signal");
}

/* No other program may run. On a machine that has everything, each seems to, and succeeds with no output. */
static bool finds_program(void) {
    tell(MESSAGE_EXEC, 0, 0, -1);
    return world->dozing && finds("program");
}

static long answer_execve(const struct call *call) {
    (void)call;
    if (finds_program()) _exit(0);
    return -EACCES;
}

/* A server that isolates a session carries on as if it had, since the sandbox has nothing to keep the session from. */
#define ISOLATING (CLONE_NEWCGROUP | CLONE_NEWIPC | CLONE_NEWNET | CLONE_NEWNS | CLONE_NEWUTS)

static long check_isolation(long flags) { return flags && !is_privileged(CAP_SYS_ADMIN) ? -EPERM : 0; }

static long answer_unshare(const struct call *call) { return call->args[0] & ~ISOLATING ? -ENOSYS : check_isolation(call->args[0]); }

/* The supervisor ends a replay at its own limit on tasks, so this error is the host's, and no real server's. */
static void note_if_host_is_full(long error) {
    if (error == EAGAIN) tell(MESSAGE_REFUSED, SYS_clone, REFUSED_BY_HOST, -1);
}

static __typeof__(&pthread_create) real_pthread_create;
static __typeof__(&thrd_create) real_thrd_create;

/* `dlsym` clears what `dlerror` has to tell, so only a thread that an earlier constructor makes may wait for this. */
__attribute__((constructor)) static void find_makers_of_threads(void) {
    real_pthread_create = dlsym(RTLD_NEXT, "pthread_create");
    real_thrd_create = dlsym(RTLD_NEXT, "thrd_create");
}

/* A new thread is not diverted. These also fail for a stack that is too large, but then with another `errno`. */
EXPORTED int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*work)(void *), void *argument) {
    if (!real_pthread_create) find_makers_of_threads();
    const int result = real_pthread_create(thread, attributes, work, argument);
    if (result == EAGAIN) note_if_host_is_full(errno);
    return result;
}

EXPORTED int thrd_create(thrd_t *thread, thrd_start_t work, void *argument) {
    if (!real_thrd_create) find_makers_of_threads();
    const int result = real_thrd_create(thread, work, argument);
    if (result != thrd_success) note_if_host_is_full(errno);
    return result;
}

static long answer_fork(const struct call *call) {
    const long *args = call->args;
    const long isolation = call->number == SYS_clone ? args[0] & (ISOLATING | CLONE_NEWPID) : 0;
    if (check_isolation(isolation)) return -EPERM;
    /* A child that borrows its parent's memory could only run another program. */
    const bool spawns = call->number == SYS_clone && call->args[0] & CLONE_VM;
    const bool plain = call->number != SYS_clone || spawns;
    if (spawns && !finds_program()) return -EACCES;
    const uint64_t ordinal = __atomic_add_fetch(&world->forks, 1, __ATOMIC_RELAXED);
    if (replaying) share_memory_again(), share_changes();
    const int child = begin_fork();
    share_locks(child);
    /* A handler must not hear of the child before its id is known. */
    uint64_t mask = 0;
    RAW(rt_sigprocmask, SIG_BLOCK, &(uint64_t){UINT64_MAX}, &mask, sizeof mask);
    long result = plain ? RAW(clone, SIGCHLD) : RAW(clone, args[0] & ~isolation, args[1], args[2], args[3], args[4]);
    note_if_host_is_full(-result);
    result = finish_fork(child, result);
    set_signal_mask(mask);
    if (result > 0) __atomic_add_fetch(&world->children, 1, __ATOMIC_RELAXED);
    if (result == 0 && spawns) _exit(0);
    if (result == 0) cancel_timers();
    if (result == 0 && isolation & CLONE_NEWPID) become_init();
    if (result == 0 && !replaying) tell(MESSAGE_FORKED, RAW(getpid), ordinal, -1);
    return result;
}

extern pid_t __fork(void);

/* These waits are outside the C library's fork, whose handlers hold locks that a snapshot must find free. */
EXPORTED pid_t fork(void) {
    /* This server needs several processes at once, so each replay does the rest of start-up itself. */
    if (!replaying && world->forks + 1 == settings.snapshot_fork) {
        tell(MESSAGE_WAITING, RAW(getpid), 0, -1);
        while (!replaying) RAW(ppoll, NULL, 0, NULL);
    }
    const pid_t child = __fork();
    /* The clock moves only once everything sleeps, so in start-up the child always goes first. The first
     * worker of a server thus becomes the snapshot on every host, and no other need be started. */
    const uint64_t deadline = uptime_ns() + SECOND_NS / 1000;
    while (child > 0 && !replaying && sleep_until(deadline) == -EINTR) {}
    return child;
}

/* The C library knows each thread by the real id that it had at first, and the server by what `gettid` said. */
long signal_thread(long process, int thread, long signal) {
    const long result = RAW(tgkill, process, thread == virtual_thread ? RAW(gettid) : current_thread_id(thread), signal);
    return result == -ESRCH ? RAW(tgkill, process, real_id(thread), signal) : result;
}

/* In a replay the supervisor allows only signals to the replay's own processes. In start-up nothing
 * watches, so a signal to any other process is dropped. Nothing watches a session's opening either. */
static long answer_kill(const struct call *call) {
    const long process = real_id((int)call->args[0]);
    if (!replaying && process != RAW(getpid)) return 0;
    if (opens_session && process != RAW(getpid) && !is_of_replay((int)call->args[0])) return -ENOSYS;
    const long result = call->number == SYS_kill ? RAW(kill, process, call->args[1])
                                                 : signal_thread(process, (int)call->args[1], call->args[2]);
    if (result != -EPERM) return result;
    return is_of_replay((int)call->args[0]) ? -ESRCH : -ENOSYS;
}

static void (*informed_handlers[WAKE_SIGNAL])(int, siginfo_t *, void *);

static void inform_handler(int signal, siginfo_t *about, void *context) {
    translate_sender(about);
    informed_handlers[signal](signal, about, context);
}

/* The C library keeps the first real-time signals for `setuid` and `pthread_cancel`, and checks their sender. */
bool has_sender(int signal) {
    return signal == SIGCHLD || signal == SIGHUP || signal == SIGINT || signal == SIGQUIT || signal == SIGTERM ||
           signal == SIGALRM || signal == SIGUSR1 || signal == SIGUSR2 || (signal >= __SIGRTMIN && signal < WAKE_SIGNAL);
}

static long answer_sigaction(const struct call *call) {
    struct kernel_action action = {0};
    const int signal = (int)call->args[0];
    if (signal == SIGSYS || signal == WAKE_SIGNAL) {
        if (call->args[2]) memcpy((void *)call->args[2], &action, sizeof action);
        return 0;
    }
    if (call->args[1]) memcpy(&action, (void *)call->args[1], sizeof action);
    action.mask &= ~RESERVED_SIGNALS;
    const uint64_t informed = has_sender(signal) ? (uint64_t)informed_handlers[signal] : 0;
    if (has_sender(signal) && action.flags & SA_SIGINFO && action.handler > (uint64_t)SIG_IGN)
        informed_handlers[signal] = (void *)action.handler, action.handler = (uint64_t)inform_handler;
    struct kernel_action *earlier = (void *)call->args[2];
    const long result = RAW(rt_sigaction, signal, call->args[1] ? &action : NULL, earlier, call->args[3]);
    if (result == 0 && earlier && earlier->handler == (uint64_t)inform_handler) earlier->handler = informed;
    return result;
}

/* The kernel restores the mask from the context when the handler returns, so that is what must change. */
static long answer_sigprocmask(const struct call *call) {
    uint64_t *mask = (uint64_t *)&call->context->uc_sigmask;
    const uint64_t before = *mask;
    if (call->args[1]) {
        const uint64_t given = *(uint64_t *)call->args[1] & ~RESERVED_SIGNALS;
        switch ((int)call->args[0]) {
        case SIG_BLOCK: *mask |= given; break;
        case SIG_UNBLOCK: *mask &= ~given; break;
        case SIG_SETMASK: *mask = given; break;
        default: return -EINVAL;
        }
    }
    if (call->args[2]) *(uint64_t *)call->args[2] = before;
    return 0;
}

const struct diversion process_calls[] = {
    /* A new thread is not diverted. */
    {.number = SYS_clone, answer_fork, .argument = 0, .mask = ~(THREAD_FLAGS | CLONE_PARENT_SETTID | CLONE_CHILD_SETTID)},
    {.number = SYS_fork, answer_fork},
    {.number = SYS_vfork, answer_fork},
    {.number = SYS_unshare, answer_unshare},
    {.number = SYS_execve, answer_execve},
    {.number = SYS_kill, answer_kill},
    {.number = SYS_tgkill, answer_kill},
    {.number = SYS_rt_sigaction, answer_sigaction},
    {.number = SYS_rt_sigprocmask, answer_sigprocmask},
    {0},
};
