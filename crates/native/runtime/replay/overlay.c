/* The server's view of the file system: the bundle's files, under the changes that it has made. */
#include "replay.h"

#include <dirent.h>

/* Linux follows more links in one path, but each takes a page of the stack. */
enum { LINKS_MAX = 4 };

/* The folder that each descriptor was last opened for. */
static struct open_folder {
    uint64_t inode;
    unsigned extras_listed;
    char path[PATH_BYTES];
} open_folders[SERVER_DESCRIPTORS];

/* Every path here starts from the bundle's root, whatever the server's root is. */
static char working_folder[PATH_BYTES] = "/", root_folder[PATH_BYTES] = "/";

/* Returns zero if `open_folders` has the descriptor. It lacks one that another process has sent. */
static long check_open_folder(int descriptor) {
    struct stat status = {0};
    if (descriptor >= SERVER_DESCRIPTORS || RAW(fstat, descriptor, &status) < 0) return -EBADF;
    if (!S_ISDIR(status.st_mode)) return -ENOTDIR;
    return open_folders[descriptor].inode == status.st_ino ? 0 : -ENOSYS;
}

void copy_open_folder(int original, int copy) {
    if (check_open_folder(original) == 0) open_folders[copy] = open_folders[original];
}

/* Returns the rest of `path` if it is `folder` or lies under it. */
static const char *rest_after(const char *folder, const char *path) {
    const size_t length = folder[1] ? strlen(folder) : 0;
    return strncmp(path, folder, length) == 0 && (!path[length] || path[length] == '/') ? path + length : NULL;
}

static bool lists_descriptors(const char *path) { return strcmp(path, "/proc/self/fd") == 0 || strcmp(path, "/dev/fd") == 0; }

struct walk {
    char *resolved;
    size_t length;
    bool follows;
    unsigned links;
};

static long walk_on(struct walk walk, const char *path);

/* It is apart, so that only a server with links needs the stack. */
static __attribute__((noinline)) long walk_through(struct walk walk, const struct change *link, const char *rest) { /* NOLINT(misc-no-recursion) */
    char path[PATH_BYTES];
    const long length = RAW(pread64, link->descriptor, path, sizeof path, 0);
    if (length < 1 || length + strlen(rest) >= sizeof path || ++walk.links > LINKS_MAX) return -ENOSYS;
    stpcpy(path + length, rest);
    const char *end = *path == '/' ? stpcpy(walk.resolved, root_folder[1] ? root_folder : "") : strrchr(walk.resolved, '/');
    walk.length = end - walk.resolved;
    return walk_on(walk, path);
}

/* A bundle has no symbolic links, so dots can be removed without looking at it. */
static long walk_on(struct walk walk, const char *path) { /* NOLINT(misc-no-recursion): LINKS_MAX bounds it. */
    char *resolved = walk.resolved;
    for (size_t part; *path; path += part + (path[part] == '/')) {
        part = strcspn(path, "/");
        if (part == 2 && path[0] == '.' && path[1] == '.') {
            const char *slash = memrchr(resolved, '/', walk.length);
            if (root_folder[walk.length] || strncmp(resolved, root_folder, walk.length) != 0) walk.length = slash ? slash - resolved : 0;
        } else if (part > 1 || (part == 1 && *path != '.')) {
            if (part > NAME_MAX || strlen(settings.root) + walk.length + part + 2 > PATH_BYTES) return -ENAMETOOLONG;
            resolved[walk.length++] = '/';
            *(char *)mempcpy(resolved + walk.length, path, part) = 0;
            walk.length += part;
            const struct change *link = walk.follows || path[part] ? link_at(resolved) : NULL;
            if (link) return walk_through(walk, link, path + part);
        }
    }
    if (!walk.length) resolved[walk.length++] = '/';
    resolved[walk.length] = 0;
    return 0;
}

long resolve_name(long folder, const char *path, bool follows, char resolved[PATH_BYTES]) {
    const char *base = working_folder;
    if (!path) return -EFAULT;
    if (!*path) return -ENOENT;
    /* The loader knows the libraries by their real paths. */
    if (rest_after(settings.root, path)) {
        path += strlen(settings.root), base = "/";
    } else if (*path == '/') {
        base = root_folder;
    } else if ((int)folder != AT_FDCWD) {
        const long found = check_open_folder((int)folder);
        if (found < 0) return found;
        base = open_folders[(int)folder].path;
    }
    return walk_on((struct walk){resolved, base[1] ? stpcpy(resolved, base) - resolved : 0, follows, 0}, path);
}

