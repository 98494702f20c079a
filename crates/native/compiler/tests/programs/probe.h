/* What the test programs share. Each is a list of cases, and probe.c runs one of them. */
#ifndef PROBE_H
#define PROBE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdlib.h>

#ifdef __cplusplus
extern "C" {
#endif

void probe_add(const char *name, void (*run)(void), bool arms_itself);
/* Arms the program as the command line asks. To its caller, it is like a read during which a signature arrives. */
void probe_arm(void);
/* These return their argument, but the optimiser cannot know that. */
void *opaque(const void *pointer);
long number(long value);
/* Covers `place`, which is below the stack pointer, with an unchecked array, and calls `borrow` with it. */
void probe_lend(char *place, void (*borrow)(char *));
/* Calls `use` with a whole unchecked array that is below the stack pointer. */
void probe_cover(void (*use)(volatile char *array, size_t bytes));
/* Like `probe_lend`, but `borrow` runs in a new thread, which unchecked code waits for. */
void probe_lend_to_thread(char *place, void *(*borrow)(void *));
/* Returns a client that has connected to a new listener on the loopback address. */
int probe_connect(int *listener);
const char *probe_stack_pointer(void);
/* Makes a `longjmp` from unchecked code to unchecked code. */
void probe_jump(void);
/* Makes the case fail if this byte, which is 1, has changed when a fault is raised. */
void probe_guard(const char *byte);
void probe_fail(const char *condition, int line);

#ifdef __cplusplus
}
#endif

#define ADD_CASE(name, arms_itself)                                                                \
    static void name(void);                                                                        \
    __attribute__((constructor)) static void add_##name(void) { probe_add(#name, name, arms_itself); } \
    static void name(void)
/* The program is armed before such a case starts. */
#define CASE(name) ADD_CASE(name, false)
/* Such a case starts dormant, and calls `probe_arm`. */
#define LATE_CASE(name) ADD_CASE(name, true)

#define APART __attribute__((noinline))
#define EXPECT(condition) ((condition) ? (void)0 : probe_fail(#condition, __LINE__))

#endif
