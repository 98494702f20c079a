/* Locks on files. A real one would be shared with other replays, so the library keeps its own table. It does not see
 * descriptors being closed, so each process drops its stale locks whenever it uses the table or is woken.
 * A process that a signal ends cannot do so, and its locks go once it has failed to answer a roll call. */
#include "replay.h"

#include <linux/futex.h>
#include <sys/file.h>

enum { LOCKS_MAX = 1024, LOOK_AGAIN_NS = 1000000 };
/* After a roll call, one waking may be under way already. The next reaches everyone, and the third follows their answers. */
enum { WAKINGS_TO_ANSWER = 3 };

/* Those of the first kind conflict only with each other. */
enum lock_kind { BY_FLOCK, OF_PROCESS, OF_OPENING };

static struct table {
    bool is_busy;
    unsigned count, changes, roll_calls;
    /* Each process that shares an opening has an entry for each of that opening's locks. */
    struct lock {
        uint64_t inode, opening;
        off_t start, end;
        int process, type;
        enum lock_kind kind;
        unsigned answered; /* The last roll call at which its process was alive. */
    } locks[LOCKS_MAX];
} own_table, *table = &own_table;

/* Closing any descriptor of a file releases a process's own locks on it. So once it has had such a lock, the library
 * remembers the file of each descriptor. */
static uint64_t inodes[SERVER_DESCRIPTORS];
static bool knows_inodes;

/* Returns the signal mask to leave with. A handler might otherwise wait for its own thread. */
static uint64_t enter_table(void) {
    uint64_t mask = 0;
    RAW(rt_sigprocmask, SIG_BLOCK, &(uint64_t){UINT64_MAX}, &mask, sizeof mask);
    while (__atomic_test_and_set(&table->is_busy, __ATOMIC_ACQUIRE)) RAW(sched_yield);
    return mask;
}

static void leave_table(uint64_t mask) {
    __atomic_clear(&table->is_busy, __ATOMIC_RELEASE);
    set_signal_mask(mask);
}

static void add(struct lock lock) {
    if (table->count == LOCKS_MAX) give_up("hold so many locks");
    lock.answered = table->roll_calls;
    table->locks[table->count++] = lock;
}

/* The last entry takes its place, so callers go through the table backwards. */
static void release(unsigned at) {
    table->locks[at] = table->locks[--table->count];
    table->changes++;
    RAW(futex, &table->changes, FUTEX_WAKE, INT32_MAX);
}

static uint64_t inode_of(int descriptor) {
    struct stat status = {0};
    return RAW(fstat, descriptor, &status) == 0 ? status.st_ino : 0;
}

static void learn_inodes(void) {
    for (int it = 0; it < SERVER_DESCRIPTORS; it++) inodes[it] = openings[it] ? inode_of(it) : 0;
    knows_inodes = true;
}

static void note_closed(int descriptor) {
    for (unsigned at = table->count; at--;) {
        const struct lock *it = &table->locks[at];
        if (it->process == virtual_process && it->kind == OF_PROCESS && it->inode == inodes[descriptor]) release(at);
    }
    inodes[descriptor] = inode_of(descriptor);
}

/* Looks at the descriptors of one file, or of all if `inode` is zero. */
static void find_closed(uint64_t inode) {
    for (int it = 0; knows_inodes && it < SERVER_DESCRIPTORS; it++)
        if (inodes[it] && (!inode || inodes[it] == inode) && inode_of(it) != inodes[it]) note_closed(it);
}

/* A descriptor that was closed earlier must not release the lock that is about to be taken. */
static void follow_descriptors_of(uint64_t inode) {
    const uint64_t mask = enter_table();
    if (knows_inodes) find_closed(inode);
    else learn_inodes();
    leave_table(mask);
}

void note_new_descriptor(int descriptor) {
    if (!knows_inodes) return;
    const uint64_t mask = enter_table();
    note_closed(descriptor);
    leave_table(mask);
}

