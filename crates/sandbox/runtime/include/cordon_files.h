/* Declarations that the C library's file functions share. They use reserved names, because a
 * service's own definition of a name replaces the library's, and a harness may well define `read`
 * or `close`. */
#include <cordon.h>

/* The `files` of service.toml, sorted by path and ended by a null entry. `build` writes this
 * table. */
extern const struct listed { const char *path, *bytes; size_t size; } __cordon_listed[];

enum { PATH_BYTES = 4096 };

/* An open file. One with no bytes is like /dev/null, unless it `is_random` or `is_zero`. If it is a regular file,
 * its size is that of what has been written to it. */
struct description {
    const char *bytes;
    size_t size, position, inode;
    int flags, type, is_random, is_zero;
};

/* Writes the absolute form of a path, which is empty for the root, and returns 0 if it fits. */
int __cordon_resolve(const char *path, char absolute[PATH_BYTES]);
int __cordon_open(const char *path, int flags);
int __cordon_close(int descriptor);
int __cordon_is_closed(int descriptor);
struct description *__cordon_described(int descriptor);
long __cordon_seek(struct description *file, long offset, int whence);
/* Copies as much of a range as the file has, and returns the number of bytes copied. */
size_t __cordon_copy(struct description *file, void *to, size_t size, size_t offset);
/* These return the unread part of a stream, and consume some of it. */
const char *__cordon_peek(void *stream, size_t *size);
void __cordon_take(void *stream, size_t size, int has_ended);
/* Records that so many bytes were written to a descriptor. Returns that number, or -1. */
long __cordon_count_written(int descriptor, size_t size);
/* These write a text that has already been read with checks, and a run of one byte, to a stream. */
void __cordon_put(void *stream, const char *text, size_t size);
void __cordon_pad(void *stream, int byte, size_t size);
void __cordon_entropy(void *to, size_t size);
