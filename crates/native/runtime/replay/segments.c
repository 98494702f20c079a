/* System V's shared memory. A segment is a file among the server's changes, so forks and snapshots treat it as they do
 * any mapped file. Its id is its position there, and its key is a second name for it. */
#include "replay.h"

#include <sys/mman.h>
#include <sys/shm.h>

/* The supervisor allows no larger file. */
enum { SEGMENT_BYTES_MAX = 256 << 20, ATTACHMENTS_MAX = 64 };

static const char SEGMENTS[] = "/.cordon/segment-", KEYS[] = "/.cordon/key-";

static struct attachment {
    long address, size;
    int id;
} attachments[ATTACHMENTS_MAX];

static bool is_named(const struct change *change, const char *prefix) {
    return change && change->kind == WRITTEN && strncmp(change->path, prefix, strlen(prefix)) == 0;
}

static long size_of(const struct change *segment) {
    struct stat status = {0};
    return RAW(fstat, segment->descriptor, &status) ?: status.st_size;
}

static long find_segment(const struct change *key, size_t size) {
    unsigned id = 0;
    while (!is_named(change_at(id), SEGMENTS) || change_at(id)->descriptor != key->descriptor) id++;
    return size > (size_t)size_of(key) ? -EINVAL : (long)id;
}

static long answer_shmget(const struct call *call) {
    const unsigned key = call->args[0], flags = call->args[2];
    const size_t size = call->args[1];
    char name[64], path[64];
    const struct change *known = change_of(numbered(name, KEYS, key));
    if (is_named(known, KEYS)) return flags & IPC_CREAT && flags & IPC_EXCL ? -EEXIST : find_segment(known, size);
    /* Another program may have made it on a real machine. */
    if (key != IPC_PRIVATE && !(flags & IPC_CREAT)) return known ? -ENOENT : -ENOSYS;
    if (size > SEGMENT_BYTES_MAX || flags & SHM_HUGETLB) return -ENOSYS;
    if (!size) return -EINVAL;
    const int file = store_file(-1);
    RAW(ftruncate, file, size);
    record_change(numbered(path, SEGMENTS, file), WRITTEN, file, flags & ACCESSPERMS);
    if (key != IPC_PRIVATE) record_change(name, WRITTEN, file, flags & ACCESSPERMS);
    return change_of(path) - change_at(0);
}

static long answer_shmat(const struct call *call) {
    const int id = (int)call->args[0], flags = (int)call->args[2];
    const struct change *segment = change_at(id);
    if (!is_named(segment, SEGMENTS)) return -EINVAL;
    if (call->args[1] || flags & ~SHM_RDONLY) return -ENOSYS;
    for (struct attachment *it = attachments; it < attachments + ATTACHMENTS_MAX; it++) {
        if (!__sync_bool_compare_and_swap(&it->address, 0, -1)) continue;
        it->size = size_of(segment), it->id = id;
        const long address = RAW(mmap, NULL, it->size, flags ? PROT_READ : PROT_READ | PROT_WRITE, MAP_SHARED, segment->descriptor, 0);
        it->address = address < 0 ? 0 : address;
        return address;
    }
    return -ENOSYS;
}

static long answer_shmdt(const struct call *call) {
    for (struct attachment *it = attachments; call->args[0] > 0 && it < attachments + ATTACHMENTS_MAX; it++)
        if (it->address == call->args[0]) return RAW(munmap, it->address, it->size), it->address = 0;
    return -EINVAL;
}

static long describe_segment(int id, struct shmid_ds *about) {
    /* The count of attachments is only this process's own. */
    if (world->forks) doubt_crashes();
    *about = (struct shmid_ds){.shm_perm = {.uid = first_user, .gid = first_user, .cuid = first_user, .cgid = first_user, .mode = change_at(id)->mode},
                               .shm_segsz = size_of(change_at(id)), .shm_cpid = virtual_process};
    for (const struct attachment *it = attachments; it < attachments + ATTACHMENTS_MAX; it++) about->shm_nattch += it->address && it->id == id;
    return 0;
}

static long answer_shmctl(const struct call *call) {
    const int id = (int)call->args[0], command = (int)call->args[1];
    const struct change *segment = change_at(id), *change;
    if (command != IPC_STAT && command != IPC_RMID) return -ENOSYS;
    if (!is_named(segment, SEGMENTS)) return -EINVAL;
    if (command == IPC_STAT) return describe_segment(id, (struct shmid_ds *)call->args[2]);
    for (unsigned at = 0; (change = change_at(at)); at++)
        if (is_named(change, KEYS) && change->descriptor == segment->descriptor) record_change(change->path, REMOVED, -1, 0);
    return 0;
}

const struct diversion segment_calls[] = {
    {.number = SYS_shmget, answer_shmget},
    {.number = SYS_shmat, answer_shmat},
    {.number = SYS_shmdt, answer_shmdt},
    {.number = SYS_shmctl, answer_shmctl},
    {0},
};
