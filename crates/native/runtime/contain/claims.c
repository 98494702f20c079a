/* Makes it likely that a rewind can take back its locks. Nothing here is needed for a rewind to be safe.
 *
 * For a while after each fault or new signature, a thread claims the locks that it has released, and others wait a
 * bounded time for its commit.
 *
 * Two threads may each want what the other has claimed, and then one loses its checkpoint. So once a fault has come
 * after the release of a lock, threads take turns for a while: one at a time, from its first lock to its commit.
 *
 * No thread waits for a claim or a turn while it holds a lock on which a claimant is blocked. */
#include <errno.h>
#include <sched.h>

#include "locks.h"

enum { CLAIMING_MS = 60000 };

/* The claiming thread's `cordon_locks`, which is only compared. A reader's claim holds up only writers. */
static struct claim {
    const struct locks *writer, *reader;
} claims[1 << LOCK_INDEX_BITS];
/* How many threads with claims are blocked on each lock. */
static uint32_t blocked_claimants[1 << LOCK_INDEX_BITS];
/* It grows at each start and end of a turn, and is odd during one. */
static uint64_t turn;
/* Zero if threads make no claims, or take no turns. */
static uint64_t claiming_until_ms, turns_until_ms;

void cordon_expect_faults(void) { __atomic_store_n(&claiming_until_ms, now_ms() + CLAIMING_MS, __ATOMIC_RELAXED); }
void cordon_start_turns(void) { __atomic_store_n(&turns_until_ms, now_ms() + CLAIMING_MS, __ATOMIC_RELAXED); }

static bool lasts(uint64_t *period) {
    uint64_t until_ms = __atomic_load_n(period, __ATOMIC_RELAXED);
    if (!until_ms || now_ms() < until_ms) return until_ms != 0;
    __atomic_store_n(period, 0, __ATOMIC_RELAXED);
    return false;
}

bool cordon_expects_faults(void) { return lasts(&claiming_until_ms); }

void cordon_claim(const struct lock *lock) {
    if (!cordon_expects_faults()) return;
    struct claim *claim = &claims[index_of(lock->address)];
    __atomic_store_n(lock->shows_readers ? &claim->writer : &claim->reader, &cordon_locks, __ATOMIC_RELAXED);
    cordon_locks.has_claims = true;
}

static void remove_claim(const void *lock, const struct locks *claimant) {
    struct claim *claim = &claims[index_of(lock)];
    if (__atomic_load_n(&claim->writer, __ATOMIC_RELAXED) == claimant) __sync_bool_compare_and_swap(&claim->writer, claimant, NULL);
    if (__atomic_load_n(&claim->reader, __ATOMIC_RELAXED) == claimant) __sync_bool_compare_and_swap(&claim->reader, claimant, NULL);
}

void cordon_withdraw_claim(const void *lock) { remove_claim(lock, &cordon_locks); }

static const struct locks *other_claimant(const void *lock, enum lock_kind kind) {
    const struct claim *claim = &claims[index_of(lock)];
    const struct locks *claimant = __atomic_load_n(&claim->writer, __ATOMIC_RELAXED);
    if (kind == WRITE_LOCK && (!claimant || claimant == &cordon_locks)) claimant = __atomic_load_n(&claim->reader, __ATOMIC_RELAXED);
    return claimant == &cordon_locks ? NULL : claimant;
}

static bool blocks_claimant(void) {
    const struct holdings *holdings = &cordon_locks.holdings;
    for (unsigned index = 0; index < holdings->listed; index++)
        if (__atomic_load_n(&blocked_claimants[index_of(holdings->locks[index])], __ATOMIC_RELAXED)) return true;
    return false;
}

/* A thread that has waited long enough takes the turn away, however often others have won it meanwhile. */
void cordon_await_turn(void) {
    if (cordon_locks.turn || cordon_log.pauses || !lasts(&turns_until_ms)) return;
    for (uint64_t deadline_ms = now_ms() + LOCK_WAIT_MS_MAX; !cordon_locks.turn;) {
        uint64_t seen = __atomic_load_n(&turn, __ATOMIC_RELAXED), own = (seen + 1) | 1;
        if (seen & 1 && now_ms() < deadline_ms && !blocks_claimant())
            sched_yield();
        else if (__sync_bool_compare_and_swap(&turn, seen, own))
            cordon_locks.turn = own;
    }
    cordon_locks.has_claims = true;
    cordon_locks.locks_held_at_turn = cordon_locks.holdings.count;
}

void cordon_withdraw_claims(void) {
    for (unsigned index = 0; index < cordon_locks.count; index++) cordon_withdraw_claim(cordon_locks.list[index].address);
    if (cordon_redo.stage != REDO_IDLE) return;
    if (cordon_locks.turn) __sync_bool_compare_and_swap(&turn, cordon_locks.turn, cordon_locks.turn + 1);
    cordon_locks.turn = 0;
    cordon_locks.has_claims = false;
}

void cordon_withdraw_any_claims(void) {
    if (cordon_locks.has_claims) cordon_withdraw_claims();
}

void cordon_end_needless_turn(void) {
    if (cordon_locks.turn && !cordon_log.valid && cordon_locks.holdings.count <= cordon_locks.locks_held_at_turn) cordon_withdraw_claims();
}

static int block_on(void *lock, enum lock_kind kind) {
    if (kind == MUTEX) return pthread_mutex_lock(lock);
    return kind == READ_LOCK ? pthread_rwlock_rdlock(lock) : pthread_rwlock_wrlock(lock);
}

static int acquire(void *lock, enum lock_kind kind) {
    if (!cordon_locks.has_claims) return block_on(lock, kind);
    int error = try_lock(lock, kind);
    if (error != EBUSY) return error;
    __atomic_add_fetch(&blocked_claimants[index_of(lock)], 1, __ATOMIC_RELAXED);
    error = block_on(lock, kind);
    __atomic_sub_fetch(&blocked_claimants[index_of(lock)], 1, __ATOMIC_RELAXED);
    return error;
}

/* A claim that outlasts the wait is removed, so that only one wait is lost to it. */
int cordon_take_politely(void *lock, enum lock_kind kind) {
    cordon_await_turn();
    int error = acquire(lock, kind);
    const struct locks *claimant;
    for (uint64_t deadline_ms = 0; !error && (claimant = other_claimant(lock, kind)); error = acquire(lock, kind)) {
        if (!deadline_ms) deadline_ms = now_ms() + LOCK_WAIT_MS_MAX;
        if (now_ms() >= deadline_ms || blocks_claimant()) {
            remove_claim(lock, claimant);
            break;
        }
        give_back(lock, kind);
        /* Two threads may each want what the other has claimed. The one with the lower address gives way. */
        if (cordon_locks.has_claims && &cordon_locks < claimant) cordon_withdraw_claims();
        while (other_claimant(lock, kind) && now_ms() < deadline_ms && !blocks_claimant()) sched_yield();
    }
    return error;
}
