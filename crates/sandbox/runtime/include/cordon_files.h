/* What the C library's files share. The names are reserved ones, since a service's own definition of
 * any name replaces the library's. A harness may well define `read` or `close` for its sockets. */
#include <cordon.h>

/* `files` in service.toml, sorted by path and ended by a null one. `build` writes this table. */
extern const struct listed { const char *path, *bytes; size_t size; } __cordon_listed[];

enum { PATH_BYTES = 4096 };

/* An open file. One with no bytes is like /dev/null. */
struct description {
    const char *bytes;
    size_t size, position, inode;
    int flags, type;
};

/* Writes the absolute form of a path, which is empty for the root, and returns 0 if it fits. */
int __cordon_resolve(const char *path, char absolute[PATH_BYTES]);
int __cordon_open(const char *path, int flags);
int __cordon_close(int descriptor);
struct description *__cordon_described(int descriptor);
long __cordon_seek(struct description *file, long offset, int whence);
/* Copies what there is of a range of the file, and returns its size. */
size_t __cordon_copy(struct description *file, void *to, size_t size, size_t offset);
/* What is left to read in a stream, and a way to take some of it. */
const char *__cordon_peek(void *stream, size_t *size);
void __cordon_take(void *stream, size_t size);
