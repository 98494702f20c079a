/* A server that overruns arrays on its stack, each time just after a write that cannot be undone. A request is a way
 * to do so and a length. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <ucontext.h>
#include <unistd.h>

#include "saving.h"

static volatile size_t length;
static char *volatile seen;

__attribute__((noinline)) static void fill(char *array) {
    for (size_t at = 0; at < length; at++) array[at] = 1;
}

// NOLINTBEGIN: these are the planted bugs.
__attribute__((noinline)) static void overrun(char way) {
    char before[24] = "before", array[24], after[24] = "after";
    seen = before, seen = after, seen = array;
    save();
    if (way == 'c') fill(array);
    if (way == 'm') memset(array, 1, length);
    if (way == 'f') sprintf(array, "%*d", (int)length - 1, 7);
    if (way == 'u') fill(array - 8);
    if (strcmp(before, "before") || strcmp(after, "after")) abort();
}

__attribute__((noinline)) static void overrun_in_place(void) {
    volatile int array[24];
    save();
    for (size_t at = 0; at < length; at++) array[at] = (int)at;
    if (array[length - 1] != (int)length - 1) abort();
}
// NOLINTEND

/* Neither of these has a bug, and neither has the stack for an array's room. */
__attribute__((noinline)) static void descend(size_t depth) { // NOLINT
    char array[24];
    seen = array;
    if (depth) descend(depth - 1);
    seen = NULL;
}

static void in_coroutine(void) { descend(length); }

__attribute__((noinline)) static void switch_stacks(void) {
    char stack[16 << 10];
    static ucontext_t caller, callee;
    getcontext(&callee);
    callee.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
    callee.uc_link = &caller;
    makecontext(&callee, in_coroutine, 0);
    swapcontext(&caller, &callee);
    callee.uc_stack.ss_sp = NULL;
}

static inline __attribute__((always_inline)) void fill_own(void) {
    char array[24];
    fill(seen = array);
    seen = NULL;
}

__attribute__((noinline)) static void fill_twins(void) {
    fill_own();
    fill_own();
}

int main(void) {
    const int listener = start();
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        static char request[32];
        if (read(client, request, sizeof request - 1) <= 0) continue;
        length = strtoul(request + 1, NULL, 10);
        if (*request == 'p') overrun_in_place();
        else if (*request == 'd') descend(length);
        else if (*request == 's') switch_stacks();
        else if (*request == 't') fill_twins();
        else overrun(*request);
        send(client, "ok\n", 3, MSG_NOSIGNAL);
    }
}
