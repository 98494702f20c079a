/* Correct programs that depend on how much stack their plain builds use. */
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <ucontext.h>
#include <unistd.h>

#include "probe.h"

#define KIND(kind)                                                   \
    case kind: {                                                     \
        char path[PATH_MAX - (kind)];                                \
        memset(path, kind, number(sizeof path));                     \
        long inner = expand(depth - 1);                              \
        return inner + (((char *)opaque(path))[sizeof path - 1] == (kind)); \
    }
#define KINDS(first) KIND(first) KIND((first) + 1) KIND((first) + 2) KIND((first) + 3)

APART static long expand(long depth) {
    switch (depth ? depth % 16 : -1) { KINDS(0) KINDS(4) KINDS(8) KINDS(12) }
    return 0;
}

CASE(scopes_share_a_place) { EXPECT(expand(number(500)) == 500); }

enum { STEPS = 1 << 20 };
static long (*volatile next_state)(long);
APART static long in_gap(long left) { return left ? next_state(left - 1) : 7; }

CASE(states_hand_on_by_a_pointer) {
    next_state = in_gap;
    EXPECT(in_gap(STEPS) == 7);
}

static long in_quotes(const char *text, long words, long width);
APART static long in_word(const char *text, long words) { return *text ? in_quotes(text, words + 1, number(1)) : words; }
APART static long in_quotes(const char *text, long words, long width) { return *text ? in_word(text + width, words) : 0; }

CASE(states_of_different_types_hand_on) { EXPECT(in_word(memset(calloc(STEPS + 1, 1), 'a', STEPS), 0) == STEPS); }

APART static long await_more(long left) {
    static char byte;
    if (!left) return read(-1, &byte, 1);
    return next_state(left - 1);
}

CASE(states_that_read_hand_on) {
    next_state = await_more;
    EXPECT(await_more(STEPS) == -1);
}

static char *shared_stack_end;

static void copy_stack_away(void) {
    int mark = 0;
    memcpy(opaque(malloc(1 << 20)), opaque(&mark), shared_stack_end - (char *)opaque(&mark));
}

CASE(a_coroutine_copies_its_stack) {
    static ucontext_t scheduler, task;
    getcontext(&task);
    task.uc_stack = (stack_t){malloc(1 << 20), 0, 1 << 20};
    task.uc_link = &scheduler;
    shared_stack_end = (char *)task.uc_stack.ss_sp + task.uc_stack.ss_size;
    makecontext(&task, copy_stack_away, 0);
    swapcontext(&scheduler, &task);
}

static uintptr_t top;

APART static long count_parts(long left) {
    char part[32], here;
    EXPECT(top - (uintptr_t)&here < 64 << 10);
    ((char *)opaque(part))[left] = 0;
    return number(left ? count_parts(left - 1) + 1 : 0);
}

APART static long guard_depth(long parts) {
    char first[32], second[32], third[32], here;
    top = (uintptr_t)&here;
    opaque(first), opaque(second), opaque(third);
    return number(count_parts(parts));
}

/* Arrays get room only in a program that contains faults. */
void cordon_contain_enable(bool enabled);

CASE(a_guard_measures_the_stack) {
    cordon_contain_enable(true);
    EXPECT(guard_depth(number(30)) == 30);
}

#ifdef OVERRUNS
CASE(a_guarded_array_is_overrun) { guard_depth(number(32)); }
#endif
