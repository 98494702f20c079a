/* Lets a rewind cross locks.
 *
 * An unlock shows other threads what a rewind would undo. Delaying it can deadlock, so it happens at once,
 * and every release of a lock is counted. A rewind takes the lock back, and goes ahead only if the count shows
 * that no other thread has had it. claims.c makes that likely.
 *
 * Answered work may run again only on the data that it had. So a redo needs every lock that the work took, even one
 * under which it only looked, and keeps them all until it is over. */
#include "locks.h"

#include <errno.h>
#include <sched.h>
#include <string.h>
#include <sys/single_threaded.h>

/* The bits of glibc's `__kind` that mark a mutex as robust, prioritised or shared between processes. */
enum { SPECIAL_MUTEX_KINDS = 0xf0 };

__thread struct locks cordon_locks;

/* The upper half of each counts readers' releases, and the lower half all others. */
static uint64_t counters[1 << LOCK_INDEX_BITS];

static uint64_t one_release(enum lock_kind kind) { return kind == READ_LOCK ? (uint64_t)1 << 32 : 1; }
static uint64_t releases_of(const void *lock) { return __atomic_load_n(&counters[index_of(lock)], __ATOMIC_RELAXED); }

static void count_release(const void *lock, enum lock_kind kind) {
    if (cordon_contain_enabled) __atomic_add_fetch(&counters[index_of(lock)], one_release(kind), __ATOMIC_RELAXED);
}

static void note_release(const void *lock, enum lock_kind kind) {
    struct holdings *holdings = &cordon_locks.holdings;
    count_release(lock, kind);
    for (unsigned index = holdings->listed; index--;) {
        if (holdings->locks[index] != lock) continue;
        holdings->locks[index] = holdings->locks[--holdings->listed];
        return;
    }
}

static enum lock_kind held_as(const pthread_rwlock_t *lock) { return lock->__data.__cur_writer ? WRITE_LOCK : READ_LOCK; }

/* ---- All code, compiled by Cordon or not, releases its locks through these. */

WRAPPER int pthread_mutex_unlock(pthread_mutex_t *mutex) {
    note_release(mutex, MUTEX);
    return NEXT(pthread_mutex_unlock)(mutex);
}

WRAPPER int pthread_rwlock_unlock(pthread_rwlock_t *lock) {
    note_release(lock, held_as(lock));
    return NEXT(pthread_rwlock_unlock)(lock);
}

static void before_waiting(const pthread_mutex_t *mutex) {
    count_release(mutex, MUTEX);
    cordon_note_wait(mutex);
    cordon_levels_leave();
}

WRAPPER int pthread_cond_wait(pthread_cond_t *condition, pthread_mutex_t *mutex) {
    before_waiting(mutex);
    return NEXT(pthread_cond_wait)(condition, mutex);
}

WRAPPER int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
    before_waiting(mutex);
    return NEXT(pthread_cond_timedwait)(condition, mutex, until);
}

WRAPPER int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t clock,
                                   const struct timespec *until) {
    before_waiting(mutex);
    return NEXT(pthread_cond_clockwait)(condition, mutex, clock, until);
}

/* ---- Code that logs its stores calls the rest. */

#define EACH_LOCK(it) struct lock *it = cordon_locks.list; (it) < cordon_locks.list + cordon_locks.count; (it)++

static struct lock *find(const void *address) {
    for (EACH_LOCK(lock))
        if (lock->address == address) return lock;
    return NULL;
}

static void forget(struct lock *lock) {
    if (cordon_locks.has_claims) cordon_withdraw_claim(lock->address);
    memmove(lock, lock + 1, (char *)&cordon_locks.list[--cordon_locks.count] - (char *)lock);
    cordon_locks.has_forgotten_lock = true;
}

/* Commits, unless the lock has an entry or can be given one. */
static void make_room(const void *address) {
    if (cordon_locks.count < LOCKS_MAX || !cordon_undo_open() || find(address)) return;
    for (EACH_LOCK(lock))
        if (!lock->depth && !lock->shows_writers) return forget(lock);
    cordon_undo_commit();
}

/* Other processes' releases are not counted. So a rewind may give up a shared lock, but can never take one back. */
static bool is_private(const void *address, enum lock_kind kind) {
    return kind == MUTEX ? !(((const pthread_mutex_t *)address)->__data.__kind & SPECIAL_MUTEX_KINDS)
                         : !((const pthread_rwlock_t *)address)->__data.__shared;
}

static bool differs(const struct lock *lock, uint64_t releases, bool counts_readers) {
    return counts_readers ? releases != lock->releases : (uint32_t)releases != (uint32_t)lock->releases;
}

