/* Lets a rewind cross locks.
 *
 * An unlock shows other threads what a rewind would undo. Delaying it can deadlock, so it happens at once,
 * and every release of a lock is counted. A rewind takes the lock back, and goes ahead only if the count shows
 * that no other thread has had it.
 *
 * Under a stream of attacks that would soon fail. So for a while after each fault or new signature, a thread
 * also claims the locks that it has released, and others wait a bounded time for its commit.
 *
 * Two threads may each want what the other has claimed, and then one loses its checkpoint. So once a fault has come
 * after the release of a lock, threads take turns for a while: one at a time, from its first lock to its commit.
 *
 * No thread waits for a claim or a turn while it holds a lock on which a claimant is blocked. */
#include <errno.h>
#include <pthread.h>
#include <sched.h>
#include <sys/single_threaded.h>
#include <time.h>

#include "next.h"
#include "undo.h"

enum {
    COUNTER_BITS = 14,
    CLAIM_WAIT_MS_MAX = 50,
    REDO_WAIT_S_MAX = 2,
    CLAIMING_MS = 60000,
    /* The bits of glibc's `__kind` that mark a mutex as robust, prioritised or shared between processes. */
    SPECIAL_MUTEX_KINDS = 0xf0,
};

/* Locks that share a counter can only make a rewind fail. */
static uint32_t counters[1 << COUNTER_BITS];
/* The claiming thread's `cordon_undo`, which is only compared. */
static const struct undo *claims[1 << COUNTER_BITS];
/* How many threads with claims are blocked on each lock. */
static uint32_t blocked_claimants[1 << COUNTER_BITS];
/* It grows at each start and end of a turn, and is odd during one. */
static uint64_t turn;
/* Zero if threads make no claims, or take no turns. */
static uint64_t claiming_until_ms, turns_until_ms;

static size_t index_of(const void *lock) { return (uintptr_t)lock * 0x9e3779b97f4a7c15 >> (64 - COUNTER_BITS); }
static uint32_t *releases_of(const void *lock) { return &counters[index_of(lock)]; }

static uint64_t now_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
    return (uint64_t)time.tv_sec * 1000 + (uint64_t)time.tv_nsec / 1000000;
}

void cordon_expect_faults(void) { __atomic_store_n(&claiming_until_ms, now_ms() + CLAIMING_MS, __ATOMIC_RELAXED); }

static bool lasts(uint64_t *period) {
    uint64_t until_ms = __atomic_load_n(period, __ATOMIC_RELAXED);
    if (!until_ms || now_ms() < until_ms) return until_ms != 0;
    __atomic_store_n(period, 0, __ATOMIC_RELAXED);
    return false;
}

static bool is_claimed_by_other(const void *lock) {
    const struct undo *claimant = __atomic_load_n(&claims[index_of(lock)], __ATOMIC_RELAXED);
    return claimant && claimant != &cordon_undo;
}

static bool blocks_claimant(void) {
    for (unsigned index = 0; index < cordon_undo.holding_count; index++)
        if (__atomic_load_n(&blocked_claimants[index_of(cordon_undo.holding[index])], __ATOMIC_RELAXED)) return true;
    return false;
}

static void forget_holding(const void *lock) {
    struct undo *undo = &cordon_undo;
    for (unsigned index = undo->holding_count; index--;) {
        if (undo->holding[index] != lock) continue;
        undo->holding[index] = undo->holding[--undo->holding_count];
        return;
    }
}

/* A turn that outlasts the wait is taken away, so that only one wait is lost to it. */
static void await_turn(void) {
    struct undo *undo = &cordon_undo;
    if (undo->turn || undo->pauses || !lasts(&turns_until_ms)) return;
    for (uint64_t awaited = 0, deadline_ms = 0; !undo->turn;) {
        uint64_t seen = __atomic_load_n(&turn, __ATOMIC_RELAXED), own = (seen + 1) | 1;
        if (seen != awaited) deadline_ms = now_ms() + CLAIM_WAIT_MS_MAX;
        awaited = seen;
        if (seen & 1 && now_ms() < deadline_ms && !blocks_claimant())
            sched_yield();
        else if (__sync_bool_compare_and_swap(&turn, seen, own))
            undo->turn = own;
    }
    undo->has_claims = true;
    undo->locks_held_at_turn = undo->locks_held;
}

