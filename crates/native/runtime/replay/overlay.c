/* The server's view of the file system: the bundle's files, under the changes that it has made. */
#include "replay.h"

#include <dirent.h>

enum { OPEN_FOLDERS_MAX = 32 };

/* The folders that were opened last, for calls that take a folder's descriptor. */
static struct open_folder {
    int descriptor;
    unsigned changes_listed;
    char path[PATH_BYTES];
} open_folders[OPEN_FOLDERS_MAX];
static unsigned folders_opened;

static char working_folder[PATH_BYTES] = "/";

static struct open_folder *open_folder_of(int descriptor) {
    for (unsigned age = 1; age <= OPEN_FOLDERS_MAX && age <= folders_opened; age++) {
        struct open_folder *folder = &open_folders[(folders_opened - age) % OPEN_FOLDERS_MAX];
        if (folder->descriptor == descriptor) return folder;
    }
    return NULL;
}

/* A bundle has no symbolic links, so dots can be removed without looking at it. */
long resolve(long folder, const char *path, char resolved[PATH_BYTES]) {
    const size_t root_length = strlen(settings.root);
    const char *base = working_folder;
    if (!path) return -EFAULT;
    /* The loader knows the libraries by their real paths. */
    if (strncmp(path, settings.root, root_length) == 0 && path[root_length] == '/') path += root_length;
    if (*path == '/') {
        base = "/";
    } else if ((int)folder != AT_FDCWD) {
        const struct open_folder *opened = open_folder_of((int)folder);
        if (!opened) return -EBADF;
        base = opened->path;
    }
    if (!*path) return -ENOENT;
    size_t length = base[1] ? stpcpy(resolved, base) - resolved : 0;
    for (size_t part; *path; path += part + (path[part] == '/')) {
        part = strcspn(path, "/");
        if (part == 2 && path[0] == '.' && path[1] == '.') {
            const char *slash = memrchr(resolved, '/', length);
            length = slash ? slash - resolved : 0;
        } else if (part > 1 || (part == 1 && *path != '.')) {
            if (part > NAME_MAX || root_length + length + part + 2 > PATH_BYTES) return -ENAMETOOLONG;
            resolved[length++] = '/';
            memcpy(resolved + length, path, part);
            length += part;
        }
    }
    if (!length) resolved[length++] = '/';
    resolved[length] = 0;
    return 0;
}

/* Returns the real file that stands behind a path which has not been changed. */
static const char *packed(const char *path, char real[PATH_BYTES]) {
    if (strcmp(path, "/dev/stdout") == 0 || strcmp(path, "/dev/stderr") == 0) return "/dev/null";
    const bool in_device = strncmp(path, "/dev/null", 9) == 0 || strncmp(path, "/dev/zero", 9) == 0;
    if (in_device && (!path[9] || path[9] == '/')) return path;
    /* The C library finds the main thread's stack in here. */
    if (strcmp(path, "/proc/self/maps") == 0) return path;
    if (strcmp(path, "/proc/self/exe") == 0) path = settings.program;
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
    if (change) status->st_mode = (status->st_mode & S_IFMT) | change->mode;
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
    const struct open_folder *folder = S_ISDIR(status->st_mode) ? open_folder_of(descriptor) : NULL;
    if (folder) return folder->path;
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
    if (found == 0) return S_ISDIR(status.st_mode) ? check_access(&status, W_OK) : -ENOTDIR;
    return found != -ENOENT || change_of(folder) || (!has_made_inside(folder) && may_refuse()) ? found : 0;
}

static long open_unchanged(const char *path, int flags) {
    char real[PATH_BYTES];
    return RAW(openat, AT_FDCWD, packed(path, real), flags & (O_ACCMODE | O_NONBLOCK | O_CLOEXEC));
}

static long open_folder(const char *path, int flags) {
    if ((flags & O_TMPFILE) == O_TMPFILE) return copy_file(-1);
    if ((flags & O_ACCMODE) != O_RDONLY) return -EISDIR;
    const long descriptor = open_unchanged(packed_folder(path), flags);
    if (descriptor < 0) return descriptor;
    struct open_folder *folder = &open_folders[__atomic_fetch_add(&folders_opened, 1, __ATOMIC_RELAXED) % OPEN_FOLDERS_MAX];
    *folder = (struct open_folder){.descriptor = (int)descriptor};
    memcpy(folder->path, path, strlen(path) + 1);
    return descriptor;
}

