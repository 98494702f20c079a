/* Notes whether the program has memory that another process may see or change, or that outlives this one. */
#include <stdarg.h>
#include <sys/mman.h>
#include <sys/shm.h>

#include "next.h"
#include "undo.h"

enum { MAPPINGS_MAX = 256 };
static struct extent mappings[MAPPINGS_MAX];
/* No entry beyond the first `used_count` has ever been taken. */
static size_t mapping_count, used_count;
static bool has_overflowed;

static void *noted(void *start, size_t bytes) {
    if (start == MAP_FAILED) return start;
    __atomic_add_fetch(&mapping_count, 1, __ATOMIC_RELAXED);
    for (size_t index = 0; index < MAPPINGS_MAX; index++) {
        if (!__sync_bool_compare_and_swap(&mappings[index].start, NULL, start)) continue;
        mappings[index].end = (char *)start + bytes;
        __atomic_fetch_max(&used_count, index + 1, __ATOMIC_SEQ_CST);
        return start;
    }
    has_overflowed = true;
    return start;
}

static void forget(const char *start, size_t bytes) {
    for (struct extent *mapping = mappings; mapping < mappings + used_count; mapping++) {
        char *end = mapping->end;
        if (mapping->start < start || !end || end > start + bytes || !__sync_bool_compare_and_swap(&mapping->end, end, NULL)) continue;
        __atomic_store_n(&mapping->start, NULL, __ATOMIC_RELEASE);
        __atomic_sub_fetch(&mapping_count, 1, __ATOMIC_RELAXED);
    }
}

bool cordon_has_shared_memory(void) { return __atomic_load_n(&mapping_count, __ATOMIC_RELAXED); }

bool cordon_is_shared_memory(const char *address) {
    for (size_t index = 0; index < used_count; index++)
        if (address >= mappings[index].start && address < mappings[index].end) return true;
    return has_overflowed && !cordon_is_on_heap(address) &&
           !(address >= cordon_stack_bottom() && address < (const char *)(cordon_undo.saved_frame.frame + 1));
}

/* The heap maps memory before the loader can be asked for the next definition. */
WRAPPER void *mmap(void *address, size_t bytes, int protection, int flags, int descriptor, off_t offset) {
    void *start = cordon_map_unnoted(address, bytes, protection, flags, descriptor, offset);
    return flags & MAP_SHARED ? noted(start, bytes) : start;
}

WRAPPER __typeof__(mmap) mmap64 __attribute__((alias("mmap")));

WRAPPER int munmap(void *start, size_t bytes) {
    forget(start, bytes);
    return (int)syscall(SYS_munmap, start, bytes);
}

WRAPPER void *mremap(void *old, size_t old_bytes, size_t bytes, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    void *start = (void *)syscall(SYS_mremap, old, old_bytes, bytes, (long)flags, flags & MREMAP_FIXED ? va_arg(rest, void *) : NULL);
    va_end(rest);
    if (start == MAP_FAILED || !cordon_is_shared_memory(old)) return start;
    if (!(flags & MREMAP_DONTUNMAP)) forget(old, old_bytes);
    return noted(start, bytes);
}

WRAPPER void *shmat(int segment, const void *address, int flags) {
    struct shmid_ds status = {0};
    void *start = NEXT(shmat)(segment, address, flags);
    if (start != MAP_FAILED) shmctl(segment, IPC_STAT, &status);
    return noted(start, status.shm_segsz);
}
