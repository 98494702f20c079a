// Like disguises.c, for ways to make a stack array lose its bounds.
#include <sys/mman.h>
#include <ucontext.h>

#include <cstring>
#include <fstream>
#include <string>

#include "probe.h"

APART static void overrun_after(void (*distraction)()) {
    char name[24];
    distraction();
    memset(opaque(name), 0, number(25));
}

CASE(array_plainly) { overrun_after([] {}); }

CASE(array_after_exceptions_that_a_library_catches) {
    overrun_after([] {
        std::string line;
        for (int turn = 0; turn < 2; turn++) EXPECT(std::getline(std::ifstream("."), line).bad());
    });
}

CASE(array_after_a_jump_inside_a_library) { overrun_after(probe_jump); }

APART static void nest(long depth) {
    long level[3];
    opaque(level);
    depth ? nest(depth - 1) : overrun_after([] {});
    opaque(level);
}

CASE(array_under_deep_nesting) { nest(number(9000)); }

static ucontext_t scheduler, task;

static void run_on(void *stack) {
    getcontext(&task);
    task.uc_stack = {stack, 0, 1 << 20};
    task.uc_link = &scheduler;
    makecontext(&task, [] { overrun_after([] { swapcontext(&task, &scheduler); }); }, 0);
    for (int turn = 0; turn < 2; turn++) swapcontext(&scheduler, &task);
}

CASE(array_after_a_yield) { run_on(mmap(nullptr, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)); }
CASE(array_on_a_stack_from_the_heap) { run_on(malloc(1 << 20)); }

// The pass sees no more of a call through this than of one inside a library.
static int (*volatile switch_in_a_library)(ucontext_t *, const ucontext_t *) = swapcontext;

static void start_in_a_library(void (*run)()) {
    static void *stack = mmap(nullptr, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    getcontext(&task);
    task.uc_stack = {stack, 0, 1 << 20};
    task.uc_link = &scheduler;
    makecontext(&task, run, 0);
    switch_in_a_library(&scheduler, &task);
}

static void yield_and_overrun() { overrun_after([] { switch_in_a_library(&task, &scheduler); }); }

CASE(array_after_a_yield_in_a_library) {
    start_in_a_library(yield_and_overrun);
    switch_in_a_library(&scheduler, &task);
}

CASE(array_of_an_abandoned_task_is_covered_rightly) {
    start_in_a_library(yield_and_overrun);
    start_in_a_library([] {
        probe_cover([](volatile char *array, size_t bytes) {
            while (bytes--) array[bytes] = 0;
        });
    });
}

APART static void lend_from_afar(char *name, long depth) {
    long level[3];
    opaque(level);
    depth ? lend_from_afar(name, depth - 1) : void(memset(name, 0, number(25)));
    opaque(level);
}

APART static void lend(long depth) {
    char name[24];
    lend_from_afar(name, depth);
    opaque(name);
}

CASE(lent_plainly) { lend(number(0)); }
CASE(lent_to_a_deep_call) { lend(number(9000)); }

APART static void take_turns(const char *turns) {
    for (; *turns; turns++) {
        if (*turns == 'l') {
            char large[4000];
            memset(opaque(large), 0, number(4000));
        } else {
            char small[3001];
            static_cast<char *>(opaque(small))[*turns == 's' ? 3000 : 3001] = 0;
        }
    }
}

CASE(shared_plainly) { take_turns("!"); }
CASE(shared_with_a_larger_array) { take_turns("lsl!"); }
CASE(shared_rightly) { take_turns("slsl"); }
