/* File descriptors for the files that a service lists, and for their folders. Any other file can be
 * opened only for writing. What is written is not kept, so a request that looks for it again ends
 * the replay. A descriptor that was never opened, which a harness may use as a socket, behaves like
 * /dev/null. */
#include <cordon_files.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { FIRST_DESCRIPTOR = 3, DESCRIPTORS_MAX = 1 << 16 };

static struct entry { struct description *file; int was_closed, flags; } *table;
static struct description nothing = {.flags = O_RDWR, .type = S_IFCHR};
static int table_size, first_free = FIRST_DESCRIPTOR;
static const char *folder = "";

static int fail(int error) { return errno = error, -1; }

int __cordon_resolve(const char *path, char absolute[PATH_BYTES]) {
    if (!*path) return fail(ENOENT);
    size_t size = stpcpy(absolute, *path == '/' ? "" : folder) - absolute;
    for (size_t n; *path; path += n + (path[n] == '/')) {
        n = strchrnul(path, '/') - path;
        if (n == 2 && !memcmp(path, "..", 2)) {
            while (size && absolute[--size] != '/');
        } else if (n > 1 || (n && *path != '.')) {
            if (size + n + 2 > PATH_BYTES) return fail(ENAMETOOLONG);
            absolute[size++] = '/', memcpy(absolute + size, path, n), size += n;
        }
    }
    return absolute[size] = 0;
}

static const struct listed *first_from(const char *path) {
    const struct listed *low = __cordon_listed;
    for (size_t count = cordon_room(low) / sizeof *low - 1, half; count;)
        if (strcmp(low[half = count / 2].path, path) < 0) low += half + 1, count -= half + 1;
        else count = half;
    return low;
}

/* The paths of the files and folders that this request has made. */
static struct made { struct made *next; char path[]; } *made;

static struct made **find_made(const char *path) {
    char name[PATH_BYTES];
    struct made **link = &made;
    if (!made || __cordon_resolve(path, name)) return 0;
    while (*link && strcmp((*link)->path, name)) link = &(*link)->next;
    return *link ? link : 0;
}

static void note_made(const char *path) {
    char name[PATH_BYTES];
    if (cordon_is_starting() || __cordon_resolve(path, name)) return;
    struct made *new = cordon_allocate(sizeof *new + strlen(name) + 1, 0);
    new->next = made, made = new, strcpy(new->path, name);
}

/* Returns the first listed file that is in a folder or below it, or null if there is none. The
 * folder's path ends in a slash. */
static const struct listed *first_inside(const char *folder) {
    const struct listed *listed = first_from(folder);
    return listed->path && !strncmp(listed->path, folder, strlen(folder)) ? listed : 0;
}

/* Returns whether a folder is one that every server has, and that all its programs share. */
static int is_shared(const char *folder) {
    static const char shared[] = " / /dev/ /etc/ /etc/ssl/ /home/ /lib/ /opt/ /run/ /tmp/ /usr/ /usr/bin/ /usr/lib/ "
        "/usr/local/ /usr/share/ /var/ /var/cache/ /var/lib/ /var/log/ /var/run/ /var/tmp/ ";
    char word[PATH_BYTES + 3];
    return strcpy(stpcpy(stpcpy(word, " "), folder), "/ "), !strchr(folder, ' ') && strstr(shared, word);
}

/* Returns whether a path is in one of the service's own folders, all of which `files` describes.
 * Nothing says what else a server has in a shared one. */
static int is_in_own_folder(const char *path) {
    char name[PATH_BYTES];
    if (__cordon_resolve(path, name) || !strncmp(name, "/proc/", 6) || !strncmp(name, "/sys/", 5)) return 0;
    for (char *slash; (slash = strrchr(name, '/')); *slash = 0) {
        slash[1] = 0;
        if (first_inside(name)) return *slash = 0, !is_shared(name);
    }
    return 0;
}