void drop_locks(bool all) {
    if (!table->count) return;
    const uint64_t mask = enter_table();
    /* Until the first fork, no other process can meet a lock of this one's. */
    if (table != &own_table) find_closed(0);
    for (unsigned at = table->count; at--;) {
        if (table->locks[at].process != virtual_process) continue;
        table->locks[at].answered = table->roll_calls;
        if (all || descriptor_of(table->locks[at].opening) < 0) release(at);
    }
    leave_table(mask);
}

void renew_locks(void) {
    for (unsigned at = table->count; at--;) {
        table->locks[at].inode = inode_of(descriptor_of(table->locks[at].opening));
        if (table->locks[at].process != virtual_process) release(at);
    }
    if (knows_inodes) learn_inodes();
}

bool others_hold_locks(void) {
    for (unsigned at = 0; at < table->count; at++)
        if (table->locks[at].process != virtual_process) return true;
    return false;
}

void move_locks(uint64_t from, uint64_t to) {
    for (unsigned at = 0; at < table->count; at++)
        if (table->locks[at].inode == from) table->locks[at].inode = to;
    for (int it = 0; knows_inodes && it < SERVER_DESCRIPTORS; it++)
        if (inodes[it] == from && inode_of(it) != from) inodes[it] = to;
}

void share_locks(int child) {
    if (table == &own_table) table = shared_copy(&own_table, sizeof own_table);
    drop_locks(false);
    const uint64_t mask = enter_table();
    for (unsigned at = table->count; child && at--;) {
        struct lock lock = table->locks[at];
        if (lock.process == virtual_process && lock.kind != OF_PROCESS) lock.process = child, add(lock);
    }
    leave_table(mask);
}

static bool overlap(const struct lock *one, const struct lock *other) {
    return one->inode == other->inode && (one->kind == BY_FLOCK) == (other->kind == BY_FLOCK) &&
           one->start < other->end && other->start < one->end;
}

static bool have_same_owner(const struct lock *one, const struct lock *other) {
    return one->kind == other->kind && (one->kind == OF_PROCESS ? one->process == other->process : one->opening == other->opening);
}

/* Its type is F_UNLCK if there is none. */
static struct lock obstacle(const struct lock *wanted) {
    for (const struct lock *it = table->locks; wanted->type != F_UNLCK && it < table->locks + table->count; it++)
        if (overlap(it, wanted) && !have_same_owner(it, wanted) && (it->type == F_WRLCK || wanted->type == F_WRLCK)) return *it;
    return (struct lock){.type = F_UNLCK};
}

static void replace_own(const struct lock *wanted) {
    for (unsigned at = table->count; at--;) {
        struct lock before = table->locks[at], after = before;
        if (!overlap(&before, wanted) || !have_same_owner(&before, wanted)) continue;
        release(at);
        struct lock of_other = *wanted;
        of_other.process = before.process;
        if (wanted->type != F_UNLCK && before.process != wanted->process) add(of_other);
        before.end = wanted->start, after.start = wanted->end;
        if (before.start < before.end) add(before);
        if (after.start < after.end) add(after);
    }
    if (wanted->type != F_UNLCK) add(*wanted);
}

/* Programs bound such a wait with an alarm. The library cannot tell which signal came, so it goes by that one. */
static bool signals_interrupt(void) {
    struct kernel_action action = {0};
    RAW(rt_sigaction, SIGALRM, NULL, &action, sizeof action.mask);
    return action.handler > (uint64_t)SIG_IGN && !(action.flags & SA_RESTART);
}

/* Linux gives up an opening's old `flock` before it waits for the new one. */
static void yield_own(const struct lock *wanted) {
    struct lock none = *wanted;
    none.type = F_UNLCK;
    if (wanted->kind == BY_FLOCK) replace_own(&none);
}

/* Returns the lock that is still in the way, if any. Another process may have closed its file or died, which shows only
 * once all have been woken. */
