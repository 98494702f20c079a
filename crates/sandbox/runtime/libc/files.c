/* File descriptors. What is written is not kept, so reading it back ends the replay. */
#include <cordon_files.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { STANDARD_DESCRIPTORS = 3, DESCRIPTORS_MAX = 1 << 16 };

/* The standard streams are /dev/null, as for a daemon. */
static struct description nothing = {.flags = O_RDWR, .mode = S_IFCHR | 0666};
/* `watchers` has a bit for each epoll descriptor that watches this one. */
static struct entry { struct description *file; int was_closed, flags; uint64_t watchers; }
    standard[STANDARD_DESCRIPTORS] = {{&nothing}, {&nothing}, {&nothing}}, *table = standard;
static int table_size = STANDARD_DESCRIPTORS, first_free = STANDARD_DESCRIPTORS;

static int fail(int error) { return errno = error, -1; }

/* During a request, a number that was never opened may be meant for the client's socket. */
struct description *__cordon_described(int descriptor) {
    int is_in_table = descriptor >= 0 && descriptor < table_size;
    if (is_in_table && table[descriptor].file) return table[descriptor].file;
    if (descriptor >= 0 && !cordon_is_starting() && !(is_in_table && table[descriptor].was_closed))
        cordon_diverge("using a descriptor that was never opened. A harness can open /dev/null for the client's socket");
    return fail(EBADF), NULL;
}

static int install(struct description *file, int descriptor, int flags) {
    if (descriptor < 0 || descriptor >= DESCRIPTORS_MAX) cordon_diverge("a descriptor beyond the sandbox's limit");
    if (descriptor >= table_size) {
        struct entry *larger = memcpy(cordon_allocate_zeroed(2 * (descriptor + 1) * sizeof *table), table, table_size * sizeof *table);
        if (table != standard) cordon_release(table);
        table = larger, table_size = 2 * (descriptor + 1);
    }
    return table[descriptor] = (struct entry){file, 0, flags}, descriptor;
}

static int install_from(struct description *file, int least, int flags) {
    while (first_free < table_size && table[first_free].file) first_free++;
    if (least < first_free) least = first_free;
    while (least < table_size && table[least].file) least++;
    return install(file, least, flags);
}

int __cordon_install(struct description file, int flags) {
    struct description *kept = cordon_allocate(sizeof file, 0);
    file.flags = flags & ~(O_CLOEXEC | O_CREAT | O_EXCL | O_TRUNC | O_NOCTTY);
    return *kept = file, install_from(kept, 0, flags & O_CLOEXEC ? FD_CLOEXEC : 0);
}

int __cordon_open(const char *path, int flags, unsigned mode) {
    struct description file, *written;
    if (flags & (O_PATH | (O_TMPFILE & ~O_DIRECTORY))) cordon_diverge("O_PATH or O_TMPFILE");
    if ((flags & O_ACCMODE) == O_RDONLY && !(flags & O_CREAT)) {
        if (__cordon_find(path, &file)) return -1;
    } else {
        if (__cordon_find_to_write(path, flags, mode, &written)) return -1;
        if (flags & O_TRUNC) written->size = 0;
        file = *written, file.written = S_ISREG(file.mode) ? written : 0;
    }
    return flags & O_DIRECTORY && !S_ISDIR(file.mode) ? fail(ENOTDIR) : __cordon_install(file, flags);
}

/* The description is not freed, since a duplicate may share it. */
int __cordon_close(int descriptor) {
    if (!__cordon_described(descriptor)) return -1;
    table[descriptor] = (struct entry){.was_closed = 1};
    if (descriptor < first_free) first_free = descriptor;
    return 0;
}

/* Returns the description that has a file's present size and mode. */
static struct description *shared(struct description *file) { return file->written ? file->written : file; }

/* Start-up may not take a file for empty because it has just created it, if a server may have it already. */
static size_t known_size(struct description *file) {
    if (file->is_unknown && S_ISREG(file->mode) && cordon_is_starting()) cordon_diverge("asking for the size of a file that is not in `files` or `unlisted`");
    return file->size;
}

size_t __cordon_copy(struct description *file, void *to, size_t size, size_t offset) {
    if (file->is_random) return __cordon_entropy(to, size), size;
    if (file->is_zero) return cordon_fill(to, 0, size), size;
    if (file->is_unknown) cordon_diverge("reading from a socket, a pipe, or a file that is not in `files`");
    if (offset >= shared(file)->size) return 0;
    if (!file->bytes) cordon_diverge("reading back what was written to a file");
    if (size > file->size - offset) size = file->size - offset;
    return cordon_copy(to, file->bytes + offset, size, 1), size;
}