static int find_listed(const char *path, struct description *file) {
    if (find_made(path)) cordon_diverge("looking for a file that the request has made");
    char name[PATH_BYTES + 1];
    if (__cordon_resolve(path, name)) return -1;
    const struct listed *listed = first_from(name);
    if (listed->path && !strcmp(listed->path, name))
        return *file = (struct description){listed->bytes, listed->size, 0, listed - __cordon_listed + 1, 0, S_IFREG}, 0;
    if (!strcmp(name, "/dev/null")) return *file = nothing, 0;
    if (!strcmp(name, "/dev/urandom") || !strcmp(name, "/dev/random")) return *file = nothing, file->is_random = 1, 0;
    if (!strcmp(name, "/dev/zero")) return *file = nothing, file->is_zero = 1, 0;
    size_t size = stpcpy(name + strlen(name), "/") - name;
    listed = first_from(name);
    if (size > 1 && !first_inside(name)) return fail(ENOENT);
    return *file = (struct description){.inode = size << 32 | (listed - __cordon_listed), .type = S_IFDIR}, 0;
}

/* Ends a request that has not found a file which a server may well have. */
static int missing(const char *path) {
    cordon_log_call("not in `files`: ", path);
    if (errno == ENOENT && *path && !cordon_is_starting() && !is_in_own_folder(path))
        cordon_diverge("looking for a file outside the folders that `files` describes");
    return -1;
}

static int find(const char *path, struct description *file) { return find_listed(path, file) ? missing(path) : 0; }

static struct entry *entry_of(int descriptor) { return descriptor >= 0 && descriptor < table_size ? &table[descriptor] : 0; }
int __cordon_is_closed(int descriptor) { return descriptor < 0 || (entry_of(descriptor) && table[descriptor].was_closed); }

struct description *__cordon_described(int descriptor) {
    return entry_of(descriptor) && table[descriptor].file ? table[descriptor].file : &nothing;
}

