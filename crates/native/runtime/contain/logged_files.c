/* The uses of files that a rewind may cross: lines in the server's own logs, and streams that a request opens to read. */
#include <fcntl.h>
#include <stdarg.h>
#include <stdio_ext.h>
#include <string.h>
#include <unistd.h>

#include "descriptors.h"
#include "logged_io.h"
#include "next.h"

/* A name such as `data.log` says nothing, since a database's journal may have it. */
static bool names_log(const char *path, bool appends) { return appends && strstr(path, "/var/log/"); }

static void note_log(int descriptor) {
    struct descriptor *entry = cordon_descriptor_reset(descriptor, ROLE_LOG);
    if (entry) entry->inode = cordon_inode_of(descriptor, S_IFREG);
}

#define WRAP_OPENING(open, fopen)                                                      \
    WRAPPER int open(const char *path, int flags, ...) {                               \
        va_list rest;                                                                  \
        va_start(rest, flags);                                                         \
        int made = NEXT(open)(path, flags, takes_mode(flags) ? va_arg(rest, mode_t) : 0); \
        va_end(rest);                                                                  \
        if (made >= 0 && names_log(path, flags & O_APPEND)) note_log(made);            \
        return made;                                                                   \
    }                                                                                  \
    WRAPPER FILE *fopen(const char *path, const char *mode) {                          \
        FILE *stream = NEXT(fopen)(path, mode);                                        \
        if (stream && names_log(path, *mode == 'a')) note_log(stream->_fileno);        \
        return stream;                                                                 \
    }
WRAP_OPENING(open, fopen)
WRAP_OPENING(open64, fopen64)

bool cordon_is_own_log(int descriptor) {
    if (descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO) return !is_connection(cordon_descriptor_classified(descriptor));
    /* A line that follows the reply is not worth a system call. */
    if (!cordon_undo_open() || (cordon_undo.kind == AT_CLIENT && !cordon_undo.owner_awaits_reply)) return false;
    const struct descriptor *entry = cordon_descriptor(descriptor);
    return entry && entry->role == ROLE_LOG && entry->inode && entry->inode == cordon_inode_of(descriptor, S_IFREG);
}

void cordon_note_reading(const char *path) {
    if (!cordon_undo_open()) return;
    bool is_from_kernel = !strncmp(path, "/proc/", 6) || !strncmp(path, "/sys/", 5) || !strncmp(path, "/dev/", 5);
    cordon_undo.replies_vary |= is_from_kernel || names_log(path, true);
}

void cordon_undo_print(FILE *stream) {
    if (!stream) stream = stdout;
    bool is_stray = stream->_fileno <= STDERR_FILENO && stream != stdout && stream != stderr;
    if (is_stray || !cordon_is_own_log(stream->_fileno)) cordon_undo_commit();
}

void cordon_undo_print_to(int descriptor) {
    if (!cordon_is_own_log(descriptor)) cordon_undo_commit();
}

/* A stream's own memory is never logged, because a rewind closes the stream. */
#define PAUSED(call)                \
    ({                              \
        cordon_undo_pause();        \
        __auto_type result = (call); \
        cordon_undo_unpause();      \
        result;                     \
    })

static void close_stream(void *stream) { (void)fclose(stream); }

FILE *cordon_logged_fopen(const char *path, const char *mode) {
    if (strchr(mode, '+') || (*mode != 'r' && !(path && names_log(path, *mode == 'a')))) cordon_undo_commit();
    FILE *stream = PAUSED(fopen(path, mode));
    if (stream && cordon_undo_open() && !cordon_inode_of(stream->_fileno, S_IFREG)) cordon_undo_abandon();
    if (stream && *mode == 'r') cordon_note_reading(path);
    if (stream) cordon_undo_at_rewind(close_stream, stream);
    return stream;
}

int cordon_logged_fclose(FILE *stream) {
    struct action *opening = cordon_undo_find(close_stream, stream);
    if (!opening) return cordon_undo_commit(), fclose(stream);
    opening->run = NULL;
    return PAUSED(fclose(stream));
}

int cordon_logged_fseek(FILE *stream, long offset, int whence) {
    if (!cordon_undo_find(close_stream, stream)) return cordon_undo_commit(), fseek(stream, offset, whence);
    return PAUSED(fseek(stream, offset, whence));
}

/* After a rewind, a client's stream loses what it had buffered, and its read fails like any other. */
#define RECEIVE_FROM_STREAM(stream, type, call, succeeded)                                                      \
    for (;; __fpurge(stream)) {                                                                                 \
        cordon_undo_commit();                                                                                   \
        type result = (call);                                                                                   \
        int descriptor = (stream)->_fileno;                                                                     \
        if (!cordon_input_rewound(descriptor, (succeeded) && is_live_client(descriptor), CALLER)) return result; \
    }

static char *staging_for(FILE *stream, size_t capacity) {
    return cordon_undo_find(close_stream, stream) ? cordon_staging(capacity) : NULL;
}

char *cordon_logged_fgets(char *line, int capacity, FILE *stream) {
    char *staged = capacity > 0 ? staging_for(stream, capacity) : NULL;
    if (!staged) RECEIVE_FROM_STREAM(stream, char *, fgets(line, capacity, stream), result != NULL)
    /* The line may have zeros of its own. */
    if (!PAUSED(fgets(memset(staged, 1, capacity), capacity, stream))) return NULL;
    cordon_unstage(line, staged, (char *)memrchr(staged, 0, capacity) + 1 - staged);
    return line;
}

size_t cordon_logged_fread(void *buffer, size_t size, size_t count, FILE *stream) {
    char *staged = size ? staging_for(stream, size * count) : NULL;
    if (!staged) RECEIVE_FROM_STREAM(stream, size_t, fread(buffer, size, count, stream), result > 0)
    size_t length = PAUSED(fread(staged, 1, size * count, stream));
    cordon_unstage(buffer, staged, (ssize_t)length);
    return length / size;
}

ssize_t cordon_logged_getdelim(char **line, size_t *capacity, int delimiter, FILE *stream) {
    RECEIVE_FROM_STREAM(stream, ssize_t, getdelim(line, capacity, delimiter, stream), result > 0)
}

ssize_t cordon_logged_getline(char **line, size_t *capacity, FILE *stream) {
    RECEIVE_FROM_STREAM(stream, ssize_t, getline(line, capacity, stream), result > 0)
}