long __cordon_seek(struct description *file, long offset, int whence) {
    if (whence == SEEK_DATA || whence == SEEK_HOLE) cordon_diverge("SEEK_DATA or SEEK_HOLE");
    if (S_ISSOCK(file->mode) || S_ISFIFO(file->mode)) return fail(ESPIPE);
    if (S_ISCHR(file->mode)) return 0;
    offset += whence == SEEK_CUR ? file->position : whence == SEEK_END ? known_size(shared(file)) : 0;
    return offset < 0 || whence < SEEK_SET || whence > SEEK_END ? fail(EINVAL) : (long)(file->position = offset);
}

static long read_at(struct description *file, void *to, size_t size, size_t offset) {
    if (!file || (file->flags & O_ACCMODE) == O_WRONLY) return fail(EBADF);
    return S_ISDIR(file->mode) ? fail(EISDIR) : (long)__cordon_copy(file, to, size, offset);
}

static long read_next(int descriptor, void *to, size_t size) {
    struct description *file = __cordon_described(descriptor);
    long got = file ? read_at(file, to, size, file->position) : -1;
    if (got > 0) file->position += got;
    return got;
}

long __cordon_count_written(int descriptor, size_t size) {
    struct description *file = __cordon_described(descriptor);
    if (!file || (file->flags & O_ACCMODE) == O_RDONLY) return fail(EBADF);
    if (file->is_shut) cordon_diverge("writing to a socket that is shut down or not connected");
    if (file->written && file->flags & O_APPEND) file->position = file->written->size;
    if (file->written && size && (file->position += size) > file->written->size) file->written->size = file->position;
    return size;
}

static long discard(int descriptor, const void *from, size_t size) {
    if (__cordon_count_written(descriptor, size) == -1 && size != -1) return -1;
    return cordon_read(from, size), cordon_log_output(from, size), size;
}

#define MODE(flags) ({ va_list rest; va_start(rest, flags); flags & O_CREAT ? va_arg(rest, unsigned) : 0; })
int open(const char *path, int flags, ...) { return __cordon_open(path, flags, MODE(flags)); }
int creat(const char *path, mode_t mode) { return __cordon_open(path, O_CREAT | O_WRONLY | O_TRUNC, mode); }
int openat(int base, const char *path, int flags, ...) {
    if (base != AT_FDCWD && *path != '/') cordon_diverge("openat of a path inside an open folder");
    return __cordon_open(path, flags, MODE(flags));
}

/* Defines a call that fails unless its first argument is an open descriptor, which is that of `file`. */
#define ON_FILE(Type, name, parameters, ...) \
    Type name parameters { \
        struct description *file = __cordon_described(descriptor); \
        return file ? (__VA_ARGS__) : -1; \
    }
int close(int descriptor) { return __cordon_close(descriptor); }
ON_FILE(int, dup, (int descriptor), install_from(file, 0, 0))
ON_FILE(int, dup2, (int descriptor, int copy), copy < 0 ? fail(EBADF) : copy == descriptor ? copy : install(file, copy, 0))
ON_FILE(off_t, lseek, (int descriptor, off_t offset, int whence), __cordon_seek(file, offset, whence))
ON_FILE(ssize_t, pread, (int descriptor, void *to, size_t size, off_t offset), offset < 0 ? fail(EINVAL) : read_at(file, to, size, offset))
ssize_t read(int descriptor, void *to, size_t size) { return read_next(descriptor, to, size); }
ssize_t write(int descriptor, const void *from, size_t size) { return discard(descriptor, from, size); }
ssize_t pwrite(int descriptor, const void *from, size_t size, off_t offset) {
    struct description *file = __cordon_described(descriptor);
    if (!file) return -1;
    size_t position = file->position;
    long written = __cordon_seek(file, offset, SEEK_SET) < 0 ? -1 : discard(descriptor, from, size);
    return file->position = position, written;
}

#define EACH_PART(name, call)                                                  \
    ssize_t name(int descriptor, const struct iovec *parts, int count) {       \
        long total = 0, done = 0;                                              \
        if (!__cordon_described(descriptor)) return -1;                        \
        if ((unsigned)count > UIO_MAXIOV) return fail(EINVAL);                 \
        for (; count-- > 0 && done >= 0; parts++)                              \
            total += done = call(descriptor, parts->iov_base, parts->iov_len); \
        return done < 0 ? done : total;                                        \
    }
EACH_PART(readv, read_next)
EACH_PART(writev, discard)

static int set_flags(struct description *file, int mask, int flags) { return file->flags = (file->flags & ~mask) | (flags & mask), 0; }

