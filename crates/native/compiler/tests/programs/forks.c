/* Correct programs with threads that fork. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "probe.h"

static volatile bool signals_during_fork;
static char notes[4096];

static void signal_now(void) {
    if (signals_during_fork) (void)raise(SIGUSR1);
}

/* A handler that is registered before the runtime's runs after it, just as the fork begins. */
int __real_pthread_atfork(void (*)(void), void (*)(void), void (*)(void));
int __wrap_pthread_atfork(void (*before)(void), void (*in_parent)(void), void (*in_child)(void)) {
    __real_pthread_atfork(signal_now, NULL, NULL);
    return __real_pthread_atfork(before, in_parent, in_child);
}

static void fork_and_wait(void) {
    if (!fork()) _exit(fflush(NULL));
    EXPECT(wait(NULL) > 0);
}

static void *idle(void *unused) { return pause(), unused; }
static void take_notes(int signal) { memset(opaque(notes), signal, number(sizeof notes)); } // NOLINT(bugprone-signal-handler)

CASE(a_signal_comes_during_a_fork) {
    EXPECT(!pthread_create(&(pthread_t){0}, NULL, idle, NULL) && signal(SIGUSR1, take_notes) != SIG_ERR);
    signals_during_fork = true;
    fork_and_wait();
    EXPECT(*notes == SIGUSR1);
}

static _Atomic pid_t flusher;
static _Atomic bool holds_stream, will_fork;

static void await_blocking(pid_t thread) {
    char path[64], call[8] = "";
    (void)snprintf(path, sizeof path, "/proc/self/task/%d/syscall", thread);
    while (atoi(call) != SYS_futex) {
        long file = syscall(SYS_open, path, 0);
        EXPECT(syscall(SYS_read, file, call, sizeof call - 1) > 0 && !syscall(SYS_close, file));
    }
}

static void *allocate_under_a_streams_lock(void *stream) {
    flockfile(stream);
    holds_stream = true;
    while (!will_fork) sched_yield();
    await_blocking(getpid());
    void *block = malloc(number(100000));
    funlockfile(stream);
    return block;
}

static void *flush_all(void *unused) {
    flusher = syscall(SYS_gettid);
    (void)fflush(NULL);
    return unused;
}

CASE(a_fork_meets_a_flush_and_a_reader) {
    EXPECT(!pthread_create(&(pthread_t){0}, NULL, allocate_under_a_streams_lock, stdin));
    while (!holds_stream) sched_yield();
    EXPECT(!pthread_create(&(pthread_t){0}, NULL, flush_all, NULL));
    while (!flusher) sched_yield();
    await_blocking(flusher);
    will_fork = true;
    fork_and_wait();
}

CASE(advice_ends_with_a_large_block) {
    enum { BYTES = 64 << 20 };
    for (int turn = 0; turn < 2; turn++) {
        char *secret = opaque(aligned_alloc(4096, BYTES));
        EXPECT(!madvise(secret, BYTES, turn ? MADV_WIPEONFORK : MADV_DONTFORK));
        free(secret);
        volatile char *table = opaque(aligned_alloc(4096, BYTES));
        *table = 1;
        int status = 1;
        const pid_t child = fork();
        if (!child) _exit(*table != 1);
        EXPECT(waitpid(child, &status, 0) == child && !status);
    }
}
