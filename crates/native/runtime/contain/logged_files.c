/* The uses of files that a rewind may cross: lines in the server's own logs, and streams that a request opens to read. */
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio_ext.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "../base/next.h"
#include "../record/descriptors.h"
#include "logged_io.h"

enum { MEMORY_DEVICES = 1 };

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
        if (made >= 0) cordon_note_file(made, path);                                   \
        return made;                                                                   \
    }                                                                                  \
    WRAPPER FILE *fopen(const char *path, const char *mode) {                          \
        FILE *stream = NEXT(fopen)(path, mode);                                        \
        if (stream && names_log(path, *mode == 'a')) note_log(stream->_fileno);        \
        if (stream) cordon_note_file(stream->_fileno, path);                           \
        return stream;                                                                 \
    }
WRAP_OPENING(open, fopen)
WRAP_OPENING(open64, fopen64)

__attribute__((constructor(101))) static void note_standard_descriptors(void) {
    int saved_errno = errno;
    for (int descriptor = 0; descriptor <= STDERR_FILENO; descriptor++)
        if (fcntl(descriptor, F_GETFD) < 0) cordon_note_standard(descriptor, false);
    errno = saved_errno;
}

bool cordon_is_own_log(int descriptor) {
    if (descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO) {
        if (!cordon_is_given_up(descriptor)) return !is_connection(cordon_descriptor_classified(descriptor));
        if (cordon_undo_open() && cordon_inode_of(descriptor, S_IFCHR)) return true;
    }
    /* A line that follows the reply is not worth a system call. */
    if (!cordon_undo_open() || (is_at_client() && !owner()->awaits_reply && !cordon_redo_is_unseen())) return false;
    const struct descriptor *entry = cordon_descriptor(descriptor);
    return entry && entry->role == ROLE_LOG && entry->inode && entry->inode == cordon_inode_of(descriptor, S_IFREG);
}

#define WRAP_LOCKING(name)                                       \
    WRAPPER int name(int descriptor, int command, off_t bytes) { \
        cordon_note_file_lock(descriptor);                       \
        return NEXT(name)(descriptor, command, bytes);           \
    }
WRAP_LOCKING(lockf)
WRAP_LOCKING(lockf64)

void cordon_note_opening(int descriptor, bool reads) {
    struct stat status = {0};
    if (!cordon_undo_open()) return;
    cordon_undo.has_looked_outside |= reads;
    fstat(descriptor, &status);
    /* Those devices include /dev/null and /dev/urandom. Any other, like a pipe, may give its bytes only once. */
    bool is_harmless = S_ISDIR(status.st_mode) || (S_ISCHR(status.st_mode) && major(status.st_rdev) == MEMORY_DEVICES) ||
                       (S_ISREG(status.st_mode) && !cordon_may_be_locked(status.st_ino));
    if (!is_harmless) cordon_undo_commit();
}

void cordon_undo_print_to(int descriptor) {
    if (cordon_is_own_log(descriptor)) return;
    cordon_undo_commit();
    cordon_note_output(descriptor);
    cordon_note_answer(descriptor);
}

void cordon_undo_print(FILE *stream) {
    if (!stream) stream = stdout;
    bool is_stray = stream->_fileno <= STDERR_FILENO && stream != stdout && stream != stderr;
    if (is_stray) cordon_undo_commit();
    cordon_undo_print_to(stream->_fileno);
}

void cordon_undo_print_error(void) { cordon_undo_print(stderr); }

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
    if (!stream) return cordon_undo.has_looked_outside = true, NULL;
    cordon_undo_at_rewind(close_stream, stream);
    cordon_note_opening(stream->_fileno, *mode == 'r');
    return stream;
}

int cordon_logged_fclose(FILE *stream) {
    struct action *opening = cordon_undo_find(close_stream, stream);
    /* An inlined `getc_unlocked` logs its stores to the stream, which is about to be freed. */
    if (!opening || cordon_undo_would_overwrite((char *)&stream->_IO_read_ptr)) return cordon_undo_commit(), fclose(stream);
    opening->run = NULL;
    return PAUSED(fclose(stream));
}

int cordon_logged_fseek(FILE *stream, long offset, int whence) {
    if (!cordon_undo_find(close_stream, stream)) return cordon_undo_commit(), fseek(stream, offset, whence);
    return PAUSED(fseek(stream, offset, whence));
}

bool cordon_stream_rewound(FILE *stream, bool received, struct frame *caller) {
    if (!cordon_input_rewound(stream->_fileno, received && is_live_client(stream->_fileno), caller)) return false;
    __fpurge(stream);
    return true;
}

