/* What locks.c and claims.c share. */
#ifndef CORDON_LOCKS_H
#define CORDON_LOCKS_H

#include <pthread.h>

#include "../base/kernel.h"
#include "../base/next.h"
#include "undo.h"

enum { LOCK_INDEX_BITS = 14, LOCK_WAIT_MS_MAX = 50 };

/* A lock that the thread has taken or released since the log began. */
struct lock {
    void *address;
    enum lock_kind kind; /* How it was last taken. */
    /* How many times the program holds it now, and held it at the checkpoint and at the start of the log. */
    uint8_t depth, depth_at_checkpoint, depth_at_start;
    /* Since the checkpoint, the thread has released it with stores under it, which writers or readers may then see. */
    bool shows_writers, shows_readers;
    /* Since the start of the log, the thread has had it alone, and another thread has had it in a way that conflicts. */
    bool was_exclusive, is_stale;
    uint64_t releases; /* Its count, if no other thread has had it since this one last did. */
    struct action *release; /* Releases it at a rewind, if it has been taken since the checkpoint. */
    /* The log's position, and the count of atomic operations, when it was last taken. */
    char *cursor;
    size_t atomic_count;
};

struct locks {
    struct lock list[LOCKS_MAX];
    unsigned count;
    bool has_forgotten_lock;
    bool has_claims; /* The turn counts as one. */
    uint64_t turn;   /* Zero if it is not this thread's. */
    int locks_held_at_turn;
    struct holdings holdings;
};
extern __thread struct locks cordon_locks;

/* Locks that share an index can only make a thread wait, or a rewind fail. */
static inline size_t index_of(const void *lock) { return (uintptr_t)lock * 0x9e3779b97f4a7c15 >> (64 - LOCK_INDEX_BITS); }

static inline int try_lock(void *lock, enum lock_kind kind) {
    if (kind == MUTEX) return pthread_mutex_trylock(lock);
    return kind == READ_LOCK ? pthread_rwlock_tryrdlock(lock) : pthread_rwlock_trywrlock(lock);
}

/* This release is not counted, so the thread must not have looked at anything under the lock. */
static inline int give_back(void *lock, enum lock_kind kind) {
    return kind == MUTEX ? NEXT(pthread_mutex_unlock)(lock) : NEXT(pthread_rwlock_unlock)(lock);
}

bool cordon_expects_faults(void);
/* Claims a lock that the thread is about to release, if faults are expected. */
void cordon_claim(const struct lock *lock);
void cordon_withdraw_claim(const void *lock);
/* Takes a lock, having waited a bounded time for the turn and for its claimant. */
int cordon_take_politely(void *lock, enum lock_kind kind);
void cordon_start_turns(void);
void cordon_await_turn(void);
/* With no checkpoint there may be no commit either, so the turn ends with its last lock. */
void cordon_end_needless_turn(void);

#endif
