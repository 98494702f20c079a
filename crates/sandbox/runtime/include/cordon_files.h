/* Declarations that the C library's file functions share. They use reserved names, because a
 * service's own definition of a name replaces the library's, and a harness may well define `read`
 * or `close`. */
#include <cordon.h>

/* The `files` of service.toml, sorted by path and ended by a null entry. `build` writes this
 * table. */
extern const struct listed { const char *path, *bytes; size_t size; } __cordon_listed[];

/* The `unlisted` of service.toml, ended by a null entry, and whether it has that key. */
extern const char *const __cordon_unlisted[];
extern const int __cordon_has_unlisted;

enum { PATH_BYTES = 4096 };

/* An open file. One with no bytes is like /dev/null, unless it `is_random` or `is_zero`. One that
 * `is_unknown` cannot be read, and one that `is_shut` cannot be written. All the descriptions of a file
 * that is being written share its size and mode, which are in `written`. */
struct description {
    const char *bytes;
    size_t size, position, inode;
    int flags, mode, is_random, is_zero, is_unknown, is_shut;
    struct description *written;
};

/* Writes the absolute form of a path, which is empty for the root, and returns 0 if it fits. */
int __cordon_resolve(const char *path, char absolute[PATH_BYTES]);
/* These return 0, or set errno and return -1. The second creates the file if its flags say so. */
int __cordon_find(const char *path, struct description *file);
int __cordon_find_to_write(const char *path, int flags, unsigned mode, struct description **file);
/* Ends the replay unless `files` has all that is in a folder, which is given in its absolute form. */
void __cordon_require_described(char folder[PATH_BYTES]);
int __cordon_open(const char *path, int flags, unsigned mode);
/* Returns a new descriptor for a copy of this description. */
int __cordon_install(struct description file, int flags);
int __cordon_close(int descriptor);
/* Returns null, and sets errno, if the descriptor is not open. */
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
