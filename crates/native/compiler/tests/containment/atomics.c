/* Scenes in which a request uses atomic operations before its fault, as a library does that counts references. */
#include <stdatomic.h>
#include <sys/mman.h>

#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the scene's result.
static atomic_int own = 5, *counter = &own;
static pthread_once_t once = PTHREAD_ONCE_INIT;
static int runs;

static void count_run(void) { runs++; }
static void run_once(void) { pthread_once(&once, count_run); }

static void count_references(void) {
    if (atomic_fetch_add(counter, 2) == 5) atomic_compare_exchange_strong(counter, &(int){7}, 8);
    atomic_thread_fence(memory_order_seq_cst);
    atomic_store(counter, atomic_exchange(counter, 0) + 1);
}

SCENE(a_lone_threads_atomic_operations_are_undone) {
    undo(count_references);
    EXPECT(*counter == 5);
}

static void *rest(void *unused) { return pause(), unused; }

SCENE(they_stay_if_there_is_another_thread) {
    pthread_create(&(pthread_t){0}, NULL, rest, NULL);
    attack(count_references);
    EXPECT(*counter == 9);
}

SCENE(they_stay_if_another_process_may_see_them) {
    counter = mmap(NULL, sizeof *counter, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    *counter = 5;
    if (!fork()) _exit(0);
    attack(count_references);
    EXPECT(*counter == 9);
}

SCENE(only_the_first_call_of_pthread_once_commits) {
    attack(run_once);
    undo(run_once);
    EXPECT(runs == 1);
}

static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
static void end_lock(void) { pthread_rwlock_destroy(&lock); }
static void use_and_end_lock(void) { pthread_rwlock_wrlock(&lock), runs++, pthread_rwlock_unlock(&lock), end_lock(); }

SCENE(the_end_of_a_lock_commits_only_if_the_request_has_used_it) {
    undo(end_lock);
    attack(use_and_end_lock);
    EXPECT(runs == 1);
}
// NOLINTEND
