/* A buffer for each read that cannot use its thread's log. Such a read may let other coroutines read meanwhile, may
 * return in another thread, or may be in a thread that has no log yet. So the buffers belong to the process.
 *
 * They share one mapping, since the kernel limits a process's mappings, and only the pages that input reaches take memory.
 * A read that never returns, as after a jump or a cancellation, keeps its buffer. Once none is left, reads go unstaged. */
#include <errno.h>
#include <stdatomic.h>
#include <sys/mman.h>

#include "logged_io.h"

#pragma weak cordon_replay_arm

enum { BUFFER_COUNT = CORDON_READ_BUFFERS_BYTES / READ_BUFFER_BYTES, WORD_BITS = 64, RESIDENT_BYTES_MAX = 256 << 10 };

static char *buffers;
/* A bit for each buffer that is in use. The first free one is taken, so few are ever touched. */
static _Atomic uint64_t taken[BUFFER_COUNT / WORD_BITS];

/* They are mapped before the program can limit its addresses, and checks/limits.c allows for them. A replay undoes nothing. */
__attribute__((constructor(101))) static void map_read_buffers(void) {
    if (cordon_replay_arm) return;
    const int saved_errno = errno;
    buffers = cordon_map_sparse(CORDON_READ_BUFFERS_BYTES);
    /* They hold clients' plaintext, which does not belong in a core file. */
    if (buffers) madvise(buffers, CORDON_READ_BUFFERS_BYTES, MADV_DONTDUMP);
    errno = saved_errno;
}

char *cordon_take_read_buffer(void) {
    for (size_t word = 0; buffers && word < BUFFER_COUNT / WORD_BITS; word++) {
        for (uint64_t seen = taken[word]; ~seen;) {
            const int bit = __builtin_ctzll(~seen);
            if (atomic_compare_exchange_weak(&taken[word], &seen, seen | 1ULL << bit))
                return buffers + (word * WORD_BITS + bit) * READ_BUFFER_BYTES;
        }
    }
    return NULL;
}

bool cordon_is_read_buffer(const char *address) { return buffers && (uintptr_t)address - (uintptr_t)buffers < CORDON_READ_BUFFERS_BYTES; }

void cordon_return_read_buffer(const char *buffer, size_t used_bytes) {
    const size_t index = (size_t)(buffer - buffers) / READ_BUFFER_BYTES;
    if (used_bytes > RESIDENT_BYTES_MAX) madvise((void *)buffer, used_bytes, MADV_DONTNEED);
    taken[index / WORD_BITS] &= ~(1ULL << index % WORD_BITS);
}