long resolve(long folder, const char *path, char resolved[PATH_BYTES]) { return resolve_name(folder, path, true, resolved); }

/* Returns the real file that stands behind a path which has not been changed. */
static const char *packed(const char *path, char real[PATH_BYTES]) {
    if (strcmp(path, "/dev/stdout") == 0 || strcmp(path, "/dev/stderr") == 0) return "/dev/null";
    const bool in_device = strncmp(path, "/dev/null", 9) == 0 || strncmp(path, "/dev/zero", 9) == 0;
    if (in_device && (!path[9] || path[9] == '/')) return path;
    /* The C library finds the main thread's stack in here. */
    if (strcmp(path, "/proc/self/maps") == 0) return "/proc/thread-self/maps";
    if (strcmp(path, "/proc/self/exe") == 0) path = settings.program;
    if (lists_descriptors(path)) path = "/.cordon/empty";
    if (strcmp(path, "/dev/random") == 0) path = "/dev/urandom";
    stpcpy(stpcpy(real, settings.root), path);
    return real;
}

/* The bundle has an empty folder, which stands in for those that the server makes. */
static const char *packed_folder(const char *path) {
    char real[PATH_BYTES];
    struct stat status;
    const bool is_packed = RAW(newfstatat, AT_FDCWD, packed(path, real), &status, 0) == 0 && S_ISDIR(status.st_mode);
    return is_packed ? path : "/.cordon/empty";
}

static long with_mode(const struct change *change, struct stat *status) {
    if (!change) return 0;
    status->st_mode = (status->st_mode & S_IFMT) | change->mode;
    /* One real folder stands in for all that the server makes, and a walk through them would take that for a loop. */
    if (change->kind == FOLDER && packed_folder(change->path) != change->path) status->st_ino = INT32_MAX - (change - change_at(0));
    return 0;
}

long stat_path(const char *path, struct stat *status) {
    char real[PATH_BYTES];
    const struct change *change = change_of(path);
    if (change && change->kind == REMOVED) return -ENOENT;
    if (change && change->kind == WRITTEN) return RAW(fstat, change->descriptor, status) ?: with_mode(change, status);
    return RAW(newfstatat, AT_FDCWD, packed(change ? packed_folder(path) : path, real), status, 0) ?: with_mode(change, status);
}

const char *path_of(int descriptor, const struct stat *status) {
    if (S_ISDIR(status->st_mode) && check_open_folder(descriptor) == 0) return open_folders[descriptor].path;
    const struct change *change;
    struct stat other;
    for (unsigned at = 0; status->st_nlink == 0 && (change = change_at(at)); at++)
        if (change->kind == WRITTEN && RAW(fstat, change->descriptor, &other) == 0 && other.st_ino == status->st_ino)
            return change->path;
    return NULL;
}

long stat_descriptor(int descriptor, struct stat *status) {
    const long found = RAW(fstat, descriptor, status);
    if (found < 0) return found;
    if (S_ISREG(status->st_mode) && status->st_nlink == 0) status->st_mode = S_IFREG | S_IRUSR | S_IWUSR;
    const char *path = path_of(descriptor, status);
    return with_mode(path ? change_of(path) : NULL, status);
}

void describe_memory_file(struct stat *status) {
    const char *path = path_of(-1, status);
    const struct change *first = path ? change_of(path) : NULL, *change;
    status->st_mtim = timespec_of(started_ns());
    for (unsigned at = 0; first && (change = change_at(at)); at++) {
        if (change->kind != WRITTEN || change->descriptor != first->descriptor) continue;
        status->st_nlink++;
        if (change->date.is_set && change->date.size == status->st_size) status->st_mtim = change->date.time;
    }
}

void set_date(const struct stat *status, struct timespec time) {
    const char *path = S_ISDIR(status->st_mode) ? NULL : path_of(-1, status);
    if (path && time.tv_nsec != UTIME_OMIT) change_of(path)->date = (struct date){time.tv_nsec != UTIME_NOW, status->st_size, time};
}

