/* Pairs of cases. A signature for the first must stop the second. */
// NOLINTBEGIN
#include <stdio.h>
#include <string.h>

#include "allocators.h"
#include "probe.h"

APART static void poke(char *bytes, long at) { ((volatile char *)bytes)[at] = 1; }
APART static char peek(const char *bytes, long at) { return ((const volatile char *)bytes)[at]; }
APART static char *make(long bytes) { return opaque(malloc(bytes)); }
static char table[8];
__attribute__((weak)) char unchecked[16] = {1};
char beside_it[16] = {1};

CASE(overrun) { poke(make(10), 10); }
CASE(overrun_at_another_site) { memset(make(10), 0, number(11)); }
LATE_CASE(overrun_of_an_older_block_beside_another) {
    char *first = make(10);
    make(10);
    probe_arm();
    peek(first, 10);
}
CASE(overrun_of_another_block) { poke(opaque(malloc(20)), 20); }
CASE(overrun_of_a_global) { poke(opaque(table), 8); }
CASE(overrun_of_a_variable) {
    char name[8];
    poke(name, 8);
}
CASE(overrun_of_a_pool_block) {
    struct pool pool = {malloc(64), 0};
    char *first = pool_alloc(&pool, 8);
    opaque(pool_alloc(&pool, 8));
    poke(first, 8);
}
APART static char *from_pool(struct pool *pool) { return opaque(pool_alloc(pool, 8)); }
static char *older_pool_block(void) {
    struct pool pool = {malloc(256), 0};
    char *first = from_pool(&pool);
    opaque(pool_alloc(&pool, 8));
    probe_arm();
    return first;
}
LATE_CASE(overrun_of_an_older_pool_block) { poke(older_pool_block(), 8); }
CASE(pool_overrun) { poke(older_pool_block(), 8); }
LATE_CASE(pool_overrun_of_an_older_block_at_another_site) { memset(older_pool_block(), 0, number(9)); }
/* Only an allocator that is listed as `uninitialised` loses what its pool's memory held. */
CASE(pool_overrun_of_an_uninitialised_block) {
    struct pool pool = {memset(opaque(malloc(256)), 7, 256), 0};
    char *raw = pool_raw(&pool, 8);
    EXPECT(peek(raw, 7) != 7 && peek(pool_alloc(&pool, 8), 7) == 7);
    poke(raw, 8);
}
static void overrun_older(char *memory, long earlier_blocks) {
    struct pool pool = {memory, 0};
    while (earlier_blocks--) opaque(pool_alloc(&pool, 1));
    char *end = opaque(from_pool(&pool) + 8);
    probe_arm();
    peek(end, 0);
}
LATE_CASE(pool_overrun_of_the_latest_older_block) { overrun_older(malloc(256), 0); }
LATE_CASE(pool_overrun_among_many_older_blocks) { overrun_older(malloc(256), 200); }
LATE_CASE(pool_overrun_in_a_large_older_pool) { overrun_older(malloc(1 << 20), 0); }
LATE_CASE(pool_overrun_in_an_older_global_pool) {
    static char memory[256];
    overrun_older(memory, 0);
}
/* A large heap is marked in slices, from its smallest blocks up, as checked code runs. */
static void crowd_heap(void) {
    for (long count = 0; count < 500000; count++) make(10);
}
static char *older_in_a_crowd(long later_accesses) {
    crowd_heap();
    opaque(malloc(20));
    char *block = make(20);
    probe_arm();
    while (later_accesses--) peek(block, 0);
    return block;
}
LATE_CASE(overrun_in_a_crowd) { peek(older_in_a_crowd(0), 20); }
LATE_CASE(overrun_backwards_in_a_crowd) { peek(older_in_a_crowd(0), -1); }
LATE_CASE(overrun_by_a_call_in_a_crowd) { memset(older_in_a_crowd(0), 0, number(21)); }
LATE_CASE(overrun_in_a_crowd_that_is_partly_marked) { peek(older_in_a_crowd(20000), 20); }
LATE_CASE(overrun_in_a_crowd_that_is_all_marked) { peek(older_in_a_crowd(1000000), 20); }
LATE_CASE(pool_overrun_in_a_crowd) {
    crowd_heap();
    peek(older_pool_block(), 8);
}
static char *dangling_piece(bool is_reset) {
    struct pool pool = {malloc(256), 0};
    char *block = pool_alloc(&pool, 8);
    probe_arm();
    pool.used = 0;
    is_reset ? (void)opaque(pool_alloc(&pool, 8)) : free(pool.start);
    return block;
}
CASE(pool_dangling) { peek(dangling_piece(false), 0); }
LATE_CASE(pool_dangling_older_block_at_another_site) { poke(dangling_piece(false), 0); }
LATE_CASE(pool_dangling_older_block_after_a_reset) { poke(dangling_piece(true), 0); }
/* The latest block grows in place if it ends where the pool does, as nginx's arrays do. */
LATE_CASE(grown_in_place) {
    struct pool pool = {malloc(256), 0};
    for (int turn = 0; turn < 4; turn++) opaque(pool_alloc(&pool, 8));
    pool.used = 0;
    char *array = pool_alloc(&pool, 8);
    if (array + 8 == pool.start + pool.used) {
        pool.used += 24;
    } else {
        array = pool_alloc(&pool, 32);
    }
    probe_arm();
    opaque(pool_alloc(&pool, 8));
    poke(array, 31);
    poke(opaque(array + 8), 23);
}
CASE(overrun_of_a_small_variable) {
    int count;
    poke((char *)&count, 4);
}
CASE(other_copy_to_another_block) { memset(opaque(malloc(20)), 0, number(21)); }
CASE(other_copy_to_a_variable) {
    char name[32];
    memset(opaque(name), 0, number(33));
}
CASE(far_jump) {
    char *from = opaque(malloc(16)), *to = opaque(malloc(16));
    poke(from, to - from);
}
CASE(far_jump_between_named_blocks) {
    char *from = make(16);
    poke(from, make(16) - from);
}
CASE(far_jump_back_from_a_global) { poke(beside_it, number(unchecked - beside_it)); }
CASE(wild_jump) { poke(make(16), 1L << 62); }