static bool is_seen(const struct lock *lock, uint64_t releases) { return lock->shows_writers && differs(lock, releases, lock->shows_readers); }
static bool is_stale(const struct lock *lock, uint64_t releases) { return lock->is_stale || differs(lock, releases, lock->was_exclusive); }

/* Finds or makes the entry of a lock that the thread has. It gives up the checkpoint if another has seen the work. */
static struct lock *entry_for(void *address, enum lock_kind kind) {
    if (!cordon_undo_open()) return NULL;
    spoil_reply();
    uint64_t releases = releases_of(address);
    struct lock *lock = find(address);
    if (!lock) {
        uint8_t depth = 0;
        for (unsigned index = 0; index < cordon_locks.holdings.listed; index++) depth += cordon_locks.holdings.locks[index] == address;
        lock = &cordon_locks.list[cordon_locks.count++];
        *lock = (struct lock){address, kind, depth, depth, depth, .releases = releases};
    }
    if (is_seen(lock, releases) || lock->depth == UINT8_MAX || (lock->kind != kind && lock->depth_at_checkpoint))
        return cordon_undo_abandon(), NULL;
    lock->is_stale = is_stale(lock, releases);
    lock->releases = releases;
    lock->kind = kind;
    lock->was_exclusive |= kind != READ_LOCK;
    return lock;
}

static struct kept_lock *find_kept(const void *address) {
    for (unsigned index = 0; index < cordon_redo.kept_count; index++)
        if (cordon_redo.kept[index].address == address) return &cordon_redo.kept[index];
    return NULL;
}

/* The thread's own hold of a kept lock stands for the program's outermost one. */
static bool take_kept(const void *address, enum lock_kind kind) {
    struct kept_lock *kept = find_kept(address);
    if (!kept || kept->depth || (kept->kind == READ_LOCK && kind != READ_LOCK)) return false;
    kept->depth = 1;
    return true;
}

static int try_taking(void *address, enum lock_kind kind) {
    if (take_kept(address, kind)) return 0;
    struct kept_lock *kept = find_kept(address);
    int error = try_lock(address, kind);
    if (kept && !error) kept->depth++;
    return error;
}

/* Another thread may have the lock for just long enough to see the claim. */
static int take_soon(void *address, enum lock_kind kind) {
    int error;
    for (uint64_t deadline_ms = now_ms() + LOCK_WAIT_MS_MAX; (error = try_taking(address, kind)) == EBUSY && now_ms() < deadline_ms;)
        sched_yield();
    return error;
}

static int release(void *lock, enum lock_kind kind) {
    struct kept_lock *kept = find_kept(lock);
    note_release(lock, kind);
    return kept && !--kept->depth ? 0 : give_back(lock, kind);
}

static void release_mutex(void *mutex) { release(mutex, MUTEX); }
static void release_rwlock(void *lock) { release(lock, held_as(lock)); }

static int taken(void *address, enum lock_kind kind, int error) {
    struct undo *undo = &cordon_undo;
    if (error && error != EOWNERDEAD) return error;
    if (error) cordon_undo_abandon();
    struct lock *lock = entry_for(address, kind);
    cordon_locks.holdings.count++;
    if (cordon_locks.holdings.listed < LOCKS_MAX) cordon_locks.holdings.locks[cordon_locks.holdings.listed++] = address;
    if (lock && !lock->depth++) {
        if (!lock->release && !lock->depth_at_checkpoint)
            lock->release = cordon_undo_note(kind == MUTEX ? release_mutex : release_rwlock, address, false);
        lock->cursor = cordon_undo_log.cursor;
        lock->atomic_count = undo->atomic_count;
    }
    return error;
}

static void cancel_release(struct lock *lock) {
    if (lock->release) lock->release->run = NULL;
    lock->release = NULL;
}

/* A search must be able to undo its run, so nobody may see what that has stored. */
static void keep_for_search(void *address, enum lock_kind kind) {
    struct redo *redo = &cordon_redo;
    if (redo->stage == REDO_RUNNING && redo->kept_count < LOCKS_MAX && !find_kept(address) && !cordon_undo_is_newer(address) &&
        !cordon_undo_would_overwrite(address))
        redo->kept[redo->kept_count++] = (struct kept_lock){address, kind, 1};
}

