/* Start-up, forks, and noticing that the agent has new signatures. */
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "checks.h"

__attribute__((aligned(PAGE_BYTES))) volatile uint64_t cordon_generation_page[512];
static volatile uint64_t generation_seen;
static cordon_lock refresh_lock;
__thread volatile bool cordon_is_arming;

void cordon_give_up(const char *message) {
    syscall(SYS_write, STDERR_FILENO, message, strlen(message));
    abort();
}

/* Other threads wait here, so that none handles input under the old signatures. */
static __attribute__((noinline, cold)) void refresh(void) {
    if (cordon_is_arming) return;
    const uint64_t signals = hold_signals();
    cordon_is_arming = true;
    int saved_errno = errno;
    lock(&refresh_lock);
    if (cordon_generation_page[0] != generation_seen) generation_seen = cordon_live_refresh();
    unlock(&refresh_lock);
    errno = saved_errno;
    cordon_is_arming = false;
    release_signals(signals);
}

void cordon_poll(void) {
    if (UNLIKELY(cordon_generation_page[0] != generation_seen)) refresh();
}

/* A child must not inherit a lock that another thread holds. This is the order in which they may nest. */
static cordon_lock *const locks[] = {&refresh_lock,      &cordon_units_lock,      &cordon_globals_lock,
                                     &cordon_pools_lock, &cordon_quarantine_lock, &cordon_threads_lock,
                                     &cordon_coroutines_lock};
enum { LOCK_COUNT = sizeof locks / sizeof locks[0] };

/* The C library's lock on its list of streams. It is recursive. */
void _IO_list_lock(void);
void _IO_list_unlock(void);
void _IO_list_resetlock(void);

static __thread struct {
    bool has_threads;
    uint64_t signals;
} forking;

/* A stream's reader may be waiting for the heap, and `fork` will wait for the list of streams, so that comes first. */
static void before_fork(void) {
    forking.has_threads = !__libc_single_threaded;
    if (forking.has_threads) {
        _IO_list_lock();
        forking.signals = hold_signals();
    }
    cordon_is_arming = true;
    for (size_t at = 0; at < LOCK_COUNT; at++) lock(locks[at]);
    cordon_heap_lock_all();
}

static void after_fork(void release_streams(void)) {
    cordon_heap_unlock_all();
    for (size_t at = LOCK_COUNT; at--;) unlock(locks[at]);
    cordon_is_arming = false;
    if (!forking.has_threads) return;
    release_streams();
    release_signals(forking.signals);
}

static void after_fork_in_parent(void) { after_fork(_IO_list_unlock); }

static void after_fork_in_child(void) {
    cordon_forget_other_threads();
    after_fork(_IO_list_resetlock);
}

static void start(int argument_count, char **arguments, char **environment) {
    (void)argument_count;
    (void)arguments;
    /* The C library has not yet set this, and live/ reads it. */
    if (!environ) environ = environment;
    cordon_limits_start();
    cordon_shadow_start();
    cordon_heap_start_once();
    cordon_wrappers_start();
    cordon_malloc_start();
    cordon_threads_start();
    cordon_depth_start();
    pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child);
    cordon_live_start();
}

/* This runs before the constructors of the program and of all its libraries. */
__attribute__((section(".preinit_array"), used)) static void (*const run_first)(int, char **, char **) = start;

/* Locking the shadow in memory must not fill it. */
REPLACES_LIBC int mlockall(int flags) { return (int)syscall(SYS_mlockall, flags | MCL_ONFAULT); }
