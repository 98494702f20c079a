/* Programs that rely on what a plain build happens to give them. */
#include <malloc.h>
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <ucontext.h>

#include "probe.h"

/* This one is run only while dormant. */
CASE(blocks_are_overrun_as_far_as_the_c_library_allows) {
    for (long bytes = 1; bytes < 2000; bytes++) {
        const long usable = bytes < 24 ? 24 : (bytes + 23) / 16 * 16 - 8;
        char *first = opaque(malloc(bytes)), *second = opaque(calloc(bytes, 1));
        memset(first, 1, usable);
        EXPECT(!*second);
    }
}

static char *shrink_and_keep_old_pointer(long from, long to) {
    char *block = opaque(malloc(from));
    EXPECT(opaque(realloc(opaque(block), to)) == block);
    return memset(block, 1, to);
}

/* These add up to far more than may be wasted at one time. */
CASE(shrunk_blocks_stay) {
    for (long bytes = 16; bytes <= 16 << 20; bytes *= 4) {
        for (int turn = 0; turn < 200; turn++) free(shrink_and_keep_old_pointer(bytes, 13));
    }
}

CASE(shrunk_blocks_of_many_sizes_stay) {
    for (int turn = 0; turn < 5000; turn++) free(shrink_and_keep_old_pointer((16384 + rand() % 16384) << turn % 8, 13));
}

CASE(a_shrunk_block_is_overrun) { ((volatile char *)shrink_and_keep_old_pointer(5000, 13))[number(13)] = 1; }

CASE(a_cache_of_shrunk_blocks_stays_small) {
    for (int turn = 0; turn < 100000; turn++) opaque(realloc(opaque(malloc(4000)), 16));
    EXPECT(mallinfo2().uordblks < 64 << 20);
}

/* The kernel may refuse more than the machine's memory, as it would in a plain build. */
CASE(huge_blocks) {
    const size_t bytes = 16UL << 30, alignment = 2 << 20;
    const bool is_granted = mmap(NULL, bytes + alignment, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED;
    EXPECT(!opaque(malloc(1UL << 47)) && !opaque(malloc(SIZE_MAX)));
    /* Together they would take more addresses than there are. */
    for (int turn = 0; is_granted && turn < 9000; turn++) {
        char *block = opaque(turn % 2 ? calloc(bytes, 1) : aligned_alloc(alignment, bytes));
        EXPECT(block && malloc_usable_size(block) == bytes && (turn % 2 || (uintptr_t)block % alignment == 0));
        if (turn < 2) EXPECT(!block[bytes - 2]++ && (block = opaque(realloc(block, bytes - 1)))[bytes - 2] == 1);
        free(block);
    }
}

APART void *pool_alloc(char *pool, size_t bytes) { return opaque(pool + number((long)bytes)); }

CASE(a_pools_blocks_keep_their_alignment) {
    for (size_t bytes = 32; bytes <= 4096; bytes *= 2) {
        for (int turn = 0; turn < 4; turn++) EXPECT((uintptr_t)pool_alloc(aligned_alloc(4096, 16384), bytes) % bytes == 0);
    }
}

enum { TRAP_FLAG = 0x100 };
char table[4096];
static sigjmp_buf timed_out;
static volatile long steps_left;

static void step(int signal, siginfo_t *about, void *context) {
    (void)signal, (void)about;
    if (!steps_left--) siglongjmp(timed_out, 1);
    ((ucontext_t *)context)->uc_mcontext.gregs[REG_EFL] |= TRAP_FLAG;
}

APART static void fill(long bytes) { memset(opaque(table), 0, number(bytes)); }

/* A handler jumps away from every eighth instruction of a check in turn. The overrun at the end must still be found. */
CASE(a_global_is_overrun_after_time_outs) {
    EXPECT(!sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = step, .sa_flags = SA_SIGINFO}, NULL));
    static volatile long steps;
    static volatile bool has_finished;
    for (fill(sizeof table); !has_finished; steps += 8) {
        steps_left = steps;
        if (sigsetjmp(timed_out, 1)) continue;
        (void)raise(SIGTRAP);
        fill(sizeof table);
        for (;;) has_finished = true;
    }
    fill(sizeof table + 1);
}

size_t cordon_limit_fortified(const char *buffer, size_t bound);

/* An earlier pass put this call before a fortified `fread`. */
CASE(an_older_library_keeps_its_bound) {
    const size_t bound = cordon_limit_fortified(opaque(malloc(100)), 100);
    EXPECT(bound == 100 || bound == SIZE_MAX);
    EXPECT(cordon_limit_fortified(opaque(malloc(100)), 37) == 37);
}
