/* Locks on files. A real one would be shared with other replays, so each is only noted. The library does not see
 * descriptors being closed or copied, so it can only suspect a conflict. */
#include "replay.h"

#include <sys/file.h>
#include <sys/mman.h>

enum { LOCKS_MAX = 64 };

static struct table {
    unsigned taken;
    struct lock {
        uint64_t inode; /* It is zero in a free slot. */
        int descriptor, process;
        bool is_exclusive;
    } locks[LOCKS_MAX];
} own_table, *table = &own_table;

static uint64_t inode_of(int descriptor) {
    struct stat status;
    return RAW(fstat, descriptor, &status) == 0 ? status.st_ino : 0;
}

void renew_locks(void) {
    for (struct lock *lock = table->locks; lock < table->locks + LOCKS_MAX; lock++)
        if (lock->inode) lock->inode = inode_of(lock->descriptor);
}

void share_locks(void) {
    if (table != &own_table) return;
    const long address = RAW(mmap, NULL, sizeof *table, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    table = memcpy((void *)must(address, "share its locks"), &own_table, sizeof own_table);
}

static bool is_own(const struct lock *lock, int descriptor, bool of_process) {
    return lock->process == virtual_process && (of_process || lock->descriptor == descriptor);
}

static const struct lock *obstacle(int descriptor, int type, bool of_process) {
    const uint64_t inode = inode_of(descriptor);
    for (const struct lock *lock = table->locks; inode && type != F_UNLCK && lock < table->locks + LOCKS_MAX; lock++) {
        if (lock->inode != inode || is_own(lock, descriptor, of_process)) continue;
        if (lock->is_exclusive || type == F_WRLCK) return may_refuse() ? lock : NULL;
    }
    return NULL;
}

static long set_lock(int descriptor, int type, bool of_process, bool waits) {
    const uint64_t inode = inode_of(descriptor);
    if (!inode) return -EBADF;
    if (!waits && obstacle(descriptor, type, of_process)) return -EAGAIN;
    struct lock *slot = NULL;
    for (struct lock *lock = table->locks; lock < table->locks + LOCKS_MAX; lock++) {
        if (lock->inode == inode && is_own(lock, descriptor, of_process)) lock->inode = 0;
        if (!lock->inode) slot = lock;
    }
    if (type == F_UNLCK) return 0;
    if (!slot) slot = &table->locks[table->taken++ % LOCKS_MAX];
    *slot = (struct lock){inode, descriptor, virtual_process, type == F_WRLCK};
    return 0;
}

long answer_flock(const struct call *call) {
    const int operation = (int)call->args[1];
    const int type = operation & LOCK_UN ? F_UNLCK : operation & LOCK_EX ? F_WRLCK : F_RDLCK;
    return set_lock((int)call->args[0], type, false, !(operation & LOCK_NB));
}

long lock_range(int descriptor, int command, struct flock *range) {
    const bool of_process = command == F_GETLK || command == F_SETLK || command == F_SETLKW;
    if (command == F_GETLK || command == F_OFD_GETLK) {
        const struct lock *held = obstacle(descriptor, range->l_type, of_process);
        range->l_type = F_UNLCK;
        if (held) range->l_type = held->is_exclusive ? F_WRLCK : F_RDLCK, range->l_pid = held->process;
        return 0;
    }
    /* The rest of the file may stay locked. */
    if (range->l_type == F_UNLCK && (range->l_start || range->l_len)) return 0;
    return set_lock(descriptor, range->l_type, of_process, command == F_SETLKW || command == F_OFD_SETLKW);
}
