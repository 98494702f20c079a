/* A read of up to 8 bytes beside an object finds zeros, whatever the memory held before. */
#include <alloca.h>
#include <string.h>

#include "allocators.h"
#include "probe.h"

enum { MARGIN = 8, SECRET = 's' };

/* It has no checks, like a read that a server lets through. */
APART __attribute__((no_sanitize("address"))) static bool holds(const volatile char *start, size_t bytes, char value) {
    while (bytes && start[bytes - 1] == value) bytes--;
    return !bytes;
}

static void fill(char *start, size_t bytes) { memset(opaque(start), SECRET, bytes), opaque(start); }

static void expect_margins(char *start, size_t bytes) {
    fill(start, bytes);
    /* A pool's block that has a slot of its own keeps a constant in the slot's last byte. */
    EXPECT(holds(start - MARGIN, MARGIN - 1, 0) && !holds(start - 1, 1, SECRET));
    EXPECT(holds(start + bytes, MARGIN, 0) && holds(start, bytes, SECRET));
}

/* Sizes fall, so that each block ends where an earlier one in its slot had bytes. */
CASE(blocks) {
    for (size_t bytes = 70000; bytes; bytes -= bytes / 300 + 1) {
        char *block = bytes % 3 == 0 ? malloc(bytes) : bytes % 3 == 1 ? calloc(1, bytes) : aligned_alloc(64, bytes);
        expect_margins(block, bytes);
        free(block);
    }
}

CASE(blocks_that_grow) {
    for (size_t bytes = 20000; bytes > 16; bytes -= bytes / 300 + 1) {
        char *block = realloc(opaque(malloc(bytes - bytes % 13 - 1)), bytes);
        expect_margins(block, bytes);
        free(block);
    }
}

CASE(a_block_that_shrinks_keeps_its_bytes) {
    char *block = malloc(100);
    fill(block, 100);
    EXPECT(holds(realloc(block, 96), 100, SECRET));
}

/* The first round shows the allocator that blocks of this size shrink. */
CASE(a_block_that_shrinks_shows_no_earlier_owner) {
    static const size_t sizes[] = {100, 1000, 4000, 70000, 3 << 20};
    for (size_t at = 0; at < 2 * sizeof sizes / sizeof *sizes; at++) {
        const size_t bytes = sizes[at / 2], kept = bytes - bytes / 8;
        char *earlier = malloc(bytes);
        fill(earlier, bytes), free(earlier);
        char *block = malloc(bytes);
        fill(block, kept);
        char *shrunk = realloc(block, kept);
        if (at % 2) expect_margins(shrunk, kept);
        free(shrunk);
    }
}

CASE(pieces_of_a_pool) {
    for (size_t bytes = 200; bytes; bytes--) {
        struct pool pool = {malloc(4096), 0};
        char *pieces[8];
        for (int at = 0; at < 8; at++) fill(pieces[at] = pool_raw(&pool, bytes), bytes);
        for (int at = 0; at < 8; at++) expect_margins(pieces[at], bytes);
        free(pool.start);
    }
}

static void soil(volatile char *array, size_t bytes) {
    while (bytes--) array[bytes] = SECRET;
}

APART static void fixed_arrays(void) {
    char first[32], second[5];
    struct {
        long number;
        char text[8];
    } third;
    fill(first, sizeof first), fill(second, sizeof second), fill((char *)&third, sizeof third);
    expect_margins(first, sizeof first), expect_margins(second, sizeof second), expect_margins((char *)&third, sizeof third);
}

struct record {
    long numbers[5];
};

APART static void other_variables(struct record passed) {
    union {
        long number;
        char text[8];
    } either;
    struct {
        long first, second, third;
    } header;
    long scalar = number(1);
    expect_margins((char *)&either, sizeof either), expect_margins((char *)&header, sizeof header);
    expect_margins((char *)&scalar, sizeof scalar), expect_margins((char *)&passed, sizeof passed);
}
static void (*volatile with_record)(struct record) = other_variables;

APART static void arrays_that_take_turns(void) {
    for (int turn = 0; turn < number(2); turn++) {
        {
            char larger[2000];
            expect_margins(larger, sizeof larger);
        }
        char smaller[1500];
        expect_margins(smaller, sizeof smaller);
    }
}

APART static void sized_arrays(void) {
    const size_t bytes = number(32);
    char first[bytes], *second = alloca(bytes);
    fill(first, bytes), expect_margins(second, bytes), expect_margins(first, bytes);
}

CASE(arrays_on_the_stack) {
    probe_cover(soil), fixed_arrays();
    probe_cover(soil), arrays_that_take_turns();
    probe_cover(soil), sized_arrays();
}

CASE(other_variables_on_the_stack) { probe_cover(soil), with_record((struct record){{1}}); }

CASE(a_global_after_one_that_is_never_lent) {
    static volatile long secret = -1;
    static char text[8] = "text";
    secret = number(secret);
    expect_margins(text, sizeof text);
}