#define RECEIVE_FROM_STREAM(stream, type, call, succeeded, ...)               \
    for (;;) {                                                                \
        cordon_undo_commit();                                                 \
        type result = (call);                                                 \
        if (!cordon_stream_rewound(stream, succeeded, CALLER)) return result; \
        __VA_ARGS__;                                                          \
    }

typedef __typeof__(fgets) line_reader;
typedef __typeof__(fread) item_reader;

/* Returns how many bytes `fgets` has stored. The line may have zeros of its own. */
static size_t stage_line(line_reader *reader, char *staged, int capacity, FILE *stream) {
    return reader(memset(staged, 1, capacity), capacity, stream) ? (char *)memrchr(staged, 0, capacity) + 1 - staged : 0;
}

static char *receive_line(line_reader *reader, char *line, int capacity, FILE *stream, size_t *stored) {
    char *staged = capacity > 0 && capacity <= STAGED_BYTES_MAX ? cordon_stage_input(stream->_fileno, capacity, 0) : NULL;
    if (!staged) return reader(line, capacity, stream);
    cordon_deliver_input(&(struct iovec){line, capacity}, staged, *stored = stage_line(reader, staged, capacity, stream));
    return *stored ? line : NULL;
}

static size_t receive_items(item_reader *reader, void *buffer, size_t size, size_t count, FILE *stream, size_t *stored) {
    char *staged = size ? cordon_stage_input(stream->_fileno, size * count, 0) : NULL;
    if (!staged) return reader(buffer, size, count, stream);
    cordon_deliver_input(&(struct iovec){buffer, size * count}, staged, *stored = reader(staged, 1, size * count, stream));
    return *stored / size;
}

static char *staging_for(FILE *stream, size_t capacity) {
    return cordon_undo_find(close_stream, stream) ? cordon_staging(capacity) : NULL;
}

/* These are inlined so that the checkpoint finds the program's frame. */
static inline __attribute__((always_inline)) char *get_line(line_reader *reader, char *line, int capacity, FILE *stream) {
    char *staged = capacity > 0 ? staging_for(stream, capacity) : NULL;
    size_t stored = 0;
    if (!staged)
        RECEIVE_FROM_STREAM(stream, char *, receive_line(reader, line, capacity, stream, &stored), result != NULL,
                            cordon_take_back_input(&(struct iovec){line, stored}, 0, stored))
    cordon_unstage(line, staged, (ssize_t)(stored = PAUSED(stage_line(reader, staged, capacity, stream))));
    return stored ? line : NULL;
}

static inline __attribute__((always_inline)) size_t get_items(item_reader *reader, void *buffer, size_t size, size_t count, FILE *stream) {
    char *staged = size ? staging_for(stream, size * count) : NULL;
    size_t stored = 0;
    if (!staged)
        RECEIVE_FROM_STREAM(stream, size_t, receive_items(reader, buffer, size, count, stream, &stored), result > 0,
                            cordon_take_back_input(&(struct iovec){buffer, stored}, 0, stored))
    size_t length = PAUSED(reader(staged, 1, size * count, stream));
    cordon_unstage(buffer, staged, (ssize_t)length);
    return length / size;
}

/* One checkpoint lasts for all the bytes of a request that the stream has buffered. */
static inline __attribute__((always_inline)) int get_byte(int reader(FILE *), FILE *stream) {
    if (cordon_undo_find(close_stream, stream)) return PAUSED(reader(stream));
    if (cordon_undo_open() && cordon_undo.checkpoint.kind == AT_READ && is_owner(stream->_fileno) && owner()->awaits_reply &&
        !cordon_redo.input_bytes && stream->_IO_read_ptr < stream->_IO_read_end) {
        cordon_undo.repeatable = false;
        return reader(stream);
    }
    RECEIVE_FROM_STREAM(stream, int, reader(stream), result != EOF)
}

#define STAND_IN_FOR_READS(fgets, fread, getc)                                                                             \
    char *cordon_logged_##fgets(char *line, int capacity, FILE *stream) { return get_line(fgets, line, capacity, stream); } \
    size_t cordon_logged_##fread(void *buffer, size_t size, size_t count, FILE *stream) {                                  \
        return get_items(fread, buffer, size, count, stream);                                                              \
    }                                                                                                                      \
    size_t cordon_logged___##fread##_chk(void *buffer, size_t capacity, size_t size, size_t count, FILE *stream) {         \
        if (size && count > capacity / size) __chk_fail();                                                                 \
        return get_items(fread, buffer, size, count, stream);                                                              \
    }                                                                                                                      \
    int cordon_logged_##getc(FILE *stream) { return get_byte(getc, stream); }
STAND_IN_FOR_READS(fgets, fread, getc)
STAND_IN_FOR_READS(fgets_unlocked, fread_unlocked, getc_unlocked)
