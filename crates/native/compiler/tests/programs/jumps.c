/* Jumps between objects that C forbids and working programs make, at places that can be overrun too. */
// NOLINTBEGIN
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
CASE(from_a_global_to_a_mapping) {
    set_from_global(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), number(1));
}
/* The distance does not start in the object that it is added to. */
CASE(distance_between_two_others) {
    char *block = opaque(malloc(64)), *next = opaque(malloc(64)), *text = opaque(malloc(1 << 20));
    set_shifted(block, text + 4096, text + 4096 + (next - block), number(0));
}
// NOLINTEND