static struct lock contend(const struct lock *wanted, bool takes, bool waits) {
    unsigned roll_calls[WAKINGS_TO_ANSWER] = {0};
    for (unsigned wakings = 0, called = 0;;) {
        drop_locks(false);
        const uint64_t mask = enter_table();
        if (called == wakings) {
            unsigned *oldest = &roll_calls[called++ % WAKINGS_TO_ANSWER];
            for (unsigned at = table->count; at--;)
                if (table->locks[at].answered < *oldest) release(at);
            *oldest = ++table->roll_calls;
        }
        const struct lock held = obstacle(wanted);
        if (takes) (held.type == F_UNLCK ? replace_own : yield_own)(wanted);
        const unsigned changes = table->changes, before = wakes;
        leave_table(mask);
        const bool has_asked = wakings >= WAKINGS_TO_ANSWER;
        if (held.type == F_UNLCK || (!waits && (has_asked || held.process == virtual_process))) return held;
        /* In start-up a parent sleeps after its fork, and must have time to leave. */
        wake_threads_at(has_asked || !replaying ? uptime_ns() + LOOK_AGAIN_NS : 0, UINT64_MAX);
        const long result = RAW(futex, &table->changes, FUTEX_WAIT, changes, &(struct timespec){.tv_sec = INT32_MAX});
        if (result == -EINTR && wakes == before && waits && signals_interrupt()) return held;
        wakings += wakes != before;
    }
}

static long set_lock(const struct lock *wanted, bool waits) {
    if (contend(wanted, true, waits).type == F_UNLCK) return 0;
    return waits ? -EINTR : -EAGAIN;
}

long answer_flock(const struct call *call) {
    const int descriptor = (int)call->args[0], operation = (int)call->args[1] & ~LOCK_NB;
    const uint64_t inode = descriptor < SERVER_DESCRIPTORS ? inode_of(descriptor) : 0;
    if (!inode) return -EBADF;
    if (operation != LOCK_UN && operation != LOCK_EX && operation != LOCK_SH) return -EINVAL;
    const int type = operation == LOCK_UN ? F_UNLCK : operation == LOCK_EX ? F_WRLCK : F_RDLCK;
    const struct lock wanted = {inode, openings[descriptor], 0, INT64_MAX, virtual_process, type, BY_FLOCK, 0};
    return set_lock(&wanted, !(call->args[1] & LOCK_NB));
}

static void describe_obstacle(const struct lock *wanted, struct flock *range) {
    const struct lock held = contend(wanted, false, false);
    const off_t length = held.end == INT64_MAX ? 0 : held.end - held.start;
    if (held.type == F_UNLCK) range->l_type = F_UNLCK;
    else *range = (struct flock){(short)held.type, SEEK_SET, held.start, length, held.kind == OF_PROCESS ? held.process : -1};
}

long lock_range(int descriptor, int command, struct flock *range) {
    struct stat status = {0};
    if (descriptor >= SERVER_DESCRIPTORS || RAW(fstat, descriptor, &status) < 0) return -EBADF;
    const enum lock_kind kind = command == F_GETLK || command == F_SETLK || command == F_SETLKW ? OF_PROCESS : OF_OPENING;
    off_t start = range->l_start, end = INT64_MAX;
    if (range->l_whence == SEEK_CUR) start += RAW(lseek, descriptor, 0, SEEK_CUR);
    if (range->l_whence == SEEK_END) start += status.st_size;
    if (range->l_len > 0 && range->l_len < INT64_MAX - start) end = start + range->l_len;
    if (range->l_len < 0) end = start, start += range->l_len;
    if (start < 0) return -EINVAL;
    const struct lock wanted = {status.st_ino, openings[descriptor], start, end, virtual_process, range->l_type, kind, 0};
    if (kind == OF_PROCESS) follow_descriptors_of(status.st_ino);
    if (command == F_GETLK || command == F_OFD_GETLK) return describe_obstacle(&wanted, range), 0;
    return set_lock(&wanted, command == F_SETLKW || command == F_OFD_SETLKW);
}