/* A process's own record locks never conflict, and there is no other process. */
int fcntl(int descriptor, int command, ...) {
    va_list arguments;
    va_start(arguments, command);
    struct description *file = __cordon_described(descriptor);
    if (!file) return -1;
    switch (command) {
    case F_DUPFD: case F_DUPFD_CLOEXEC: return install_from(file, va_arg(arguments, int), command != F_DUPFD);
    case F_GETFD: return table[descriptor].flags;
    case F_SETFD: return table[descriptor].flags = va_arg(arguments, int) & FD_CLOEXEC, 0;
    case F_GETFL: return file->flags;
    case F_SETFL: return set_flags(file, O_NONBLOCK | O_APPEND, va_arg(arguments, int));
    case F_GETLK: return va_arg(arguments, struct flock *)->l_type = F_UNLCK, 0;
    case F_SETLK: case F_SETLKW: {
        int type = va_arg(arguments, struct flock *)->l_type, mode = file->flags & O_ACCMODE;
        return (type == F_RDLCK && mode == O_WRONLY) || (type == F_WRLCK && mode == O_RDONLY) ? fail(EBADF) : 0;
    }
    case F_SETOWN: return 0;
    default: cordon_unsupported();
    }
}

int ioctl(int descriptor, unsigned long request, ...) {
    va_list arguments;
    va_start(arguments, request);
    struct description *file = __cordon_described(descriptor);
    if (!file) return -1;
    switch (request) {
    case TIOCGWINSZ: case TCGETS: return fail(ENOTTY);
    case FIONBIO: return set_flags(file, O_NONBLOCK, *va_arg(arguments, int *) ? O_NONBLOCK : 0);
    case FIOASYNC: return set_flags(file, O_ASYNC, *va_arg(arguments, int *) ? O_ASYNC : 0);
    case FIOCLEX: return table[descriptor].flags = FD_CLOEXEC, 0;
    default: cordon_unsupported();
    }
}

/* Two descriptions of one file can conflict, so only one description may hold a lock at a time. */
int flock(int descriptor, int operation) {
    static int holder = -1;
    if (!__cordon_described(descriptor)) return -1;
    if (operation & LOCK_UN) return holder = holder == descriptor ? -1 : holder, 0;
    if (holder >= 0 && holder != descriptor && table[holder].file && operation & LOCK_NB) cordon_unsupported();
    return operation & (LOCK_SH | LOCK_EX) ? holder = descriptor, 0 : fail(EINVAL);
}

int epoll_ctl(int watcher, int operation, int descriptor, struct epoll_event *event) {
    struct description *file = __cordon_described(descriptor);
    if (!file || !__cordon_described(watcher)) return -1;
    if (S_ISREG(file->mode) || S_ISDIR(file->mode)) return fail(EPERM);
    if (watcher >= 64 || watcher == descriptor || operation < EPOLL_CTL_ADD || operation > EPOLL_CTL_MOD) cordon_unsupported();
    int is_watched = table[descriptor].watchers >> watcher & 1;
    if (is_watched == (operation == EPOLL_CTL_ADD)) return fail(is_watched ? EEXIST : ENOENT);
    return table[descriptor].watchers ^= (uint64_t)(operation != EPOLL_CTL_MOD) << watcher, 0;
}

static int describe(struct description *file, struct stat *to) {
    file = shared(file);
    size_t size = S_ISDIR(file->mode) ? 4096 : known_size(file);
    *to = (struct stat){.st_mode = file->mode, .st_ino = file->inode, .st_nlink = 1, .st_uid = OWN_ID, .st_gid = OWN_ID,
                        .st_size = size, .st_blksize = 4096, .st_blocks = (size + 511) / 512};
    return 0;
}

static int describe_path(const char *path, struct stat *to) {
    struct description file;
    return __cordon_find(path, &file) ? -1 : describe(&file, to);
}

int stat(const char *path, struct stat *to) { return describe_path(path, to); }
int lstat(const char *path, struct stat *to) { return describe_path(path, to); }
ON_FILE(int, fstat, (int descriptor, struct stat *to), describe(file, to))

static int synchronize(struct description *file) { return S_ISREG(file->mode) || S_ISDIR(file->mode) ? 0 : fail(EINVAL); }
ON_FILE(int, fsync, (int descriptor), synchronize(file))
ON_FILE(int, fdatasync, (int descriptor), synchronize(file))
ON_FILE(int, ftruncate, (int descriptor, off_t size), !file->written || size < 0 ? fail(EINVAL) : (file->written->size = size, 0))
ON_FILE(int, fchmod, (int descriptor, mode_t mode), file->written ? file->written->mode = S_IFREG | (mode & 07777), 0 : (cordon_unsupported(), 0))
ON_FILE(int, fchown, (int descriptor, uid_t user, gid_t group), file->written ? __cordon_require_own(user, group) : (cordon_unsupported(), 0))

int posix_fadvise(int descriptor, off_t offset, off_t size, int advice) {
    struct description *file = __cordon_described(descriptor);
    return !file ? EBADF : S_ISFIFO(file->mode) ? ESPIPE : size < 0 || (unsigned)advice > POSIX_FADV_NOREUSE ? EINVAL : 0;
}