static void releasing(void *address, enum lock_kind kind) {
    make_room(address);
    struct lock *lock = entry_for(address, kind);
    if (!lock) return;
    /* Code with no log took it. */
    if (!lock->depth) lock->depth++, lock->depth_at_checkpoint++, lock->depth_at_start++;
    /* This release must not pass for another thread's. */
    for (EACH_LOCK(other))
        if (index_of(other->address) == index_of(address)) other->releases += one_release(kind);
    bool has_only_looked = !lock->depth_at_checkpoint && lock->atomic_count == cordon_undo.atomic_count &&
                           cordon_undo_is_private_since(lock->cursor);
    if (lock->depth == 1 && !has_only_looked) {
        if (!is_private(address, kind)) return cordon_undo_commit();
        lock->shows_writers = true;
        lock->shows_readers |= kind != READ_LOCK;
        cordon_claim(lock);
        keep_for_search(address, kind);
    }
    if (--lock->depth || lock->shows_writers) return;
    cancel_release(lock);
    if (!is_private(address, kind)) forget(lock);
}

/* A reader cannot become a writer without letting go. */
static void stop_keeping_for_reading(const void *address) {
    struct redo *redo = &cordon_redo;
    struct kept_lock *kept = find_kept(address);
    if (!kept || kept->depth || kept->kind != READ_LOCK || !cordon_redo_is_unseen()) return;
    give_back(kept->address, READ_LOCK);
    *kept = redo->kept[--redo->kept_count];
}

static int take(void *lock, enum lock_kind kind) {
    cordon_note_lock(lock);
    make_room(lock);
    if (cordon_redo.kept_count) {
        if (kind == WRITE_LOCK) stop_keeping_for_reading(lock);
        int error = take_soon(lock, kind);
        if (error != EBUSY) return taken(lock, kind, error);
        cordon_redo_stalled();
    }
    return taken(lock, kind, cordon_take_politely(lock, kind));
}

int cordon_logged_pthread_mutex_lock(pthread_mutex_t *mutex) { return take(mutex, MUTEX); }
int cordon_logged_pthread_rwlock_rdlock(pthread_rwlock_t *lock) { return take(lock, READ_LOCK); }
int cordon_logged_pthread_rwlock_wrlock(pthread_rwlock_t *lock) { return take(lock, WRITE_LOCK); }

/* It never fails for a claim, since the program may know that nobody holds the lock. */
static int take_if_free(void *lock, enum lock_kind kind) {
    make_room(lock);
    if (!cordon_redo.kept_count) cordon_await_turn();
    int error = taken(lock, kind, try_taking(lock, kind));
    cordon_end_needless_turn();
    return error;
}

int cordon_logged_pthread_mutex_trylock(pthread_mutex_t *mutex) { return take_if_free(mutex, MUTEX); }
int cordon_logged_pthread_rwlock_tryrdlock(pthread_rwlock_t *lock) { return take_if_free(lock, READ_LOCK); }
int cordon_logged_pthread_rwlock_trywrlock(pthread_rwlock_t *lock) { return take_if_free(lock, WRITE_LOCK); }

#define TIMED_STAND_INS(timed, clocked, kind)                                                \
    int cordon_logged_##clocked(void *lock, clockid_t clock, const struct timespec *until) { \
        int error = take_if_free(lock, kind);                                                \
        if (error != EBUSY) return error;                                                    \
        if (cordon_redo.kept_count) cordon_redo_stalled();                              \
        return taken(lock, kind, clocked(lock, clock, until));                               \
    }                                                                                        \
    int cordon_logged_##timed(void *lock, const struct timespec *until) { return cordon_logged_##clocked(lock, CLOCK_REALTIME, until); }
TIMED_STAND_INS(pthread_mutex_timedlock, pthread_mutex_clocklock, MUTEX)
TIMED_STAND_INS(pthread_rwlock_timedrdlock, pthread_rwlock_clockrdlock, READ_LOCK)
TIMED_STAND_INS(pthread_rwlock_timedwrlock, pthread_rwlock_clockwrlock, WRITE_LOCK)

static int unlock(void *lock, enum lock_kind kind) {
    releasing(lock, kind);
    cordon_locks.holdings.count--;
    int error = release(lock, kind);
    /* The thread did not have it. */
    if (error) cordon_undo_abandon();
    cordon_end_needless_turn();
    return error;
}

int cordon_logged_pthread_mutex_unlock(pthread_mutex_t *mutex) { return unlock(mutex, MUTEX); }
int cordon_logged_pthread_rwlock_unlock(pthread_rwlock_t *lock) { return unlock(lock, held_as(lock)); }

/* The pass calls this before `pthread_rwlock_destroy`, which does nothing in the C library. But the lock's memory may then be
 * put to another use, so no rewind may need to take it back. */
void cordon_undo_end_lock(const void *lock) {
    if (find(lock)) cordon_undo_commit();
}

/* ---- Rewinds. */

