/* stdio. A stream has no buffer, and only open_memstream keeps what is written. The
 * functions are declared here without the system's headers, because only the sizes of their arguments matter. */
#include <cordon_files.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

enum { EOF = -1 };

/* A standard stream has no `file`. Some programs read the fields of glibc's FILE, so space is left
 * for them. A stream from open_memstream has a `text`, which it keeps up to date for its owner. */
typedef struct {
    char glibc[216];
    struct description *file;
    int descriptor, ended, failed, has_pushed, pushed;
    char *text, **owners_text;
    size_t size, room, *owners_size;
} FILE;

static FILE standard[3] = {{.descriptor = 0}, {.descriptor = 1}, {.descriptor = 2}};
FILE *stdin = standard, *stdout = standard + 1, *stderr = standard + 2;

static FILE *attach(FILE *stream, struct description *file, int descriptor) {
    if (!stream) stream = cordon_allocate(sizeof *stream, 0);
    return *stream = (FILE){.file = file, .descriptor = descriptor}, stream;
}

static FILE *open_as(FILE *stream, const char *path, const char *mode) {
    if (!*mode || !strchr("rwa", *mode)) return errno = EINVAL, NULL;
    int access = strchr(mode, '+') ? O_RDWR : *mode == 'r' ? O_RDONLY : O_WRONLY;
    if (*mode == 'w' && strchr(mode, 'x')) access |= O_EXCL;
    if (strchr(mode, 'e')) access |= O_CLOEXEC;
    int descriptor = __cordon_open(path, access | (*mode == 'r' ? 0 : *mode == 'a' ? O_CREAT | O_APPEND : O_CREAT | O_TRUNC), 0666);
    if (descriptor < 0) return 0;
    struct description *file = __cordon_described(descriptor);
    if (*mode == 'a' && !strchr(mode, '+')) file->position = (file->written ? file->written : file)->size;
    return attach(stream, __cordon_described(descriptor), descriptor);
}

FILE *fopen(const char *path, const char *mode) { return open_as(0, path, mode); }
FILE *freopen(const char *path, const char *mode, FILE *stream) {
    if (!path || stream->descriptor < 0) cordon_unsupported();
    return __cordon_close(stream->descriptor), open_as(stream, path, mode);
}
FILE *fdopen(int descriptor, const char *mode) {
    struct description *file = __cordon_described(descriptor);
    int access = strchr(mode, '+') ? O_RDWR : *mode == 'r' ? O_RDONLY : O_WRONLY;
    if (file && (file->flags & O_ACCMODE) != O_RDWR && (file->flags & O_ACCMODE) != access) return errno = EINVAL, NULL;
    return file ? attach(0, file, descriptor) : 0;
}

FILE *fmemopen(void *bytes, size_t size, const char *mode) {
    if (*mode != 'r' || strchr(mode, '+')) cordon_diverge("fmemopen for writing");
    struct description *file = cordon_allocate(sizeof *file, 0);
    return *file = (struct description){bytes, size}, attach(0, file, -1);
}

/* Makes space for more text in a stream from open_memstream, and returns where it goes. */
static char *extend(FILE *stream, size_t size) {
    if (stream->size + size >= stream->room) stream->text = cordon_resize(stream->text, stream->room = 2 * (stream->size + size));
    stream->text[stream->size += size] = 0;
    return stream->text + stream->size - size;
}

FILE *open_memstream(char **text, size_t *size) {
    FILE *stream = attach(0, 0, -1);
    stream->text = cordon_allocate_zeroed(stream->room = 8192), stream->owners_text = text, stream->owners_size = size;
    return stream;
}

static int flush(FILE *stream) {
    if (stream && stream->text) *stream->owners_text = stream->text, *stream->owners_size = stream->size;
    return 0;
}

/* Records the size of a write whose bytes are not kept. */
static void count_written(FILE *stream, size_t size) {
    if (stream->file && __cordon_count_written(stream->descriptor, size) == -1) cordon_diverge("writing to a stream that is only for reading");
}

void __cordon_put(void *opaque, const char *text, size_t size) {
    FILE *stream = opaque;
    if (stream->text) memmove(extend(stream, size), text, size);
    else count_written(stream, size), cordon_log_output(text, size);
}

void __cordon_pad(void *opaque, int byte, size_t size) {
    FILE *stream = opaque;
    if (stream->text) memset(extend(stream, size), byte, size);
    else count_written(stream, size);
}

int fclose(FILE *stream) {
    if (stream->text) stream->text = cordon_resize(stream->text, stream->size + 1);
    flush(stream);
    int result = stream->descriptor < 0 ? 0 : __cordon_close(stream->descriptor);
    if (stream != standard && stream != standard + 1 && stream != standard + 2) cordon_release(stream);
    return result;
}

const char *__cordon_peek(void *stream, size_t *size) {
    struct description *file = ((FILE *)stream)->file;
    if (((FILE *)stream)->has_pushed || (file && !file->bytes && (file->written || file->is_unknown || file->is_random || file->is_zero))) cordon_diverge("scanf of that stream");
    *size = file && file->position < file->size ? file->size - file->position : 0;
    return *size ? file->bytes + file->position : "";
}

void __cordon_take(void *opaque, size_t size, int has_ended) {
    FILE *stream = opaque;
    if (size) stream->file->position += size;
    stream->ended |= has_ended;
}

/* Reading fails on a folder, and on a stream that is only for writing. */
static int cannot_read(FILE *stream) {
    struct description *file = stream->file;
    if (!file || (!S_ISDIR(file->mode) && (file->flags & O_ACCMODE) != O_WRONLY)) return 0;
    return errno = S_ISDIR(file->mode) ? EISDIR : EBADF, stream->failed = 1;
}