/* The real server may run as root. */
long check_access(const struct stat *status, int ways) {
    if (ways & X_OK && !S_ISDIR(status->st_mode) && !(status->st_mode & (S_IXUSR | S_IXGRP | S_IXOTH))) return -EACCES;
    return ways * S_IXUSR & S_IRWXU & ~status->st_mode && may_refuse() ? -EACCES : 0;
}

/* Returns the last part of `path` if it is directly inside `folder`. */
static const char *name_inside(const char *folder, const char *path) {
    const char *slash = strrchr(path, '/');
    const size_t length = folder[1] ? strlen(folder) : 0;
    return (size_t)(slash - path) == length && strncmp(path, folder, length) == 0 ? slash + 1 : NULL;
}

static const char *name_made_inside(const char *folder, const struct change *change) {
    return change->kind == WRITTEN || change->kind == FOLDER ? name_inside(folder, change->path) : NULL;
}

static bool has_made_inside(const char *folder) {
    const struct change *change;
    for (unsigned at = 0; (change = change_at(at)) && !name_made_inside(folder, change); at++) {}
    return change;
}

/* A real machine may have a folder that the bundle lacks. A server's logs thus need no entry in `files`. */
static long check_making(const char *path) {
    char folder[PATH_BYTES] = "/";
    struct stat status;
    memcpy(folder, path, strrchr(path, '/') - path);
    const long found = stat_path(folder, &status);
    /* What was imagined as a file may as well be a folder. */
    if (found == 0 && change_of(folder) && change_of(folder)->is_imagined) return 0;
    if (found == 0) return S_ISDIR(status.st_mode) ? check_access(&status, W_OK) : -ENOTDIR;
    return found != -ENOENT || change_of(folder) || (!has_made_inside(folder) && may_refuse()) ? found : 0;
}

static long open_unchanged(const char *path, int flags) {
    char real[PATH_BYTES];
    return RAW(openat, AT_FDCWD, packed(path, real), flags & (O_ACCMODE | O_NONBLOCK | O_CLOEXEC));
}

static long open_folder(const char *path, int flags) {
    if ((flags & O_TMPFILE) == O_TMPFILE) return copy_file(-1);
    if ((flags & O_ACCMODE) != O_RDONLY || flags & O_CREAT) return -EISDIR;
    const long descriptor = open_unchanged(packed_folder(path), flags);
    struct stat status = {0};
    if (descriptor < 0 || descriptor >= SERVER_DESCRIPTORS || RAW(fstat, descriptor, &status) < 0) return descriptor;
    struct open_folder *folder = &open_folders[descriptor];
    folder->inode = status.st_ino, folder->extras_listed = 0;
    memcpy(folder->path, path, strlen(path) + 1);
    return descriptor;
}

/* Moves a file into memory, with the contents of the packed one if `is_kept`. Whatever had that one open follows. */
static long store_path(const char *path, bool is_kept, mode_t mode) {
    const long original = change_of(path) ? -1 : open_unchanged(path, O_RDONLY);
    const int copy = store_file(is_kept ? original : -1);
    note_copy(original, copy);
    struct stat from = {0}, to = {0};
    if (RAW(fstat, original, &from) == 0 && RAW(close, original) == 0 && RAW(fstat, copy, &to) == 0)
        move_descriptors(&from, copy), move_mappings(from.st_ino, copy), move_locks(from.st_ino, to.st_ino);
    return record_change(path, WRITTEN, copy, mode);
}

