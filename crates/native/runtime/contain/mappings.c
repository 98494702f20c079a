/* Notes whether the program has memory that another process may see or change, or that outlives this one. */
#include <sys/mman.h>
#include <sys/shm.h>

#include "next.h"
#include "undo.h"

static bool has_shared_memory;

bool cordon_has_shared_memory(void) { return __atomic_load_n(&has_shared_memory, __ATOMIC_RELAXED); }

/* The heap maps memory before the loader can be asked for the next definition. */
#define WRAP_MAPPING(name)                                                                                     \
    WRAPPER void *name(void *address, size_t bytes, int protection, int flags, int descriptor, off_t offset) { \
        if (flags & MAP_SHARED) __atomic_store_n(&has_shared_memory, true, __ATOMIC_RELAXED);                  \
        return cordon_map_unnoted(address, bytes, protection, flags, descriptor, offset);                      \
    }
WRAP_MAPPING(mmap)
WRAP_MAPPING(mmap64)

WRAPPER void *shmat(int segment, const void *address, int flags) {
    __atomic_store_n(&has_shared_memory, true, __ATOMIC_RELAXED);
    return NEXT(shmat)(segment, address, flags);
}
