/* Start-up and forks. */
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "checks.h"

cordon_lock cordon_refresh_lock;
__thread volatile bool cordon_is_arming;

void cordon_give_up(const char *message) {
    syscall(SYS_write, STDERR_FILENO, message, strlen(message));
    abort();
}

/* A child must not inherit a lock that another thread holds. This is the order in which they may nest. */
static cordon_lock *const locks[] = {&cordon_refresh_lock, &cordon_units_lock, &cordon_globals_lock,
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
    cordon_levels_forked();
    after_fork(_IO_list_resetlock);
}

void cordon_checks_start(void) {
    cordon_limits_start();
    cordon_shadow_start();
    cordon_heap_start_once();
    cordon_wrappers_start();
    cordon_malloc_start();
    cordon_threads_start();
    cordon_depth_start();
    pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child);
}

/* Locking the shadow in memory must not fill it. */
REPLACES_LIBC int mlockall(int flags) { return (int)syscall(SYS_mlockall, flags | MCL_ONFAULT); }
