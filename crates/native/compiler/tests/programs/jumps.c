/* Jumps between objects that C forbids and working programs make, at places that can be overrun too. */
// NOLINTBEGIN
#include <setjmp.h>
#include <string.h>
#include <sys/mman.h>

#include "probe.h"

enum { COUNT = 4 };
struct record {
    long key, rest[30];
};

APART static void *meant(size_t bytes) { return opaque(calloc(1, bytes)); }
static void *among_others(size_t bytes) {
    for (int turn = 0; turn < 4; turn++) opaque(malloc(bytes));
    void *array = meant(bytes);
    for (int turn = 0; turn < 4; turn++) opaque(malloc(bytes));
    return array;
}

/* The statement uses element `at` of `array`. */
#define IDIOM(name, type, ...)                                                                     \
    static void name(type *array, long at) { __VA_ARGS__; }                                        \
    CASE(name##_works) {                                                                           \
        for (long at = 0; at < COUNT; at++) name(among_others(COUNT * sizeof(type)), number(at));  \
        for (long at = 0; at < COUNT; at++) name(meant(COUNT * sizeof(type)), number(at));         \
    }                                                                                              \
    CASE(name##_overruns) { name(among_others(COUNT * sizeof(type)), number(COUNT)); }             \
    CASE(name##_leaps) {                                                                           \
        type *one = among_others(COUNT * sizeof(type)), *two = meant(COUNT * sizeof(type));        \
        name(one < two ? one : two, number(labs(two - one) + 1));                                  \
    }

APART void set_number(long *numbers, long at) { numbers[at] = 1; }
APART void set_key(struct record *records, long at) { records[at].key = 1; }
APART void fill_record(struct record *records, long at) { memset(&records[at], 1, number(8)); }
APART void copy_key(struct record *records, long at) { memcpy(&records[at], opaque(&at), number(8)); }
IDIOM(one_based_numbers, long, set_number(opaque(array - 1), at + 1))
IDIOM(one_based_records, struct record, set_key(opaque(array - 1), at + 1))
IDIOM(one_based_fill, struct record, fill_record(opaque(array - 1), at + 1))
IDIOM(one_based_copy, struct record, copy_key(opaque(array - 1), at + 1))
struct record first[COUNT] = {1}, second[COUNT] = {1};
CASE(one_based_variables) {
    struct record third[COUNT], fourth[COUNT], *all[] = {first, second, third, fourth};
    for (long at = 0; at < 4 * COUNT; at++) set_key(opaque(all[at / COUNT] - 1), at % COUNT + 1);
}
CASE(hop_from_the_last_record) { set_key((struct record *)among_others(sizeof first) + COUNT - 1, number(3)); }

long global[COUNT];
APART void set_across(long *from, long *to, long at) { from[to - from + at] = 1; }
APART void set_shifted(char *cursor, char *old, char *new, long at) { (cursor + (new - old))[at] = 1; }
APART void copy_across(char *from, char *to, long at) { memcpy(from + (to - from) + at, opaque(&at), number(1)); }
APART void set_from_global(long *to, long at) { global[to - global + at] = 1; }
IDIOM(across, long, set_across(opaque(malloc(8)), array, at))
IDIOM(shifted, char, char *old = opaque(malloc(COUNT)); set_shifted(old + 1, old, array, at - 1))
IDIOM(copied_across, char, copy_across(opaque(malloc(8)), array, at))
IDIOM(from_a_global, long, set_from_global(array, at))
/* CPython's sort moves its values in this way, by their distance from the keys. */
APART void slide_across(long *cursor, long *keys, long *values, long at, long count) {
    for (volatile long *place = cursor + (values - keys) + at; count--; place--) *place = 1;
}
#ifdef __OPTIMIZE__
IDIOM(slid_across, long, long *keys = opaque(malloc(8)); slide_across(keys, keys, array, at, number(1 + !!at)))
#endif
CASE(from_a_global_to_a_mapping) {
    set_from_global(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), number(1));
}
/* The distance does not start in the object that it is added to. */
CASE(distance_between_two_others) {
    char *block = opaque(malloc(64)), *next = opaque(malloc(64)), *text = opaque(malloc(1 << 20));
    set_shifted(block, text + 4096, text + 4096 + (next - block), number(0));
}

/* The named places are in a helper, and its caller adds the offset. */
enum deed { STORE, COPY, NOTHING, ESCAPE };
static jmp_buf escape;
APART void help(char *used, char *limit, enum deed deed) {
    if (deed == STORE) *(volatile char *)used = used != limit;
    if (deed == COPY) memcpy(used, opaque("a"), number(1));
    if (deed == ESCAPE) longjmp(escape, 1);
}
APART void delegate(char *limit, char *used) { help(used, limit, STORE), number(0); }
char names[16], other_names[16];
APART static void help_variable(long at) {
    char local[16], other[16];
    help(local + (at ?: number((char *)opaque(other) - local)), NULL, STORE);
}
#define HELPED(name, ...) LATE_CASE(name) { char *block = meant(16), *other = opaque(malloc(16)); long far = number(other - block); probe_arm(); __VA_ARGS__; }
APART static void help_at(char *block, long at, enum deed deed) { help(block + at, NULL, deed); }
APART static void help_up_to(char *used, char *block, long at) { help(used, block + at, STORE), delegate(block + at, used); }
HELPED(near_in_an_older_block, help_at(block, 16, STORE))
HELPED(far_in_an_older_block, help_at(block, far, STORE))
HELPED(near_in_a_copy, help_at(block, 16, COPY))
HELPED(far_in_a_copy, help_at(block, far, COPY))
HELPED(near_a_freed_block, help_at(block, 16, STORE))
HELPED(far_a_freed_block, free(other), help_at(block, far, STORE))
CASE(near_in_a_global) { help(names + number(16), NULL, STORE); }
CASE(far_in_a_global) { help(names + number(other_names - names), NULL, STORE); }
CASE(near_in_a_variable) { help_variable(number(16)); }
CASE(far_in_a_variable) { help_variable(number(0)); }
/* In these, a correct pointer has the same value as one that has left the block. */
HELPED(twin_of_a_limit, help_up_to(other, block, far))
HELPED(twin_after_a_return, help_at(block, far, NOTHING), help(other, NULL, STORE))
HELPED(twin_after_an_escape, setjmp(escape) ? help(other, NULL, STORE) : help_at(block, far, ESCAPE))
// NOLINTEND
