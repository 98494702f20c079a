/* The cases of known_bugs.rs. Each pair is a control, and the same with the trigger. */
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <setjmp.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <ucontext.h>
#include <unistd.h>

#include "probe.h"

#define PAIR(name)                                    \
    APART static void try_##name(bool is_triggered);  \
    CASE(name##_control) { try_##name(number(false)); } \
    CASE(name) { try_##name(number(true)); }          \
    APART static void try_##name(bool is_triggered)

APART static void poke(volatile char *object, long at) { object[at] = 1; }

static ucontext_t scheduler, task;

static void start_task(void (*run)(void), size_t bytes) {
    enum { GUARD_BYTES = 4096 };
    char *stack = mmap(NULL, GUARD_BYTES + bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    EXPECT(!mprotect(stack, GUARD_BYTES, PROT_NONE) && !getcontext(&task));
    task.uc_stack = (stack_t){stack + GUARD_BYTES, 0, bytes};
    task.uc_link = &scheduler;
    makecontext(&task, run, 0);
    swapcontext(&scheduler, &task);
}

static volatile bool switches_by_jumps;
static jmp_buf in_scheduler, in_task;

static void overrun_after_yield(void) {
    char name[24];
    if (!switches_by_jumps) swapcontext(&task, &scheduler);
    else if (!setjmp(in_task)) longjmp(in_scheduler, 1);
    poke(name, number(24));
    _exit(0);
}

PAIR(unseen_yield) {
    switches_by_jumps = is_triggered;
    if (!setjmp(in_scheduler)) start_task(overrun_after_yield, 1 << 20);
    if (switches_by_jumps) longjmp(in_task, 1);
    swapcontext(&scheduler, &task);
}

/* The pass sees no more of a call through this than of one inside a library. */
static int (*volatile save_in_a_library)(jmp_buf) = _setjmp;

APART static void yield_in_a_library(void) {
    if (!save_in_a_library(in_task)) longjmp(in_scheduler, 1);
}

static void overrun_after_library(void) {
    char name[24];
    if (switches_by_jumps) yield_in_a_library();
    poke(name, number(24));
    _exit(0);
}

PAIR(yield_in_a_library_by_a_jump) {
    switches_by_jumps = is_triggered;
    if (!setjmp(in_scheduler)) start_task(overrun_after_library, 1 << 20);
    longjmp(in_task, 1);
}

static volatile long depth;

APART static void descend(void) {
    char level[8];
    if (depth--) descend();
    opaque(level);
}

PAIR(own_stack) {
    depth = is_triggered ? 3000 : 300;
    start_task(descend, 128 << 10);
}

PAIR(shrunk_block) {
    for (long left = is_triggered ? 1000 : 100; left; left--) {
        char *block = opaque(malloc(64 << 10));
        EXPECT(opaque(realloc(block, 16)) == block);
    }
}

APART void *pool_alloc(char *pool, size_t bytes) { return opaque(pool + number((long)bytes)); }

PAIR(saved_arena) {
    char *arena = opaque(calloc(1, 4096));
    poke(is_triggered ? pool_alloc(arena, 16) : arena + 16, 0);
    EXPECT(arena[16]);
}

void cordon_contain_enable(bool enabled);

APART static size_t depth_under(const char *top, bool has_array) {
    char part[32];
    return has_array ? depth_under(top, false) + !opaque(part) : top - probe_stack_pointer();
}

PAIR(guard_in_a_library) {
    cordon_contain_enable(is_triggered);
    EXPECT(depth_under(probe_stack_pointer(), true) < 16 << 10);
}

APART static void overrun_once_armed(char *name) {
    probe_arm();
    number(name[number(24)]);
}

APART static void lend_array(void) {
    char name[24];
    overrun_once_armed(name);
}

CASE(older_frame_control) { lend_array(); }
LATE_CASE(older_frame) { lend_array(); }

PAIR(other_site_and_object) {
    if (is_triggered) ((volatile char *)opaque(malloc(8)))[8] = 1;
    else poke(opaque(calloc(8, 1)), number(8));
}

PAIR(harmless_overrun) { poke(opaque(malloc(8)), is_triggered ? 8 : 7); }

/* The control has shrunk another block of that size before. */
PAIR(first_shrunk_block) {
    if (!is_triggered) free(opaque(realloc(opaque(malloc(3000)), 2000)));
    free(opaque(memset(malloc(3000), 's', 3000)));
    const volatile char *block = opaque(realloc(opaque(malloc(3000)), 2000));
    EXPECT(!block[2000]);
}

PAIR(half_a_pointer) {
    static _Alignas(256) char notes[2][16];
    struct {
        char name[8], *note;
    } *user = opaque(malloc(sizeof *user));
    user->note = notes[0];
    memset(opaque(user), 16, is_triggered ? 9 : 16);
    poke(user->note, 0);
}

APART static char *make_large(void) { return opaque(malloc(900 << 10)); }

PAIR(flushed_quarantine) {
    char *victim = make_large(), *other;
    free(opaque(victim));
    for (long left = is_triggered ? 20000 : 0; left && (other = make_large()) != victim; left--) free(other);
    poke(victim, 0);
}

PAIR(measuring_by_a_pointer) {
    char *name = memset(opaque(calloc(8, 1)), 'a', 8);
    number((long)(is_triggered ? ((__typeof__(&strlen))dlsym(RTLD_DEFAULT, "strlen"))(name) : strlen(name)));
}

PAIR(converting_by_a_pointer) {
    char *digits = memset(opaque(calloc(8, 1)), '1', 8);
    number(is_triggered ? ((__typeof__(&atoi))dlsym(RTLD_DEFAULT, "atoi"))(digits) : atoi(digits));
}
