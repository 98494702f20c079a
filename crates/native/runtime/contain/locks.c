/* Lets a rewind cross locks.
 *
 * An unlock shows other threads what a rewind would undo. Delaying it can deadlock, so it happens at once,
 * and every release of a lock is counted. A rewind takes the lock back, and goes ahead only if the count shows
 * that no other thread has had it. */
#include <dlfcn.h>
#include <pthread.h>

#include "descriptors.h"
#include "next.h"
#include "undo.h"

enum {
    COUNTER_BITS = 14,
    /* The bits of glibc's `__kind` that mark a mutex as robust, prioritised or shared between processes. */
    SPECIAL_MUTEX_KINDS = 0xf0,
};

/* Locks that share a counter can only make a rewind fail. */
static uint32_t counters[1 << COUNTER_BITS];

static uint32_t *releases_of(const void *lock) {
    return &counters[(uintptr_t)lock * 0x9e3779b97f4a7c15 >> (64 - COUNTER_BITS)];
}

static void count_release(const void *lock) {
    if (cordon_contain_enabled) __atomic_add_fetch(releases_of(lock), 1, __ATOMIC_RELAXED);
}

/* ---- All code, compiled by Cordon or not, releases its locks through these. */

WRAPPER int pthread_mutex_unlock(pthread_mutex_t *mutex) {
    count_release(mutex);
    return NEXT(pthread_mutex_unlock)(mutex);
}

WRAPPER int pthread_rwlock_unlock(pthread_rwlock_t *lock) {
    count_release(lock);
    return NEXT(pthread_rwlock_unlock)(lock);
}

WRAPPER int pthread_cond_wait(pthread_cond_t *condition, pthread_mutex_t *mutex) {
    count_release(mutex);
    return NEXT(pthread_cond_wait)(condition, mutex);
}

WRAPPER int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
    count_release(mutex);
    return NEXT(pthread_cond_timedwait)(condition, mutex, until);
}

WRAPPER int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t clock,
                                   const struct timespec *until) {
    count_release(mutex);
    return NEXT(pthread_cond_clockwait)(condition, mutex, clock, until);
}

/* ---- Code that logs its stores calls the rest. */

static struct lock *find(const void *address) {
    for (unsigned index = 0; index < cordon_undo.lock_count; index++)
        if (cordon_undo.locks[index].address == address) return &cordon_undo.locks[index];
    return NULL;
}

static struct lock *add(void *address, enum lock_kind kind) {
    bool is_private = kind == MUTEX ? !(((pthread_mutex_t *)address)->__data.__kind & SPECIAL_MUTEX_KINDS)
                                    : !((pthread_rwlock_t *)address)->__data.__shared;
    if (!is_private || cordon_undo.lock_count == LOCKS_MAX) return NULL;
    cordon_undo.locks[cordon_undo.lock_count] = (struct lock){.address = address, .kind = kind};
    return &cordon_undo.locks[cordon_undo.lock_count++];
}

static bool seen_by_others(const struct lock *lock) {
    return lock->published && __atomic_load_n(releases_of(lock->address), __ATOMIC_RELAXED) != lock->releases;
}

static void release_mutex(void *mutex) { pthread_mutex_unlock(mutex); }
static void release_rwlock(void *lock) { pthread_rwlock_unlock(lock); }

static int taken(void *address, enum lock_kind kind, int error) {
    if (error) return error;
    cordon_undo.locks_held++;
    if (!cordon_undo_open()) return 0;
    struct lock *lock = find(address);
    if (!lock && (lock = add(address, kind)))
        lock->release = cordon_undo_note(kind == MUTEX ? release_mutex : release_rwlock, address, false);
    if (!lock || lock->held || lock->kind != kind || seen_by_others(lock)) {
        cordon_undo_abandon();
        return 0;
    }
    lock->held = true;
    lock->cursor = cordon_undo_log.cursor;
    return 0;
}

static void releasing(void *address, enum lock_kind kind) {
    cordon_undo.locks_held--;
    if (!cordon_undo_open()) return;
    struct lock *lock = find(address);
    if (!lock && kind == MUTEX && (lock = add(address, kind))) lock->held = true;
    if (!lock || !lock->held || seen_by_others(lock)) return cordon_undo_abandon();
    if (lock->release && !lock->published && (lock->kind == READ_LOCK || cordon_undo_is_private_since(lock->cursor))) {
        lock->release->run = NULL;
        *lock = cordon_undo.locks[--cordon_undo.lock_count];
        return;
    }
    lock->held = false;
    lock->published = true;
    lock->releases = __atomic_load_n(releases_of(address), __ATOMIC_RELAXED) + 1;
}

int cordon_logged_pthread_mutex_lock(pthread_mutex_t *mutex) { return taken(mutex, MUTEX, pthread_mutex_lock(mutex)); }

int cordon_logged_pthread_mutex_trylock(pthread_mutex_t *mutex) {
    return taken(mutex, MUTEX, pthread_mutex_trylock(mutex));
}

int cordon_logged_pthread_mutex_unlock(pthread_mutex_t *mutex) {
    releasing(mutex, MUTEX);
    return pthread_mutex_unlock(mutex);
}

int cordon_logged_pthread_rwlock_rdlock(pthread_rwlock_t *lock) {
    return taken(lock, READ_LOCK, pthread_rwlock_rdlock(lock));
}

int cordon_logged_pthread_rwlock_wrlock(pthread_rwlock_t *lock) {
    return taken(lock, WRITE_LOCK, pthread_rwlock_wrlock(lock));
}

int cordon_logged_pthread_rwlock_unlock(pthread_rwlock_t *lock) {
    releasing(lock, WRITE_LOCK);
    return pthread_rwlock_unlock(lock);
}

static bool retake(const struct lock *lock) {
    return (lock->kind == MUTEX ? pthread_mutex_trylock(lock->address) : pthread_rwlock_trywrlock(lock->address)) == 0;
}

static void let_go(const struct lock *lock) { (lock->kind == MUTEX ? release_mutex : release_rwlock)(lock->address); }

bool cordon_retake_locks(void) {
    const struct lock *locks = cordon_undo.locks;
    unsigned count = 0;
    bool unseen = true;
    while (count < cordon_undo.lock_count && (locks[count].held || retake(&locks[count])))
        unseen &= !seen_by_others(&locks[count++]);
    if (unseen && count == cordon_undo.lock_count) return true;
    while (count--)
        if (!locks[count].held) let_go(&locks[count]);
    return false;
}
