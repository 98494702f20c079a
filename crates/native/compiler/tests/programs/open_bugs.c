/* The cases of known_bugs.rs. Each pair is a control, and the same with the trigger. */
#include <fcntl.h>
#include <pthread.h>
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

static int (*volatile switch_in_a_library)(ucontext_t *, const ucontext_t *);

static void overrun_after_yield(void) {
    char name[24];
    switch_in_a_library ? switch_in_a_library(&task, &scheduler) : swapcontext(&task, &scheduler);
    poke(name, number(24));
}

PAIR(unseen_yield) {
    switch_in_a_library = is_triggered ? swapcontext : NULL;
    start_task(overrun_after_yield, 1 << 20);
    swapcontext(&scheduler, &task);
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

PAIR(huge_block) { EXPECT(opaque(malloc((is_triggered ? 16L : 12L) << 30))); }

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

static long count_lines(const char *path) {
    long count = 0;
    FILE *file = fopen(path, "r");
    for (int byte; (byte = getc(file)) != EOF;) count += byte == '\n';
    return count;
}

static pthread_barrier_t all_have_read;

static void *take_request(void *server) {
    char request[8];
    EXPECT(read(*(int *)server, request, 1) == 1);
    pthread_barrier_wait(&all_have_read);
    return pause(), NULL;
}

LATE_CASE(mappings_of_threads) {
    enum { THREADS = 100 };
    probe_arm();
    cordon_contain_enable(true);
    int listener, client = probe_connect(&listener), server = accept(listener, NULL, NULL);
    EXPECT(write(client, (char[THREADS]){0}, THREADS) == THREADS && !pthread_barrier_init(&all_have_read, NULL, THREADS + 1));
    const long before = count_lines("/proc/self/maps");
    for (int at = 0; at < THREADS; at++) EXPECT(!pthread_create(&(pthread_t){0}, NULL, take_request, &server));
    pthread_barrier_wait(&all_have_read);
    EXPECT(count_lines("/proc/self/maps") - before < 4L * THREADS);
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