long open_path(const char *path, int flags, mode_t mode) {
    static const int ways[O_ACCMODE + 1] = {[O_RDONLY] = R_OK, [O_WRONLY] = W_OK, [O_RDWR] = R_OK | W_OK};
    struct stat status;
    const long found = stat_path(path, &status);
    if (found < 0 && (found != -ENOENT || !(flags & O_CREAT))) return found;
    if (found == 0 && flags & O_CREAT && flags & O_EXCL) return -EEXIST;
    if (found == 0 && S_ISLNK(status.st_mode)) return flags & O_PATH ? -ENOSYS : -ELOOP;
    if (found == 0 && S_ISSOCK(status.st_mode)) return flags & O_PATH ? -ENOSYS : -ENXIO;
    if (found == 0 && S_ISDIR(status.st_mode)) return open_folder(path, flags);
    if (flags & O_DIRECTORY) return -ENOTDIR;
    long result = found < 0 ? check_making(path) ?: store_path(path, false, mode) : check_access(&status, ways[flags & O_ACCMODE]);
    if (result == 0 && found == 0 && !change_of(path)) {
        if ((flags & O_ACCMODE) == O_RDONLY || !S_ISREG(status.st_mode)) return open_unchanged(path, flags);
        result = store_path(path, !(flags & O_TRUNC), status.st_mode);
    }
    if (result < 0) return result;
    const int stored = change_of(path)->descriptor;
    if (flags & O_TRUNC) RAW(ftruncate, stored, 0), change_of(path)->date.is_set = false;
    return reopen(stored, flags);
}

/* Makes `to` a name for the file `from`, with this mode. */
static long link_file(const char *from, const char *to, mode_t mode) {
    const long stored = change_of(from) ? 0 : store_path(from, true, mode);
    return stored ?: record_change(to, WRITTEN, change_of(from)->descriptor, mode);
}

long set_mode(const char *path, mode_t mode) {
    struct stat status;
    const long found = stat_path(path, &status);
    mode &= ALLPERMS;
    if (found < 0 || S_ISREG(status.st_mode) || S_ISSOCK(status.st_mode)) return found ?: link_file(path, path, mode | (status.st_mode & S_IFMT));
    return S_ISDIR(status.st_mode) ? record_change(path, FOLDER, -1, mode) : 0;
}

long make_folder(const char *path, mode_t mode) {
    struct stat status;
    return stat_path(path, &status) == 0 ? -EEXIST : check_making(path) ?: record_change(path, FOLDER, -1, mode);
}

long make_special_file(const char *path, mode_t mode, const char *contents) {
    const long allowed = stat_path(path, &(struct stat){0}) == 0 ? -EEXIST : check_making(path);
    if (allowed < 0) return allowed;
    const int file = store_file(-1);
    RAW(pwrite64, file, contents, strlen(contents), 0);
    return record_change(path, WRITTEN, file, mode);
}

static bool is_empty(const char *path) {
    _Alignas(struct dirent64) char entries[2 * sizeof(struct dirent64)];
    const int folder = (int)open_folder(path, O_RDONLY);
    bool empty = true;
    for (long listed; empty && (listed = list_folder(folder, entries, sizeof entries)) > 0;) {
        for (long at = 0; at < listed; at += ((struct dirent64 *)(entries + at))->d_reclen) {
            const char *name = ((struct dirent64 *)(entries + at))->d_name;
            empty &= strcmp(name, ".") == 0 || strcmp(name, "..") == 0;
        }
    }
    RAW(close, folder);
    return empty;
}

long remove_path(const char *path, bool wants_folder) {
    struct stat status;
    const long found = stat_path(path, &status);
    if (found < 0) return found;
    if (S_ISDIR(status.st_mode) != wants_folder) return wants_folder ? -ENOTDIR : -EISDIR;
    return wants_folder && !is_empty(path) ? -ENOTEMPTY : record_change(path, REMOVED, -1, 0);
}

/* Only a folder that the server has made can be moved, since all that is in it is among the changes. */
static long rename_folder(const char *from, const char *to) {
    struct stat replaced = {0};
    if (rest_after(from, to)) return -EINVAL;
    if (packed_folder(from) == from) return -ENOSYS;
    if (stat_path(to, &replaced) == 0 && !S_ISDIR(replaced.st_mode)) return -ENOTDIR;
    const long allowed = !replaced.st_mode ? check_making(to) : is_empty(to) ? 0 : -ENOTEMPTY;
    const struct change *change;
    for (unsigned at = 0; allowed == 0 && (change = change_at(at)); at++) {
        char moved[PATH_BYTES];
        const char *rest = change->kind == WRITTEN || change->kind == FOLDER ? rest_after(from, change->path) : NULL;
        if (!rest) continue;
        if (strlen(settings.root) + strlen(to) + strlen(rest) >= PATH_BYTES) return -ENOSYS;
        stpcpy(stpcpy(moved, to), rest);
        record_change(moved, change->kind, change->descriptor, change->mode);
        record_change(change->path, REMOVED, -1, 0);
    }
    return allowed;
}

