/* What the stand-ins for input and output share. */
#ifndef CORDON_LOGGED_IO_H
#define CORDON_LOGGED_IO_H

#include <fcntl.h>
#include <sys/types.h>
#include <sys/uio.h>

#include "undo.h"

/* A read that may block commits first, if more freed memory than this is waiting for that. */
enum { PINNED_BYTES_MAX = 256 << 10 };

/* The frame of the compiled function that called the stand-in. */
#define CALLER (THIS_FRAME->caller)

_Noreturn void __chk_fail(void);

/* These take a checkpoint after a read or a reply. After a rewind they drop the client, and return true. */
bool cordon_input_rewound(int descriptor, bool received, struct frame *caller);
bool cordon_reply_rewound(int descriptor, bool sent, struct frame *caller);
/* After a rewind, a client's stream also loses what it had buffered, so that its next read fails like any other. */
bool cordon_stream_rewound(FILE *stream, bool received, struct frame *caller);
/* A line in the server's own log acknowledges nothing to a client. */
bool cordon_is_own_log(int descriptor);
/* Follows the opening of a file. It commits unless a rewind may close the file, and a repeated run read it again. */
void cordon_note_opening(int descriptor, bool reads);
/* Returns false, with `errno` set, if the write must fail. */
bool cordon_before_write(int descriptor);
/* The program or a library has its own `recv` or the like. That may run other coroutines while it has the buffer, so it is
 * never given the log's memory. */
extern bool cordon_has_foreign_reads;
/* If this read can be undone, returns memory to read into. `cordon_unstage` then logs exactly the bytes that arrived. */
char *cordon_staging_for_read(int descriptor, size_t capacity, int flags);
char *cordon_staging(size_t capacity); /* For a read that consumes nothing. */
void cordon_unstage(void *buffer, const char *staged, ssize_t length);
/* The same for a read that follows a commit, and may take a checkpoint. The second call must follow if the first has
 * given memory. The last leaves only `kept` of the bytes. */
char *cordon_stage_input(int descriptor, size_t capacity, int flags);
void cordon_deliver_input(const struct iovec *parts, const char *staged, size_t length);
void cordon_take_back_input(const struct iovec *parts, size_t kept, size_t length);
/* Whether input from this descriptor needs a checkpoint of its own, because it follows a reply or a signal. */
static inline bool starts_request(int descriptor) { return is_owner(descriptor) && !(owner()->awaits_reply && cordon_log.valid); }
bool cordon_opened_since_checkpoint(int descriptor);
static inline bool takes_mode(int flags) { return flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE; }

/* ---- read_buffers.c */

enum { READ_BUFFER_BYTES = 16 << 20 };
/* Null if none is left. */
char *cordon_take_read_buffer(void);
bool cordon_is_read_buffer(const char *address);
void cordon_return_read_buffer(const char *buffer, size_t used_bytes);

/* ---- batch.c */

/* Reads with no commit, and returns true, if the read can join the checkpoint's batch. */
bool cordon_batch_read(int descriptor, void *buffer, size_t capacity, int flags, ssize_t *length);
/* Whether the thread has done too little since its last read to have run a request. */
bool cordon_has_only_read(void);
/* The second drops the client of an input, in the batch as it was at the first. */
void cordon_batch_remember(void);
void cordon_batch_drop(size_t index);

/* ---- sequel.c */

void cordon_sequel_keep(const char *staged, ssize_t result, int flags);
/* Makes the next kept read again, and returns true, if one is due. */
bool cordon_sequel_read(int descriptor, void *buffer, size_t capacity, int flags, ssize_t *result);
/* Drops the client if any is still due. */
void cordon_sequel_end(void);

/* ---- redo.c */

/* Follows a read's checkpoint, and returns how many of its bytes the program is to get. */
ssize_t cordon_redo_input(const struct iovec *parts, ssize_t length);
/* How many of an input's bytes a repeated run gets. The checkpoint's input has index 0. */
size_t cordon_redo_allowance(size_t index, size_t bytes);
/* Ends the search, if there is one. */
void cordon_redo_finish(void);
/* Lets signals and disarming go ahead, which have waited for the search and its sequel. */
void cordon_redo_leave(void);
/* If the reply is the next of those that were sent before a rewind, returns its length. Otherwise returns -1. */
ssize_t cordon_redo_swallow(int descriptor, const struct iovec *parts, size_t count);
/* Whether the last run, on the whole input, has just given its last reply. */
bool cordon_redo_is_over(void);
/* Whether the log may stay open across this reply. If so, `cordon_redo_keep` follows it, and has the last word. */
bool cordon_redo_can_keep(int descriptor, const struct iovec *parts, size_t count);
bool cordon_redo_keep(const struct iovec *parts, size_t count, ssize_t sent);

#endif
