/* What the stand-ins for input and output share. */
#ifndef CORDON_LOGGED_IO_H
#define CORDON_LOGGED_IO_H

#include <sys/types.h>

#include "undo.h"

/* The frame of the compiled function that called the stand-in. */
#define CALLER (THIS_FRAME->caller)

/* These take a checkpoint after a read or a reply. After a rewind they drop the client, and return true. */
bool cordon_input_rewound(int descriptor, bool received, struct frame *caller);
bool cordon_reply_rewound(int descriptor, bool sent, struct frame *caller);
/* Returns false, with `errno` set, if the write must fail. */
bool cordon_before_write(int descriptor);
/* If this read can be undone, returns memory to read into. `cordon_unstage` then logs exactly the bytes that
 * arrived. A buffer's stated capacity is no guide to that, and may even be larger than the buffer. */
char *cordon_staging_for_read(int descriptor, size_t capacity);
char *cordon_staging(size_t capacity); /* For a read that consumes nothing. */
void cordon_unstage(void *buffer, const char *staged, ssize_t length);
bool cordon_opened_since_checkpoint(int descriptor);

#endif
