/* What the C library needs from the runtime (runtime.c) and from the host (replay/imports.rs). */
#define _GNU_SOURCE
#include <stddef.h>
#include <stdint.h>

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
/* For ranges that have been reported already. */
void cordon_copy_unwatched(void *to, const void *from, size_t size);
size_t cordon_usable(const void *block);
/* The bytes from here to the last that has a value: in the object, or kept by the host. */
size_t cordon_left(const void *pointer);
/* With 1 and -1, brackets reads that AddressSanitizer does not see, or that have been reported. */
void cordon_unwatched(int calls);
/* The bytes left that can be read unchecked: no overflow, and only the start of a huge block. */
size_t cordon_room(const void *pointer);
size_t cordon_find(const void *from, int byte, size_t size);
void cordon_longjmp(long frame, int place, int value);
/* Output goes nowhere, but `build` shows the end of it if the harness does not return. */
void cordon_say(const void *text, size_t size);
/* Adds a line to that output, about a call that failed or that ends the program. */
void cordon_tell(const char *call, const char *detail);

int cordon_is_starting(void);
_Noreturn void cordon_exit(void);
/* Ends the replay as over budget. */
_Noreturn void cordon_exhausted(void);
/* The same, for a call that cannot be honoured. The host learns which function called this. */
_Noreturn void cordon_unsupported(void);
size_t cordon_print_double(char *to, size_t room, double value, int style, int precision, int alternate);
double cordon_parse_double(const char *text, size_t length);