/* Moves a file into memory, with the contents of the packed one if `is_kept`. */
static long store_path(const char *path, bool is_kept, mode_t mode) {
    const long original = is_kept ? open_unchanged(path, O_RDONLY) : -1;
    const int copy = store_file(original);
    RAW(close, original);
    return record_change(path, WRITTEN, copy, mode);
}

long open_path(const char *path, int flags, mode_t mode) {
    static const int ways[O_ACCMODE + 1] = {[O_RDONLY] = R_OK, [O_WRONLY] = W_OK, [O_RDWR] = R_OK | W_OK};
    struct stat status;
    const long found = stat_path(path, &status);
    if (found < 0 && (found != -ENOENT || !(flags & O_CREAT))) return found;
    if (found == 0 && flags & O_CREAT && flags & O_EXCL) return -EEXIST;
    if (found == 0 && S_ISDIR(status.st_mode)) return open_folder(path, flags);
    if (flags & O_DIRECTORY) return -ENOTDIR;
    long result = found < 0 ? check_making(path) ?: store_path(path, false, mode) : check_access(&status, ways[flags & O_ACCMODE]);
    if (result == 0 && found == 0 && !change_of(path)) {
        if ((flags & O_ACCMODE) == O_RDONLY || !S_ISREG(status.st_mode)) return open_unchanged(path, flags);
        result = store_path(path, !(flags & O_TRUNC), status.st_mode);
    }
    if (result < 0) return result;
    const int stored = change_of(path)->descriptor;
    if (flags & O_TRUNC) RAW(ftruncate, stored, 0);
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
    if (found < 0 || S_ISREG(status.st_mode)) return found ?: link_file(path, path, mode);
    return S_ISDIR(status.st_mode) ? record_change(path, FOLDER, -1, mode) : 0;
}

long make_folder(const char *path, mode_t mode) {
    struct stat status;
    return stat_path(path, &status) == 0 ? -EEXIST : check_making(path) ?: record_change(path, FOLDER, -1, mode);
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

long rename_path(const char *from, const char *to, bool keep) {
    struct stat status;
    struct stat replaced;
    const long found = stat_path(from, &status);
    if (found < 0 || strcmp(from, to) == 0) return found;
    if (!S_ISREG(status.st_mode)) return -EXDEV;
    const bool replaces = stat_path(to, &replaced) == 0;
    if (replaces && (keep || S_ISDIR(replaced.st_mode))) return keep ? -EEXIST : -EISDIR;
    const long linked = (replaces ? 0 : check_making(to)) ?: link_file(from, to, status.st_mode);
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

/* Lists the packed entries that are unchanged, and then one change for each call. */
long list_folder(int descriptor, char *entries, size_t size) {
    struct open_folder *folder = open_folder_of(descriptor);
    if (!folder) return -ENOTDIR;
    /* A real machine may have more in it. */
    char rest[PATH_BYTES + 2];
    stpcpy(stpcpy(rest, folder->path), folder->path[1] ? "/" : "");
    if (!change_of(folder->path)) note_if_missing(rest, -ENOENT);
    long listed;
    while ((listed = RAW(getdents64, descriptor, entries, size)) > 0) {
        folder->changes_listed = 0;
        long kept = 0;
        for (long at = 0, length; at < listed; at += length) {
            const struct dirent64 *entry = (struct dirent64 *)(entries + at);
            length = entry->d_reclen;
            if (!is_changed(folder->path, entry->d_name)) memmove(entries + kept, entry, length), kept += length;
        }
        if (kept) return kept;
    }
    while (listed == 0 && change_at(folder->changes_listed)) {
        const struct change *change = change_at(folder->changes_listed++);
        const char *name = name_made_inside(folder->path, change);
        if (!name) continue;
        if (size < sizeof(struct dirent64)) return -EINVAL;
        struct dirent64 *entry = (struct dirent64 *)entries;
        *entry = (struct dirent64){folder->changes_listed, 0, sizeof *entry, change->kind == FOLDER ? DT_DIR : DT_REG, ""};
        memcpy(entry->d_name, name, strlen(name) + 1);
        return sizeof *entry;
    }
    return listed;
}

long change_folder(const char *path) {
    struct stat status;
    const long found = stat_path(path, &status);
    if (found < 0 || !S_ISDIR(status.st_mode)) return found ?: -ENOTDIR;
    memcpy(working_folder, path, strlen(path) + 1);
    return 0;
}

const char *current_folder(void) { return working_folder; }
