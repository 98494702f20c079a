/* libstdc++ formats and parses in its own code, which keeps no log. That is harmless on a string stream that is newer
 * than the checkpoint, since a rewind discards it and its memory, and on the server's own log. */
#include <stdio.h>

#include "undo.h"

/* The size of `std::ostringstream`, which is the smallest of the three. The others' extra bytes come last, where no
 * part that is passed to a function starts. */
enum { STRING_STREAM_BYTES = 376 };

struct string {
    char *bytes;
    size_t length;
    char inline_bytes[16];
};

extern char standard_output[] __asm__("_ZSt4cout") __attribute__((weak));
extern char standard_error[] __asm__("_ZSt4cerr") __attribute__((weak));
extern char standard_log[] __asm__("_ZSt4clog") __attribute__((weak));

void cordon_undo_stream_made(char *stream) {
    cordon_undo.fresh_streams[cordon_undo.fresh_stream_count++ % FRESH_STREAMS_MAX] = stream;
}

/* `part` is the stream, or one of its bases or members. */
void cordon_undo_stream(const char *part) {
    const struct undo *undo = &cordon_undo;
    for (unsigned index = 0; index < undo->fresh_stream_count && index < FRESH_STREAMS_MAX; index++)
        if ((uintptr_t)part - (uintptr_t)undo->fresh_streams[index] < STRING_STREAM_BYTES) return;
    /* The first write to standard output allocates its buffer, which a rewind must not free. */
    if (part == standard_error || part == standard_log) return cordon_undo_print(stderr);
    if (part == standard_output && stdout->_IO_buf_base) return cordon_undo_print(stdout);
    cordon_undo_commit();
}

void cordon_undo_stream_to_string(const char *stream, struct string *string) {
    cordon_undo_stream(stream);
    cordon_undo_save(string, sizeof *string);
    cordon_undo_save(string->bytes, string->length + 1);
}