/* The site of `linked_overrun` follows a relative link, which is valid C, and then adds an index. */
APART static void poke_linked(size_t *link, long at) { ((volatile char *)((size_t)link + *link))[at] = 1; }
static void link_and_poke(char *block, long at) {
    size_t *link = opaque(malloc(sizeof *link));
    *link = (size_t)block - (size_t)link;
    poke_linked(link, at);
}
CASE(linked_overrun) { link_and_poke(make(16), 16); }
CASE(linked_block) { link_and_poke(opaque(malloc(16)), 15); }
CASE(linked_global) { link_and_poke(table, 0); }
CASE(linked_far_jump) {
    char *from = make(16);
    link_and_poke(from, (char *)opaque(malloc(16)) - from);
}

/* In these, the named site is given only the sum. */
APART static long distance_from(char *from) { return (char *)opaque(malloc(16)) - from; }
APART static void advance(char **cursor, long bytes) { *cursor += bytes; }
APART static char *element(char *array, long at) { return array + at; }
#define STRAY(name, ...) CASE(stray_##name) { char *block = make(16); long far = distance_from(block); __VA_ARGS__; }
STRAY(in_a_callee, poke(element(block, far), 0))
STRAY(of_a_cursor, advance(&block, far), poke(block, 0))
STRAY(in_two_steps, advance(&block, far / 2), advance(&block, far - far / 2), poke(block, 0))
STRAY(to_a_field, poke(element(block, far) + 4, 0))
STRAY(as_integers, poke((char *)((size_t)block + far), 0))
STRAY(from_an_integer, poke((char *)(number((long)block) + far), 0))
STRAY(from_a_variable, char name[8]; poke(name + number(block - name), 0))
/* These add the offset in the call itself. */
#define GIVEN(name, ...) CASE(name) { char *block = make(16); long far = distance_from(block); __VA_ARGS__; }
GIVEN(far_jump_in_the_caller, poke(block + far, 0))
GIVEN(far_jump_in_the_caller_to_a_global, poke(block + number(table - block), 0))
GIVEN(jump_in_the_caller_and_back, poke(block + far, -far))
APART static void poke_variable(long at) {
    char name[8];
    ((volatile char *)(number(1) ? name : opaque(table)))[at] = 1;
}
CASE(short_hop_from_a_variable) { poke_variable(number(8)); }
CASE(long_hop_from_a_variable) { poke_variable(number(-100000)); }
APART static void poke_sum(char *bytes, long at) { *(volatile char *)((size_t)bytes + at) = 1; }
CASE(short_sum) { poke_sum(make(16), 16); }
CASE(long_sum) {
    char *block = make(16);
    poke_sum(block, distance_from(block));
}
/* This is valid C, and gives the site just what `long_sum` does. */
CASE(linked_by_a_sum) {
    char *block = make(16);
    poke_sum(block, number((size_t)opaque(malloc(16)) - (size_t)block));
}
CASE(jump_and_come_back) {
    char *block = make(16);
    long far = distance_from(block);
    advance(&block, far), advance(&block, -far), poke(block, 0);
}
CASE(jump_back_at_the_named_site) {
    char *block = make(16);
    long far = distance_from(block);
    advance(&block, far), poke(block, -far);
}
/* This attack gives the site just what that working program does. */
CASE(aimed_at_the_named_block) {
    char *other = opaque(malloc(16));
    poke(other, make(16) - other);
}
CASE(coming_back_to_another_block) {
    char *block = opaque(malloc(16));
    long far = distance_from(block);
    advance(&block, far), poke(block, -far);
}
CASE(jump_to_where_another_pointer_leads) {
    char *block = make(16), *other = opaque(malloc(16));
    opaque(block + number(other + 1 - block));
    poke(other + number(1), 0);
}
/* Nothing at run time tells this correct program from an attack that chose the same distance. */
CASE(jump_by_a_relative_link) {
    char *block = make(16);
    size_t link = number((size_t)opaque(malloc(16)) - (size_t)block);
    poke((char *)((size_t)block + link), 0);
}
CASE(jump_of_a_cursor_to_a_copy) {
    char *block = make(16), *copy = memcpy(make(16), block, 16), *cursor = block + 4;
    advance(&cursor, copy - block), poke(cursor, 0);
}
CASE(jump_of_a_limit_that_is_only_compared) {
    char *block = make(16), *next = make(16);
    EXPECT(element(block, number(next - block)) != block + 16);
    poke(next, 0);
}
CASE(jump_back_from_the_end_of_an_unchecked_global) { poke(unchecked + 16, -1); }
CASE(jump_from_an_unnamed_block) {
    char *block = opaque(malloc(16));
    poke(block + distance_from(block), 0);
}

