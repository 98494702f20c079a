/* Blocks that are too large for any slot. Each is a mapping of its own, which the kernel grants or refuses as it would
 * in a plain build. No check knows their bounds. */
#include <errno.h>

#include "checks.h"
#include "cordon_undo.h"

/* No two of these blocks can start within HUGE_BYTES_MIN of each other, so the address gives the place. */
static struct huge {
    char *_Atomic start;
    size_t bytes;
} blocks[CORDON_ADDRESS_MASK / HUGE_BYTES_MIN + 1];

static struct huge *place_of(const void *block) { return &blocks[((uintptr_t)block & CORDON_ADDRESS_MASK) / HUGE_BYTES_MIN]; }

size_t cordon_huge_bytes(const void *block) { return block && place_of(block)->start == block ? place_of(block)->bytes : 0; }

static void unmap(void *block) {
    const size_t bytes = cordon_huge_bytes(block);
    if (!bytes) return;
    place_of(block)->start = NULL;
    munmap(block, bytes);
}

void *cordon_huge_allocate(size_t bytes, size_t alignment) {
    /* A harness must get the same answer on every host. */
    const bool is_possible = bytes >= HUGE_BYTES_MIN && bytes <= CORDON_ADDRESS_MASK && !cordon_harness && cordon_limits_allow(bytes);
    const size_t mapped_bytes = round_up(bytes, PAGE_BYTES), spare = round_down(alignment - 1, PAGE_BYTES);
    char *start = is_possible ? mmap(NULL, mapped_bytes + spare, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) : MAP_FAILED;
    if (start == MAP_FAILED) {
        errno = ENOMEM;
        return NULL;
    }
    char *block = (char *)round_up((uintptr_t)start, alignment);
    if (block > start) munmap(start, block - start);
    if (block < start + spare) munmap(block + mapped_bytes, start + spare - block);
    place_of(block)->bytes = bytes;
    place_of(block)->start = block;
    cordon_undo_at_rewind(unmap, block);
    return block;
}

void cordon_huge_release(void *block) {
    const size_t bytes = cordon_huge_bytes(block);
    if (bytes && !(cordon_undo_open() && cordon_undo_at_commit(unmap, block, bytes))) unmap(block);
}
