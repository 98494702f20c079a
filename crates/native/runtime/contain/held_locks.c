/* Knows whether the thread may hold a lock that its present work has yet to release.
 *
 * A function that only seems to release an object may unlock for its caller, through a callback or a callee in another file.
 * Skipping it would then hang the server. Every doubt counts as a lock that is held. */
#include <limits.h>
#include <pthread.h>
#include <semaphore.h>

#include "../base/next.h"
#include "undo.h"

/* The fewest mutexes and read-write locks that the thread has held at any wait for events. Those are the event loop's own, as
 * Redis keeps one from its start. */
static __thread unsigned loops_locks = UINT_MAX;
/* The other locks that it has taken since its last such wait. Only the latest is known to be given back. */
static __thread unsigned other_locks;
static __thread const volatile void *latest_lock;

void cordon_note_locks_at_wait(void) {
    if (cordon_holdings()->listed < loops_locks) loops_locks = cordon_holdings()->listed;
    other_locks = 0;
    latest_lock = NULL;
}

int cordon_note_taken(const volatile void *lock, int result) {
    if (!result) other_locks += other_locks < UINT_MAX, latest_lock = lock;
    return result;
}

/* The pass calls this before an atomic operation that may take a lock. Nothing shows when that is given back. */
void cordon_undo_locking(void) { cordon_note_taken(NULL, 0); }

void cordon_note_given_back(const volatile void *lock) {
    if (lock == latest_lock) other_locks--, latest_lock = NULL;
}

bool cordon_may_owe_unlock(void) { return other_locks || cordon_holdings()->listed > (loops_locks == UINT_MAX ? 0 : loops_locks); }

WRAPPER int sem_trywait(sem_t *semaphore) { return cordon_note_taken(semaphore, NEXT(sem_trywait)(semaphore)); }
WRAPPER int pthread_spin_lock(pthread_spinlock_t *lock) { return cordon_note_taken(lock, NEXT(pthread_spin_lock)(lock)); }
WRAPPER int pthread_spin_trylock(pthread_spinlock_t *lock) { return cordon_note_taken(lock, NEXT(pthread_spin_trylock)(lock)); }

WRAPPER int pthread_spin_unlock(pthread_spinlock_t *lock) {
    cordon_note_given_back(lock);
    return NEXT(pthread_spin_unlock)(lock);
}