long rename_path(const char *from, const char *to, bool keep) {
    struct stat status;
    struct stat replaced;
    const long found = stat_path(from, &status);
    if (found < 0 || strcmp(from, to) == 0) return found;
    if (S_ISDIR(status.st_mode)) return keep ? -EPERM : rename_folder(from, to);
    if (S_ISCHR(status.st_mode)) return -EXDEV;
    const bool replaces = stat_path(to, &replaced) == 0;
    if (replaces && (keep || S_ISDIR(replaced.st_mode))) return keep ? -EEXIST : -EISDIR;
    const long linked = (replaces ? 0 : check_making(to)) ?: link_file(from, to, status.st_mode);
    if (linked == 0) change_of(to)->is_imagined = change_of(from)->is_imagined, change_of(to)->date = change_of(from)->date;
    return linked < 0 || keep ? linked : record_change(from, REMOVED, -1, 0);
}

static bool is_changed(const char *folder, const char *name) {
    const struct change *change;
    for (unsigned at = 0; (change = change_at(at)); at++) {
        const char *changed = change->kind == UNUSED ? NULL : name_inside(folder, change->path);
        if (changed && strcmp(changed, name) == 0) return true;
    }
    return false;
}

static long list_one(const char *name, const struct stat *status, char *entries, size_t size) {
    if (size < sizeof(struct dirent64)) return -EINVAL;
    struct dirent64 *entry = (struct dirent64 *)entries;
    *entry = (struct dirent64){status->st_ino, 0, sizeof *entry, IFTODT(status->st_mode), ""};
    memcpy(entry->d_name, name, strlen(name) + 1);
    return sizeof *entry;
}

/* Lists the packed entries that are unchanged, and then one change for each call. */
long list_folder(int descriptor, char *entries, size_t size) {
    const long found = check_open_folder(descriptor);
    if (found < 0) return found;
    struct open_folder *folder = &open_folders[descriptor];
    /* A real machine may have more in it. */
    char rest[PATH_BYTES + 2];
    stpcpy(stpcpy(rest, folder->path), folder->path[1] ? "/" : "");
    if (!change_of(folder->path) && !lists_descriptors(folder->path)) note_if_missing(rest, -ENOENT);
    long listed;
    while ((listed = RAW(getdents64, descriptor, entries, size)) > 0) {
        folder->extras_listed = 0;
        long kept = 0;
        for (long at = 0, length; at < listed; at += length) {
            const struct dirent64 *entry = (struct dirent64 *)(entries + at);
            length = entry->d_reclen;
            if (!is_changed(folder->path, entry->d_name)) memmove(entries + kept, entry, length), kept += length;
        }
        if (kept) return kept;
    }
    while (listed == 0 && lists_descriptors(folder->path) && folder->extras_listed < SERVER_DESCRIPTORS) {
        char name[64];
        const unsigned number = folder->extras_listed++;
        if (RAW(fcntl, number, F_GETFD) >= 0) return list_one(numbered(name, "", number), &(struct stat){.st_ino = number + 1, .st_mode = S_IFLNK}, entries, size);
    }
    while (listed == 0 && change_at(folder->extras_listed)) {
        const struct change *change = change_at(folder->extras_listed++);
        const char *name = name_made_inside(folder->path, change);
        struct stat status = {0};
        if (!name || stat_path(change->path, &status) < 0) continue;
        if (change->kind == WRITTEN) show_first_identity(&status);
        return list_one(name, &status, entries, size);
    }
    return listed;
}

static long choose_folder(char chosen[PATH_BYTES], const char *path) {
    struct stat status;
    const long found = stat_path(path, &status);
    if (found < 0 || !S_ISDIR(status.st_mode)) return found ?: -ENOTDIR;
    strncpy(chosen, path, PATH_BYTES);
    return 0;
}

long change_folder(const char *path) { return choose_folder(working_folder, path); }

long change_root(const char *path) { return choose_folder(root_folder, path); }

const char *current_folder(void) {
    const char *rest = rest_after(root_folder, working_folder);
    return !rest ? "(unreachable)/" : *rest ? rest : "/";
}