void cordon_withdraw_claims(void) {
    for (unsigned index = 0; index < cordon_undo.lock_count; index++) {
        const struct undo *own = &cordon_undo;
        const struct undo **claim = &claims[index_of(cordon_undo.locks[index].address)];
        __atomic_compare_exchange_n(claim, &own, NULL, false, __ATOMIC_RELAXED, __ATOMIC_RELAXED);
    }
    if (cordon_undo.redo.stage != REDO_IDLE) return;
    if (cordon_undo.turn) __sync_bool_compare_and_swap(&turn, cordon_undo.turn, cordon_undo.turn + 1);
    cordon_undo.turn = 0;
    cordon_undo.has_claims = false;
}

static void count_release(const void *lock) {
    if (cordon_contain_enabled) __atomic_add_fetch(releases_of(lock), 1, __ATOMIC_RELAXED);
}

/* ---- All code, compiled by Cordon or not, releases its locks through these. */

WRAPPER int pthread_mutex_unlock(pthread_mutex_t *mutex) {
    count_release(mutex);
    forget_holding(mutex);
    return NEXT(pthread_mutex_unlock)(mutex);
}

WRAPPER int pthread_rwlock_unlock(pthread_rwlock_t *lock) {
    count_release(lock);
    forget_holding(lock);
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

/* Other processes' releases are not counted. So a rewind may give up a shared lock, but can never take one back. */
static bool is_private(const void *address, enum lock_kind kind) {
    return kind == MUTEX ? !(((const pthread_mutex_t *)address)->__data.__kind & SPECIAL_MUTEX_KINDS)
                         : !((const pthread_rwlock_t *)address)->__data.__shared;
}

static struct lock *add(void *address, enum lock_kind kind) {
    if (cordon_undo.lock_count == LOCKS_MAX) return NULL;
    cordon_undo.locks[cordon_undo.lock_count] = (struct lock){.address = address, .kind = kind};
    return &cordon_undo.locks[cordon_undo.lock_count++];
}

static bool seen_by_others(const struct lock *lock) {
    return lock->published && __atomic_load_n(releases_of(lock->address), __ATOMIC_RELAXED) != lock->releases;
}

static struct kept_lock *find_kept(const void *address) {
    for (unsigned index = 0; index < cordon_undo.redo.kept_count; index++)
        if (cordon_undo.redo.kept[index].address == address) return &cordon_undo.redo.kept[index];
    return NULL;
}

/* Returns whether the thread has the lock already. A second taking of it ends the redo, one way or the other. */
static bool take_kept(const void *address) {
    struct kept_lock *kept = find_kept(address);
    if (!kept) return false;
    if (!kept->is_holding) return kept->is_holding = true;
    cordon_undo_commit();
    return false;
}

static int release(void *lock, enum lock_kind kind) {
    struct kept_lock *kept = find_kept(lock);
    if (!kept) return kind == MUTEX ? pthread_mutex_unlock(lock) : pthread_rwlock_unlock(lock);
    count_release(lock);
    forget_holding(lock);
    kept->is_holding = false;
    return 0;
}

static void release_mutex(void *mutex) { release(mutex, MUTEX); }
static void release_rwlock(void *lock) { release(lock, WRITE_LOCK); }

/* A lock that the requests themselves made can be reached only through an older one. */
void cordon_keep_locks(void) {
    struct redo *redo = &cordon_undo.redo;
    for (const struct lock *lock = cordon_undo.locks; lock < cordon_undo.locks + cordon_undo.lock_count; lock++)
        if (!__libc_single_threaded && lock->kind != READ_LOCK && !cordon_undo_would_destroy(lock->address))
            redo->kept[redo->kept_count++] = (struct kept_lock){lock->address, lock->kind, true};
}

void cordon_release_kept_locks(void) {
    for (struct redo *redo = &cordon_undo.redo; redo->kept_count;) {
        const struct kept_lock *kept = &redo->kept[--redo->kept_count];
        if (!kept->is_holding) release(kept->address, kept->kind);
    }
}

static int taken(void *address, enum lock_kind kind, int error) {
    if (error == EOWNERDEAD) {
        cordon_undo.locks_held++;
        cordon_undo_abandon();
    }
    if (error) return error;
    cordon_undo.locks_held++;
    if (cordon_undo.holding_count < LOCKS_MAX) cordon_undo.holding[cordon_undo.holding_count++] = address;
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
    /* This release must not pass for another thread's, of a lock with the same counter. */
    for (struct lock *other = cordon_undo.locks; other < cordon_undo.locks + cordon_undo.lock_count; other++)
        other->releases += index_of(other->address) == index_of(address);
    if (lock->release && !lock->published && (lock->kind == READ_LOCK || cordon_undo_is_private_since(lock->cursor))) {
        lock->release->run = NULL;
        *lock = cordon_undo.locks[--cordon_undo.lock_count];
        return;
    }
    if (!is_private(address, kind)) return cordon_undo_abandon();
    if (lasts(&claiming_until_ms)) {
        __atomic_store_n(&claims[index_of(address)], &cordon_undo, __ATOMIC_RELAXED);
        cordon_undo.has_claims = true;
    }
    lock->held = false;
    lock->published = true;
    lock->releases = __atomic_load_n(releases_of(address), __ATOMIC_RELAXED) + 1;
}

static int block_on(void *lock, enum lock_kind kind) {
    if (kind == MUTEX) return pthread_mutex_lock(lock);
    return kind == READ_LOCK ? pthread_rwlock_rdlock(lock) : pthread_rwlock_wrlock(lock);
}

static int acquire(void *lock, enum lock_kind kind) {
    if (!cordon_undo.has_claims) return block_on(lock, kind);
    int error = kind == MUTEX       ? pthread_mutex_trylock(lock)
                : kind == READ_LOCK ? pthread_rwlock_tryrdlock(lock)
                                    : pthread_rwlock_trywrlock(lock);
    if (error != EBUSY) return error;
    __atomic_add_fetch(&blocked_claimants[index_of(lock)], 1, __ATOMIC_RELAXED);
    error = block_on(lock, kind);
    __atomic_sub_fetch(&blocked_claimants[index_of(lock)], 1, __ATOMIC_RELAXED);
    return error;
}

/* The kept locks break the program's order of locking, so a long wait means a deadlock. */
static int acquire_in_redo(void *lock, enum lock_kind kind) {
    struct timespec until;
    clock_gettime(CLOCK_MONOTONIC, &until);
    until.tv_sec += REDO_WAIT_S_MAX;
    int error = kind == MUTEX       ? pthread_mutex_clocklock(lock, CLOCK_MONOTONIC, &until)
                : kind == READ_LOCK ? pthread_rwlock_clockrdlock(lock, CLOCK_MONOTONIC, &until)
                                    : pthread_rwlock_clockwrlock(lock, CLOCK_MONOTONIC, &until);
    if (error == ETIMEDOUT) cordon_undo_abandon();
    if (error) cordon_undo_commit();
    return error ? acquire(lock, kind) : 0;
}

/* This release is not counted, because the thread has not looked at anything under the lock. */
static void give_back(void *lock, enum lock_kind kind) {
    if (kind == MUTEX)
        NEXT(pthread_mutex_unlock)(lock);
    else
        NEXT(pthread_rwlock_unlock)(lock);
}

/* A claim that outlasts the wait is removed, so that only one wait is lost to it. */
static int take(void *lock, enum lock_kind kind) {
    if (take_kept(lock)) return taken(lock, kind, 0);
    if (cordon_undo.redo.kept_count) return taken(lock, kind, acquire_in_redo(lock, kind));
    await_turn();
    int error = acquire(lock, kind);
    for (uint64_t deadline_ms = 0; !error && is_claimed_by_other(lock); error = acquire(lock, kind)) {
        if (!deadline_ms) deadline_ms = now_ms() + CLAIM_WAIT_MS_MAX;
        if (now_ms() >= deadline_ms || blocks_claimant()) {
            __atomic_store_n(&claims[index_of(lock)], NULL, __ATOMIC_RELAXED);
            break;
        }
        give_back(lock, kind);
        /* Two threads may each want what the other has claimed. The one with the lower address gives way. */
        if (cordon_undo.has_claims && &cordon_undo < __atomic_load_n(&claims[index_of(lock)], __ATOMIC_RELAXED))
            cordon_withdraw_claims();
        while (is_claimed_by_other(lock) && now_ms() < deadline_ms && !blocks_claimant()) sched_yield();
    }
    return taken(lock, kind, error);
}

int cordon_logged_pthread_mutex_lock(pthread_mutex_t *mutex) { return take(mutex, MUTEX); }
int cordon_logged_pthread_rwlock_rdlock(pthread_rwlock_t *lock) { return take(lock, READ_LOCK); }
int cordon_logged_pthread_rwlock_wrlock(pthread_rwlock_t *lock) { return take(lock, WRITE_LOCK); }

/* With no checkpoint there may be no commit either, so the turn ends with its last lock. */
static void end_needless_turn(void) {
    const struct undo *undo = &cordon_undo;
    if (undo->turn && !undo->valid && undo->locks_held <= undo->locks_held_at_turn) cordon_withdraw_claims();
}

/* It never fails for a claim, since the program may know that nobody holds the lock. */
int cordon_logged_pthread_mutex_trylock(pthread_mutex_t *mutex) {
    if (!cordon_undo.redo.kept_count) await_turn();
    int error = taken(mutex, MUTEX, take_kept(mutex) ? 0 : pthread_mutex_trylock(mutex));
    end_needless_turn();
    return error;
}

static int unlock(void *lock, enum lock_kind kind) {
    releasing(lock, kind);
    int error = release(lock, kind);
    end_needless_turn();
    return error;
}

int cordon_logged_pthread_mutex_unlock(pthread_mutex_t *mutex) { return unlock(mutex, MUTEX); }
int cordon_logged_pthread_rwlock_unlock(pthread_rwlock_t *lock) { return unlock(lock, WRITE_LOCK); }

/* Another thread may have the lock for just long enough to see the claim. */
static bool retake(const struct lock *lock) {
    if (take_kept(lock->address)) return true;
    for (uint64_t deadline_ms = now_ms() + CLAIM_WAIT_MS_MAX; !seen_by_others(lock) && now_ms() < deadline_ms; sched_yield()) {
        int error = lock->kind == MUTEX ? pthread_mutex_trylock(lock->address) : pthread_rwlock_trywrlock(lock->address);
        if (error != EBUSY) return !error;
    }
    return false;
}

bool cordon_retake_locks(void) {
    const struct lock *locks = cordon_undo.locks;
    unsigned count = 0;
    bool unseen = true;
    /* A thread that has had one lock may have freed another. */
    for (unsigned index = 0; index < cordon_undo.lock_count; index++) {
        if (locks[index].published && cordon_undo.lock_count > 1)
            __atomic_store_n(&turns_until_ms, now_ms() + CLAIMING_MS, __ATOMIC_RELAXED);
        if (seen_by_others(&locks[index])) return false;
    }
    while (count < cordon_undo.lock_count && (locks[count].held || retake(&locks[count])))
        unseen &= !seen_by_others(&locks[count++]);
    if (unseen && count == cordon_undo.lock_count) return true;
    while (count--)
        if (!locks[count].held) release(locks[count].address, locks[count].kind);
    return false;
}