static int next(FILE *stream) {
    struct description *file = stream->file;
    if (stream->has_pushed) return stream->has_pushed = 0, stream->pushed;
    if (file && file->bytes && file->position < file->size) return (unsigned char)file->bytes[file->position++];
    if (cannot_read(stream)) return EOF;
    unsigned char byte;
    return file && __cordon_copy(file, &byte, 1, file->position) ? byte : (stream->ended = 1, EOF);
}

int ungetc(int c, FILE *stream) {
    struct description *file = stream->file;
    if (c == EOF) return EOF;
    if (stream->has_pushed) cordon_diverge("ungetc of two bytes that were not read");
    if (file && file->bytes && file->position - 1 < file->size && file->bytes[file->position - 1] == (char)c) file->position--;
    else stream->has_pushed = 1, stream->pushed = (unsigned char)c;
    return stream->ended = 0, (unsigned char)c;
}

static size_t read_items(char *to, size_t size, size_t count, FILE *stream) {
    size_t wanted = size * count, got = 0;
    if (!wanted || cannot_read(stream)) return 0;
    if (stream->has_pushed) to[got++] = next(stream);
    size_t copied = stream->file ? __cordon_copy(stream->file, to + got, wanted - got, stream->file->position) : 0;
    if (copied) stream->file->position += copied;
    stream->ended |= got + copied < wanted;
    return (got + copied) / size;
}

static char *read_line(char *to, int room, FILE *stream) {
    int size = 0, c = 0;
    while (size < room - 1 && c != '\n' && (c = next(stream)) != EOF) to[size++] = c;
    return room < 1 || (!size && c == EOF) ? 0 : (to[size] = 0, to);
}

static long read_until(char **line, size_t *room, int end, FILE *stream) {
    size_t size = 0;
    if (!*line) *line = malloc(*room = 120);
    for (int c = EOF; c != (unsigned char)end && (c = next(stream)) != EOF; (*line)[size++] = c)
        if (size + 2 > *room) *line = realloc(*line, *room = 2 * size + 2);
    return size ? (*line)[size] = 0, (long)size : EOF;
}

static int seek(FILE *stream, long offset, int whence) {
    if (stream->text) cordon_diverge("fseek in a stream from open_memstream");
    if (!stream->file) return errno = ESPIPE, -1;
    if (__cordon_seek(stream->file, offset - (whence == SEEK_CUR && stream->has_pushed), whence) < 0) return -1;
    /* A stream from fmemopen cannot pass its end. */
    if (stream->descriptor < 0 && stream->file->position > stream->file->size)
        return stream->file->position = stream->file->size, errno = EINVAL, -1;
    return stream->ended = stream->has_pushed = 0;
}

static long tell(FILE *stream) {
    return stream->text ? stream->size : stream->file ? stream->file->position - stream->has_pushed : (errno = ESPIPE, -1);
}
static int put_byte(char c, FILE *stream) { return __cordon_put(stream, &c, 1), (unsigned char)c; }
static size_t put_items(const void *from, size_t size, size_t count, FILE *stream) {
    return cordon_read(from, size * count), __cordon_put(stream, from, size * count), size ? count : 0;
}

/* With one thread, a call and its unlocked form are the same. */
#define CALL(Type, value, name, ...) \
    Type name(__VA_ARGS__) { return value; } \
    Type name##_unlocked(__VA_ARGS__) { return value; }

CALL(int, next(stream), fgetc, FILE *stream)
CALL(int, next(stream), getc, FILE *stream)
CALL(int, next(stdin), getchar, void)
CALL(size_t, read_items(to, size, count, stream), fread, void *to, size_t size, size_t count, FILE *stream)
CALL(char *, read_line(to, room, stream), fgets, char *to, int room, FILE *stream)
CALL(int, stream->ended, feof, FILE *stream)
CALL(int, stream->failed, ferror, FILE *stream)
CALL(int, stream->descriptor, fileno, FILE *stream)
CALL(void, (void)(stream->ended = stream->failed = 0), clearerr, FILE *stream)
CALL(int, put_byte(c, stream), fputc, int c, FILE *stream)
CALL(int, put_byte(c, stream), putc, int c, FILE *stream)
CALL(int, put_byte(c, stdout), putchar, int c)
CALL(int, (__cordon_put(stream, text, strlen(text)), 1), fputs, const char *text, FILE *stream)
CALL(size_t, put_items(from, size, count, stream), fwrite, void *from, size_t size, size_t count, FILE *stream)
CALL(int, flush(stream), fflush, FILE *stream)

int puts(const char *text) {
    size_t size = strlen(text);
    return __cordon_put(stdout, text, size), put_byte('\n', stdout), size + 1;
}

long getdelim(char **line, size_t *room, int end, FILE *stream) { return read_until(line, room, end, stream); }
long getline(char **line, size_t *room, FILE *stream) { return read_until(line, room, '\n', stream); }
int fseek(FILE *stream, long offset, int whence) { return seek(stream, offset, whence); }
int fseeko(FILE *stream, long offset, int whence) { return seek(stream, offset, whence); }
int fsetpos(FILE *stream, const long *position) { return seek(stream, *position, SEEK_SET); }
void rewind(FILE *stream) { seek(stream, 0, SEEK_SET), stream->failed = 0; }
long ftell(FILE *stream) { return tell(stream); }
long ftello(FILE *stream) { return tell(stream); }
int fgetpos(FILE *stream, long *position) { return (*position = tell(stream)) < 0 ? -1 : 0; }