static int install(struct description *file, int descriptor, int flags) {
    if (descriptor < 0 || descriptor >= DESCRIPTORS_MAX) return fail(EMFILE);
    if (descriptor >= table_size) {
        struct entry *larger = cordon_allocate_zeroed(2 * (descriptor + 1) * sizeof *table);
        if (table) memcpy(larger, table, table_size * sizeof *table), cordon_release(table);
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

/* A listed file is read-only, but it may be a log, so appending to it is allowed and has no effect. */
int __cordon_open(const char *path, int flags) {
    struct description file, *kept;
    int earlier = errno, writes = (flags & O_ACCMODE) != O_RDONLY;
    /* A program may open its log again for each line. */
    if ((flags & (O_ACCMODE | O_EXCL)) == O_WRONLY && find_made(path)) {
        file = (struct description){.type = S_IFREG};
    } else if (find_listed(path, &file)) {
        if (!writes || !*path || !(flags & O_CREAT || (flags & O_ACCMODE) == O_WRONLY)) return missing(path);
        note_made(path), errno = earlier, file = (struct description){.type = S_IFREG};
    } else if (flags & O_CREAT && flags & O_EXCL) {
        return fail(EEXIST);
    } else if (writes && file.type == S_IFDIR) {
        return fail(EISDIR);
    } else if (writes && file.bytes && !(flags & O_APPEND)) {
        return cordon_log_call("read-only: ", path), fail(EACCES);
    } else if (flags & O_DIRECTORY && file.type != S_IFDIR) {
        return fail(ENOTDIR);
    }
    *(kept = cordon_allocate(sizeof file, 0)) = file;
    return kept->flags = flags & ~O_CLOEXEC, install_from(kept, 0, flags & O_CLOEXEC ? FD_CLOEXEC : 0);
}

/* The description is not freed, since a duplicate may share it. */
int __cordon_close(int descriptor) {
    if (__cordon_is_closed(descriptor)) return fail(EBADF);
    if (entry_of(descriptor) && table[descriptor].file) table[descriptor] = (struct entry){.was_closed = 1};
    if (descriptor >= FIRST_DESCRIPTOR && descriptor < first_free) first_free = descriptor;
    return 0;
}

size_t __cordon_copy(struct description *file, void *to, size_t size, size_t offset) {
    if (file->is_random) return __cordon_entropy(to, size), size;
    if (file->is_zero) return cordon_fill(to, 0, size), size;
    if (offset >= file->size) return 0;
    if (!file->bytes) cordon_diverge("reading back what was written to a file");
    if (size > file->size - offset) size = file->size - offset;
    return cordon_copy(to, file->bytes + offset, size, 1), size;
}

long __cordon_seek(struct description *file, long offset, int whence) {
    if (file->type == S_IFCHR) return 0;
    offset += whence == SEEK_CUR ? file->position : whence == SEEK_END ? file->size : 0;
    return offset < 0 || whence < SEEK_SET || whence > SEEK_END ? fail(EINVAL) : (long)(file->position = offset);
}

static long read_at(int descriptor, void *to, size_t size, size_t offset) {
    struct description *file = __cordon_described(descriptor);
    if (__cordon_is_closed(descriptor) || (file->flags & O_ACCMODE) == O_WRONLY) return fail(EBADF);
    return file->type == S_IFDIR ? fail(EISDIR) : (long)__cordon_copy(file, to, size, offset);
}

static long read_next(int descriptor, void *to, size_t size) {
    struct description *file = __cordon_described(descriptor);
    long got = read_at(descriptor, to, size, file->position);
    return file->position += got > 0 ? got : 0, got;
}

long __cordon_count_written(int descriptor, size_t size) {
    struct description *file = __cordon_described(descriptor);
    if (__cordon_is_closed(descriptor) || (file->flags & O_ACCMODE) == O_RDONLY) return fail(EBADF);
    if (file->type == S_IFREG && !file->bytes && (file->position += size) > file->size) file->size = file->position;
    return size;
}

static long discard(int descriptor, const void *from, size_t size) {
    if (__cordon_count_written(descriptor, size) == -1 && size != -1) return -1;
    return cordon_read(from, size), cordon_log_output(from, size), size;
}

int open(const char *path, int flags, ...) { return __cordon_open(path, flags); }
int creat(const char *path, mode_t mode) { return __cordon_open(path, O_CREAT | O_WRONLY); }
int close(int descriptor) { return __cordon_close(descriptor); }
int dup(int descriptor) { return __cordon_is_closed(descriptor) ? fail(EBADF) : install_from(__cordon_described(descriptor), 0, 0); }
int dup2(int descriptor, int copy) { return __cordon_is_closed(descriptor) ? fail(EBADF) : install(__cordon_described(descriptor), copy, 0); }
off_t lseek(int descriptor, off_t offset, int whence) {
    return __cordon_is_closed(descriptor) ? fail(EBADF) : __cordon_seek(__cordon_described(descriptor), offset, whence);
}
ssize_t read(int descriptor, void *to, size_t size) { return read_next(descriptor, to, size); }
ssize_t pread(int descriptor, void *to, size_t size, off_t offset) { return read_at(descriptor, to, size, offset); }
ssize_t write(int descriptor, const void *from, size_t size) { return discard(descriptor, from, size); }
ssize_t pwrite(int descriptor, const void *from, size_t size, off_t offset) {
    struct description *file = __cordon_described(descriptor);
    size_t position = file->position;
    long written = (file->position = offset, discard(descriptor, from, size));
    return file->position = position, written;
}

#define EACH_PART(name, call)                                                  \
    ssize_t name(int descriptor, const struct iovec *parts, int count) {       \
        long total = 0, done = 0;                                              \
        for (; count-- > 0 && done >= 0; parts++)                              \
            total += done = call(descriptor, parts->iov_base, parts->iov_len); \
        return done < 0 ? done : total;                                        \
    }
EACH_PART(readv, read_next)
EACH_PART(writev, discard)

int openat(int base, const char *path, int flags, ...) {
    if (base != AT_FDCWD && *path != '/') cordon_diverge("openat of a path inside an open folder");
    return __cordon_open(path, flags);
}

/* Locks are accepted and have no effect. No other process holds a lock. */
int fcntl(int descriptor, int command, ...) {
    va_list arguments;
    va_start(arguments, command);
    struct description *file = __cordon_described(descriptor);
    if (__cordon_is_closed(descriptor)) return fail(EBADF);
    if (command == F_DUPFD || command == F_DUPFD_CLOEXEC) return install_from(file, va_arg(arguments, int), command != F_DUPFD);
    if (command == F_GETFD) return entry_of(descriptor) ? table[descriptor].flags : 0;
    if (command == F_SETFD && entry_of(descriptor)) table[descriptor].flags = va_arg(arguments, int) & FD_CLOEXEC;
    if (command == F_GETLK) va_arg(arguments, struct flock *)->l_type = F_UNLCK;
    if (command == F_SETFL) file->flags = (file->flags & ~O_NONBLOCK) | (va_arg(arguments, int) & O_NONBLOCK);
    return command == F_GETFL ? file->flags : 0;
}

/* Fills in a `struct stat` or a `struct stat64`, since the caller may have passed either. They
 * differ in their size and in the position of st_ino. */
static int describe(struct description *file, struct stat *to) {
    memset(to, 0, sizeof(struct stat64) < sizeof *to ? sizeof(struct stat64) : sizeof *to);
    to->st_mode = file->type | (file->type == S_IFDIR ? 0755 : file->type == S_IFCHR ? 0666 : 0644);
    to->st_ino = ((struct stat64 *)to)->st_ino = file->inode;
    to->st_nlink = 1, to->st_size = file->size, to->st_blksize = 4096, to->st_blocks = (file->size + 511) / 512;
    return 0;
}

static int describe_path(const char *path, struct stat *to) {
    struct description file;
    return find(path, &file) ? -1 : describe(&file, to);
}

int stat(const char *path, struct stat *to) { return describe_path(path, to); }
int lstat(const char *path, struct stat *to) { return describe_path(path, to); }
int fstat(int descriptor, struct stat *to) { return __cordon_is_closed(descriptor) ? fail(EBADF) : describe(__cordon_described(descriptor), to); }

int access(const char *path, int mode) {
    struct description file;
    return find(path, &file) ? -1 : file.bytes && mode & (W_OK | X_OK) ? fail(EACCES) : 0;
}

int mkdir(const char *path, mode_t mode) {
    struct description file;
    char name[PATH_BYTES];
    if (__cordon_resolve(path, name)) return -1;
    return is_shared(name) || find_made(path) || !find_listed(path, &file) ? fail(EEXIST) : (note_made(path), 0);
}

static int remove_path(const char *path) {
    struct description file;
    struct made **link = find_made(path);
    if (link) return *link = (*link)->next, 0;
    if (!find(path, &file)) cordon_diverge("removing one of `files`");
    return -1;
}
int unlink(const char *path) { return remove_path(path); }
int rmdir(const char *path) { return remove_path(path); }
int remove(const char *path) { return remove_path(path); }
int rename(const char *path, const char *new_path) { return remove_path(path) ? -1 : (note_made(new_path), 0); }

int ftruncate(int descriptor, off_t size) {
    struct description *file = __cordon_described(descriptor);
    return file->type != S_IFREG || file->bytes || size < 0 ? fail(EINVAL) : (file->size = size, 0);
}

ssize_t readlink(const char *path, char *to, size_t room) {
    struct description file;
    return find(path, &file) ? -1 : fail(EINVAL);
}

static char *give(const char *absolute, char *to, size_t room) {
    if (!*absolute) absolute = "/";
    return !to ? strdup(absolute) : strlen(absolute) < room ? strcpy(to, absolute) : (fail(ERANGE), NULL);
}

char *getcwd(char *to, size_t room) {
    char *block = !to && room ? cordon_allocate(room, 0) : 0, *given = give(folder, block ? block : to, room);
    if (block && !given) cordon_release(block);
    return given;
}

char *realpath(const char *path, char *to) {
    char name[PATH_BYTES];
    struct description file;
    return find(path, &file) || __cordon_resolve(path, name) ? 0 : give(name, to, PATH_BYTES);
}

/* Start-up may change to any folder, since a server often picks one that it only writes in. */
int chdir(const char *path) {
    char name[PATH_BYTES];
    struct description file;
    if (!cordon_is_starting() && !find_made(path) && find_listed(path, &file)) cordon_diverge("changing to a folder that has none of `files`");
    return __cordon_resolve(path, name) ? -1 : (folder = strdup(name), 0);
}
