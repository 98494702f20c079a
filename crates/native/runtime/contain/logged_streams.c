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

/* A `std::locale` is one pointer. */
void *const *classic_locale(void) __asm__("_ZNSt6locale7classicEv") __attribute__((weak));
void copy_global_locale(void **locale) __asm__("_ZNSt6localeC1Ev") __attribute__((weak));
void destroy_locale(void **locale) __asm__("_ZNSt6localeD1Ev") __attribute__((weak));

/* Any other locale allocates its tables at their first use, and keeps them. */
static bool is_classic(const void *locale) { return classic_locale && locale == *classic_locale(); }

void cordon_undo_stream_made(char *stream) {
    void *locale = NULL;
    if (!cordon_undo_open()) return;
    if (copy_global_locale) copy_global_locale(&locale);
    bool keeps_memory = !is_classic(locale);
    if (locale) destroy_locale(&locale);
    if (keeps_memory) return cordon_undo_commit();
    unsigned index = cordon_undo.fresh_stream_count++ % FRESH_STREAMS_MAX;
    cordon_undo.fresh_streams[index].start = stream;
    cordon_undo.fresh_streams[index].cursor = cordon_undo_log.cursor;
}

/* Whether a standard stream only passes its text to `file`, and neither will allocate anything for good. */
static bool only_prints(const char *stream, FILE *file) {
    /* These are words of `std::ostream` and of `stdio_sync_filebuf`, and glibc's flag. */
    enum { LOCALE = 27, BUFFER = 30, BUFFERS_FILE = 8, UNBUFFERED = 2 };
    void *const *words = (void *const *)stream, *const *buffer = words[BUFFER];
    return is_classic(words[LOCALE]) && buffer && buffer[BUFFERS_FILE] == file && (file->_IO_buf_base || file->_flags & UNBUFFERED);
}

/* `part` is the stream, or one of its bases or members. */
void cordon_undo_stream(const char *part) {
    struct undo *undo = &cordon_undo;
    for (unsigned back = 1; back <= undo->fresh_stream_count && back <= FRESH_STREAMS_MAX; back++) {
        unsigned index = (undo->fresh_stream_count - back) % FRESH_STREAMS_MAX;
        if ((uintptr_t)part - (uintptr_t)undo->fresh_streams[index].start >= STRING_STREAM_BYTES) continue;
        undo->checkpoint.is_spoiled |= undo->fresh_streams[index].cursor < undo->checkpoint.cursor;
        return;
    }
    FILE *file = part == standard_output ? stdout : part == standard_error || part == standard_log ? stderr : NULL;
    if (file && only_prints(part, file)) return cordon_undo_print(file);
    cordon_undo_commit();
}

void cordon_undo_stream_to_string(const char *stream, struct string *string) {
    cordon_undo_stream(stream);
    if (string->bytes != string->inline_bytes && !cordon_is_on_heap(string->bytes)) cordon_undo_commit();
    cordon_undo_save(string, sizeof *string);
    cordon_undo_save(string->bytes, string->length + 1);
}
