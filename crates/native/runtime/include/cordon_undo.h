/* The undo log, as the compiled program and checks/ see it. log/ implements it.
 *
 * While a thread's log is open, everything that the thread does can be taken back. The log opens at a
 * checkpoint, and closes before anything that cannot be undone. Zeroed state means "closed". */
#ifndef CORDON_UNDO_H
#define CORDON_UNDO_H

#include <stdarg.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* pass/undo.cpp depends on this layout. */
struct cordon_undo_log {
    /* Compiled code appends the old bytes, padded to 8, and then `address | (size ^ 8) << 48`. */
    char *cursor;
    /* Null while the log is closed. Sixteen entries of up to 64 bytes may start at any cursor below it. */
    char *end;
    /* A function whose return address is stored at or above this address calls `cordon_undo_leave`.
     * It is stored inverted, so that zero means never. */
    uintptr_t inverted_top;
    /* Compiled code counts its allocations since the checkpoint, and notes that it has used an atomic or volatile variable. */
    uintptr_t allocations;
    uintptr_t has_used_atomics;
    /* It changes whenever something is left for a rewind or a commit to do, such as freeing a block. */
    uintptr_t actions;
};
extern __thread struct cordon_undo_log cordon_undo_log;

static inline bool cordon_undo_open(void) { return cordon_undo_log.end != NULL; }

/* The addresses that contain/read_buffers.c reserves. */
#define CORDON_READ_BUFFERS_BYTES ((size_t)1 << 40)

/* Around a library's call whose own state need not be undone. */
void cordon_undo_pause(void);
void cordon_undo_unpause(void);
/* Comes before any jump to this place in a stack. It ends the pause of a signal's handler, if the jump leaves that. */
void cordon_undo_leave_handler(const char *target);
/* Logs the present contents of these bytes, if the log is open. */
void cordon_undo_save(const void *address, size_t size);
/* The same for the variables that this format's `%n` will fill. */
void cordon_undo_save_counts(const char *format, va_list arguments);
/* Calls `action(argument)` if the thread is rewound to before this call. */
void cordon_undo_at_rewind(void (*action)(void *), void *argument);
/* Notes a new block, which `release` takes back at a rewind. */
void cordon_undo_allocated(void *block, size_t bytes, void (*release)(void *));
/* Calls `action(argument)` once this call can no longer be undone, and never if it is undone. `bytes` is
 * the memory that stays in use until then. If it returns false, the caller must act at once. */
bool cordon_undo_at_commit(void (*action)(void *), void *argument, size_t bytes);
/* Gives up the checkpoint, and does what was waiting for that. */
void cordon_undo_commit(void);
/* Comes before a call that may make a process, but runs no handlers of `pthread_atfork`. */
void cordon_undo_bare_fork(void);
/* Makes the system call `read` or `readv`, and records what it brings from a connection. */
long cordon_bare_read(long number, int descriptor, void *target, long c, long d, long e, long f);
/* Comes before a call that may leave the module. It commits unless the callee logs its stores. */
void cordon_undo_call(const void *callee);
/* How many zeroed bytes to add to a block from this site, because it was overrun before a rewind. Or it
 * returns CORDON_UNDO_REFUSED, which is more than any allocation can get. */
#define CORDON_UNDO_REFUSED ((size_t)1 << 48)
size_t cordon_undo_enlargement(uint64_t origin);

#endif