void cordon_copy_holdings(struct holdings *to, const struct holdings *from) {
    to->count = from->count;
    for (to->listed = 0; to->listed < from->listed; to->listed++) to->locks[to->listed] = from->locks[to->listed];
}

const struct holdings *cordon_holdings(void) { return &cordon_locks.holdings; }
void cordon_restore_holdings(const struct holdings *earlier) { cordon_copy_holdings(&cordon_locks.holdings, earlier); }

void cordon_forget_locks(void) {
    cordon_locks.count = 0;
    cordon_locks.has_forgotten_lock = false;
}

bool cordon_has_forgotten_lock(void) { return cordon_locks.has_forgotten_lock; }

bool cordon_holds_up_others(void) {
    for (EACH_LOCK(lock))
        if (lock->shows_writers) return true;
    return cordon_locks.has_claims;
}

void cordon_rebase_locks(void) {
    for (EACH_LOCK(lock)) {
        cancel_release(lock);
        lock->depth_at_checkpoint = lock->depth;
        lock->shows_writers = lock->shows_readers = false;
    }
}

/* The thread has the lock, so only a recursive mutex or a read lock is taken here. */
static void set_depth(struct lock *lock, uint8_t depth) {
    for (; lock->depth > depth; lock->depth--) release(lock->address, lock->kind);
    for (; lock->depth < depth; lock->depth++) try_taking(lock->address, lock->kind);
}

/* With no other thread, nobody can come between a reader's release and its return as a writer. */
static bool can_become_writer(const struct lock *lock) { return __libc_single_threaded && lock->depth == 1 && !lock->depth_at_start; }

/* Takes the released locks that the rewind needs, in the order in which the work first took them, or else none.
 * A thread that has had one lock may have freed a later one, so each is checked before the next is touched. */
static bool take_back(bool takes_all) {
    bool (*is_lost)(const struct lock *, uint64_t) = takes_all ? is_stale : is_seen;
    for (EACH_LOCK(lock))
        if (is_lost(lock, releases_of(lock->address))) return false;
    struct lock *retaken[LOCKS_MAX];
    unsigned count = 0;
    for (EACH_LOCK(lock)) {
        if (!takes_all && !lock->shows_writers) continue;
        bool is_exclusive = takes_all ? lock->was_exclusive : lock->shows_readers;
        enum lock_kind kind = lock->kind == MUTEX ? MUTEX : is_exclusive ? WRITE_LOCK : READ_LOCK;
        if (!lock->depth && !take_soon(lock->address, kind)) {
            lock->depth = 1;
            lock->kind = kind;
            retaken[count++] = lock;
        }
        bool admits_readers = is_exclusive && lock->kind == READ_LOCK && !(takes_all && can_become_writer(lock));
        if (lock->depth && !admits_readers && !is_lost(lock, releases_of(lock->address))) continue;
        for (; count--; retaken[count]->depth = 0) give_back(retaken[count]->address, retaken[count]->kind);
        return false;
    }
    return true;
}

bool cordon_retake_locks(void) {
    unsigned used = 0, shown = 0;
    for (EACH_LOCK(lock)) used += lock->depth || lock->shows_writers, shown += lock->shows_writers;
    if (shown && used > 1) cordon_start_turns();
    if (!take_back(false)) return false;
    for (EACH_LOCK(lock)) set_depth(lock, lock->depth_at_checkpoint + (lock->release != NULL));
    return true;
}

/* A lock that the requests themselves made can be reached only through an older one, and is not kept. */
bool cordon_keep_locks(void) {
    struct redo *redo = &cordon_redo;
    for (EACH_LOCK(lock))
        if (cordon_undo_is_newer(lock->address) ? lock->depth_at_start : cordon_undo_would_overwrite(lock->address)) return false;
    if (cordon_locks.has_forgotten_lock || !take_back(true)) return false;
    for (EACH_LOCK(lock)) {
        bool is_kept = !cordon_undo_is_newer(lock->address);
        if (lock->was_exclusive && lock->kind == READ_LOCK) give_back(lock->address, READ_LOCK), try_lock(lock->address, lock->kind = WRITE_LOCK);
        cancel_release(lock);
        set_depth(lock, lock->depth_at_start ?: is_kept);
        if (is_kept) redo->kept[redo->kept_count++] = (struct kept_lock){lock->address, lock->kind, lock->depth_at_start};
    }
    return true;
}

/* The program's own release of each has been counted. */
void cordon_release_kept_locks(void) {
    for (struct redo *redo = &cordon_redo; redo->kept_count;) {
        const struct kept_lock *kept = &redo->kept[--redo->kept_count];
        if (!kept->depth) give_back(kept->address, kept->kind);
    }
}