CASE(dangling) {
    char *block = make(4000);
    free(block);
    peek(block, 0);
}
/* The attacker frees far more than any quarantine holds, and then fills the hole with a block of their own. */
static void flush_and_use(long bytes, long turns) {
    char *block = make(bytes);
    probe_arm();
    free(block);
    for (long turn = 0; turn < turns; turn++) {
        char *other = make(bytes);
        if (other == block) break;
        other[0] = 1;
        free(other);
    }
    long pages = 0;
    EXPECT(fscanf(fopen("/proc/self/statm", "r"), "%*d %ld", &pages) == 1 && pages * 4096 < 32 << 20);
    poke(block, 0);
}
CASE(dangling_after_a_flush) { flush_and_use(4000, 100000); }
CASE(dangling_after_a_flush_of_small_blocks) { flush_and_use(24, 2000000); }
CASE(dangling_after_a_flush_of_large_blocks) { flush_and_use(3 << 20, 200); }
/* By then, blocks lie in long runs that took over the pages and marks of earlier ones. */
CASE(dangling_after_a_flush_in_a_busy_server) {
    for (long turn = 0; turn < 20000; turn++) free(make(4000));
    flush_and_use(4000, 20000);
}
LATE_CASE(dangling_older_block_after_a_flush) { flush_and_use(4000, 20000); }
/* The attacker first keeps enough scattered blocks alive that no address can be given up. */
CASE(dangling_after_a_flush_among_long_lived_blocks) {
    for (long turn = 0; turn < 1000000; turn++) free(turn % 100 ? make(24) : (make(24), NULL));
    char **holder = opaque(malloc(sizeof *holder));
    free(opaque(*holder = make(24)));
    char *other;
    for (long turn = 0; turn < 2000000 && (other = make(24)) != *holder; turn++) free(other);
    poke(*holder, 0);
}
/* Long-lived blocks keep their bytes while their neighbours are retired, and when the addresses come round again. */
CASE(survivors) {
    enum { KEPT = 2000 };
    static char *kept[KEPT];
    char *large = memset(make(3 << 20), 7, 3 << 20);
    for (long turn = 0; turn < 4200; turn++) free(make(3 << 20));
    EXPECT(large[0] == 7 && large[(3 << 20) - 1] == 7);
    for (long turn = 0; turn < KEPT * 100; turn++) {
        long bytes = 1 + turn * turn % 1500;
        char *block = memset(make(bytes), (char)(turn / 100), bytes);
        if (turn % 100) free(block);
        if (turn % 100 == 0) kept[turn / 100] = block;
    }
    for (long at = 0; at < KEPT; at++) EXPECT(peek(kept[at], 0) == (char)at);
}
CASE(dangling_into_a_pool) {
    struct pool pool = {malloc(64), 0};
    char *block = pool_alloc(&pool, 8);
    free(pool.start);
    peek(block, 0);
}

APART static char *finished_call(const char *earlier) {
    char name[32];
    if (earlier) peek(earlier, 0);
    return opaque(name);
}
APART static void peek_below_a_buffer(const char *bytes) {
    char buffer[8192];
    opaque(buffer);
    peek(bytes, 0);
}
APART static char *another_finished_call(void) {
    int count;
    return opaque(&count);
}
APART char *finished_variadic_call(int count, ...) { return opaque(&count); }
struct large {
    long words[8];
};
APART char *finished_call_with_a_struct(struct large given) {
    long copy = given.words[number(7)];
    return opaque(&copy);
}
CASE(returned_from_a_variadic_function) { poke(finished_variadic_call(1, 2), 0); }
CASE(returned_from_a_function_with_a_struct) { poke(finished_call_with_a_struct((struct large){0}), 0); }
CASE(returned) { poke(finished_call(NULL), 0); }
CASE(returned_and_used_below_a_large_frame) { peek_below_a_buffer(finished_call(NULL)); }
CASE(returned_and_used_by_the_next_call) { opaque(finished_call(finished_call(NULL))); }
CASE(returned_from_another_function) { poke(another_finished_call(), 0); }

/* The optimiser merges the two stores into one. */
APART static void either(char *left, char *right, long which) {
    if (which) {
        *left = 1;
    } else {
        *right = 1;
    }
}
CASE(left_store) { either(make(8) + 8, opaque(table), number(1)); }
CASE(right_store) { either(opaque(table), make(8) + 8, number(0)); }
// NOLINTEND
