/* Like disguises.c, for coroutines that yield by a jump. */
#include <setjmp.h>
#include <string.h>
#include <sys/mman.h>
#include <ucontext.h>

#include "probe.h"

enum { STACK_BYTES = 256 << 10 };
static jmp_buf scheduler, task;

/* The two stacks lie side by side. The runtime sees nothing of this switch. */
APART static void start_on(int stack, void (*run)(void)) {
    static char *stacks;
    if (!stacks) stacks = mmap(NULL, 2UL * STACK_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    __asm__ volatile("mov %0, %%rsp; call *%1" : : "r"(stacks + (stack + 1L) * STACK_BYTES), "r"(run) : "memory");
}

static void (*volatile pause_task)(void);
static volatile long length = 25;

APART static void serve(void) {
    char name[24];
    pause_task();
    memset(opaque(name), 0, length);
    exit(0);
}

static void stay(void) {}

CASE(array_plainly) {
    pause_task = stay;
    serve();
}

static void yield(void) {
    if (!setjmp(task)) longjmp(scheduler, 1);
}

static void yield_twice(void) { yield(), yield(); }

APART static void schedule(void) {
    pause_task = yield_twice;
    if (!setjmp(scheduler)) start_on(0, serve);
    longjmp(task, 1);
}

CASE(array_after_longjmp) { schedule(); }
CASE(array_after_longjmp_rightly) { length = 24, schedule(); }

static ucontext_t context;

static void yield_context(void) {
    volatile bool has_yielded = false;
    getcontext(&context);
    if (!has_yielded) has_yielded = true, longjmp(scheduler, 1);
}

CASE(array_after_setcontext) {
    pause_task = yield_context;
    if (!setjmp(scheduler)) start_on(0, serve);
    setcontext(&context);
}

static volatile char *lent;
static size_t lent_bytes;

static void borrow(void) {
    char own[8];
    opaque(own);
    yield();
    for (size_t at = 0; at < lent_bytes; at++) lent[at] = 0;
    exit(0);
}

static void start_borrower(void) { start_on(0, borrow); }
static void resume_with(volatile char *array, size_t bytes) { lent = array, lent_bytes = bytes, longjmp(task, 1); }
static void lend(void) { probe_cover(resume_with); }

/* The task's creator is abandoned, and unchecked code takes its stack. Its array must not come back with the task's. */
CASE(array_of_an_abandoned_creator_rightly) {
    pause_task = start_borrower;
    if (!setjmp(scheduler)) start_on(1, serve);
    start_on(1, lend);
}

static jmp_buf outer, inner;

APART static void fail_to(jmp_buf *handler) {
    if (!setjmp(inner)) longjmp(*handler, 1);
}

static void fail_inside(void) { fail_to(&inner); }

/* The first failure leaves the inner handler as a yield would. That must not count once the handler is set again. */
static void serve_after_failure(void) {
    char earlier[40];
    opaque(earlier);
    if (!setjmp(outer)) fail_to(&outer);
    serve();
}

CASE(array_after_a_throw_past_a_handler) {
    pause_task = fail_inside;
    start_on(0, serve_after_failure);
}

static void give_up(void) { longjmp(scheduler, 1); }

static void clear(volatile char *array, size_t bytes) {
    for (size_t at = 0; at < bytes; at++) array[at] = 0;
    exit(0);
}

static void cover(void) { probe_cover(clear); }

/* To the runtime, this jump is like a library's yield. */
CASE(array_of_an_abandoned_task_rightly) {
    pause_task = give_up;
    if (!setjmp(scheduler)) start_on(0, serve);
    start_on(0, cover);
}
