/* What the C library needs from the runtime (runtime.c) and from the host (replay/imports.rs).
 *
 * Each function of the library must give an answer that glibc could give, or else end the replay
 * with cordon_diverge or cordon_unsupported. Any other answer could make a correct program fault,
 * or hide an exploit. tests/glibc.rs compares the two libraries. */
#define _GNU_SOURCE
#include <stddef.h>
#include <stdint.h>

/* Any number would do but 0 and 1, which programs treat specially. */
enum { PROCESS_ID = 4242 };
/* The user and the group that the server runs as. */
enum { OWN_ID = 1 };

/* Defines a function that need not match the headers' declaration, since a call of any type reaches
 * its function. */
#define DEFINE(name, ...) long stands_for_##name(__VA_ARGS__) __asm__(#name); long stands_for_##name(__VA_ARGS__)
/* Ends a request that makes a call which only start-up may. */
#define cordon_require_start_up() (cordon_is_starting() ? (void)0 : cordon_unsupported())

void *cordon_allocate(size_t size, size_t alignment);
void *cordon_allocate_zeroed(size_t size);
void *cordon_resize(void *block, size_t size);
void cordon_release(void *block);
void cordon_copy(void *to, const void *from, size_t size, int may_overlap);
void cordon_fill(void *to, int byte, size_t size);
/* Reports a fault unless all `size` bytes may be read. */
void cordon_read(const void *from, size_t size);
void cordon_read_inside(const void *from, size_t size);
void cordon_poison(const volatile void *start, size_t size, int poison);
/* Copies a range without checking it, for use when its fault has already been reported. */
void cordon_copy_unchecked(void *to, const void *from, size_t size);
/* Ends the lifetime of some pages of a block. Returns 0 if the sandbox cannot. */
int cordon_unmap(void *start, size_t size);
/* Sets the protection of some pages of an object. Returns 0 if the sandbox cannot. */
int cordon_protect(void *start, size_t size, int may_read, int may_write);
size_t cordon_usable(const void *block);
/* Returns the number of bytes from here to the last that has a value, in the object or in the
 * out-of-bounds store. */
size_t cordon_valued_bytes(const void *pointer);
/* Stops (1) and resumes (-1) the reporting of invalid reads. It is for reads that AddressSanitizer
 * does not see, or that have already been reported. */
void cordon_suppress_reports(int calls);
/* Returns how many bytes from here can be read without a check. That excludes any overflow, and all
 * but the start of a huge block. */
size_t cordon_room(const void *pointer);
size_t cordon_find(const void *from, int byte, size_t size);
void cordon_longjmp(long frame, int place, int value);
/* Tells the host whether the program has a handler for a signal. */
void cordon_set_handled(int signal, int is_handled);
/* Logs output. It goes nowhere, but `build` shows the end of it if the harness does not return. */
void cordon_log_output(const void *text, size_t size);
/* Adds a line to that output, about a call that failed or that ends the program. */
void cordon_log_call(const char *call, const char *detail);

/* Returns whether a number that is about to be printed is an object's address. */
int cordon_is_printed_address(uint64_t number, int is_pointer);
/* Returns the calendar time at which this replay began, in seconds. */
long cordon_start_time(void);
int cordon_is_starting(void);
/* Records that start-up has used a path that service.toml does not describe, so that `build` warns. */
void cordon_note_unknown_path(void);
/* Uses up steps, to pay for work that the host does. */
void cordon_spend(size_t steps);
_Noreturn void cordon_exit(void);
/* Ends the replay as over budget. */
_Noreturn void cordon_exhausted(void);
/* Ends the replay as over budget because of an unsupported call. The host is told which function
 * called this. */
_Noreturn void cordon_unsupported(void);
/* Ends the replay as over budget, because the program has done something that the sandbox cannot
 * follow as a server would. `what` names that thing for the service's owner. */
_Noreturn void cordon_diverge(const char *what);
size_t cordon_print_double(char *to, size_t room, double value, int style, int precision, int alternate);
double cordon_parse_double(const char *text, size_t length);

/* Returns the `long double` that is nearest to mantissa * 2^power. The others take one apart. */
long double cordon_x87_round(int negative, __uint128_t mantissa, long power);
uint64_t cordon_x87_mantissa(long double value);
long cordon_x87_power(long double value);
/* Formats a finite number without its sign, in a new block. */
char *__cordon_print_long_double(long double value, int letter, long precision, int alternate);
/* With `keeps_odd`, an inexact result gets an odd mantissa, so that it may safely be rounded again. */
long double __cordon_parse_long_double(const char *text, char **end, int keeps_odd);

/* Returns 0 if a user and a group are each the server's own, or -1 for "unchanged". Otherwise it ends the
 * replay, since the result would depend on the server's privileges. */
int __cordon_require_own(unsigned user, unsigned group);
/* Passes over a variadic argument of any kind, and ends the replay if that is a long double. */
void __cordon_skip_argument(__builtin_va_list list);
/* Ends the replay if the program has chosen a UTF-8 locale and this text is not ASCII. */
void __cordon_require_ascii(const char *text);
/* Returns how far a number's binary exponent is from 0. The host's work grows with that. */
size_t __cordon_exponent(double value);
