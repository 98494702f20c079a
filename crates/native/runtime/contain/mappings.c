/* Notes whether the program has memory that another process may see or change, or that outlives this one. */
#include <sys/mman.h>
#include <sys/shm.h>

#include "next.h"
#include "undo.h"

enum { MAPPINGS_MAX = 256 };
static struct extent mappings[MAPPINGS_MAX];
static size_t mapping_count;

static void *noted(void *start, size_t bytes) {
    size_t index = start == MAP_FAILED ? MAPPINGS_MAX : __atomic_fetch_add(&mapping_count, 1, __ATOMIC_RELAXED);
    if (index < MAPPINGS_MAX) mappings[index] = (struct extent){start, (char *)start + bytes};
    return start;
}

bool cordon_has_shared_memory(void) { return __atomic_load_n(&mapping_count, __ATOMIC_RELAXED); }

bool cordon_is_shared_memory(const char *address) {
    size_t count = __atomic_load_n(&mapping_count, __ATOMIC_RELAXED);
    for (size_t index = 0; index < count && index < MAPPINGS_MAX; index++)
        if (address >= mappings[index].start && address < mappings[index].end) return true;
    return count > MAPPINGS_MAX && !cordon_is_on_heap(address);
}

/* The heap maps memory before the loader can be asked for the next definition. */
WRAPPER void *mmap(void *address, size_t bytes, int protection, int flags, int descriptor, off_t offset) {
    void *start = cordon_map_unnoted(address, bytes, protection, flags, descriptor, offset);
    return flags & MAP_SHARED ? noted(start, bytes) : start;
}

WRAPPER __typeof__(mmap) mmap64 __attribute__((alias("mmap")));

WRAPPER void *shmat(int segment, const void *address, int flags) {
    struct shmid_ds status = {0};
    void *start = NEXT(shmat)(segment, address, flags);
    if (start != MAP_FAILED) shmctl(segment, IPC_STAT, &status);
    return noted(start, status.shm_segsz);
}
