/* The names of files and folders. The sandbox knows all that is in the folders of a service's `files`,
 * and what the program has made. Wherever the answer would depend on anything else that a server has,
 * the replay ends. */
#include <cordon_files.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

static const char *working_folder = "";
static mode_t creation_mask = 022;
/* The files that the program has made or appended to, and the folders that it has made. */
static struct made { struct made *next; struct description *file; char name[]; } *made;

static int fail(int error) { return errno = error, -1; }

/* A `name` is an absolute path with no "." or "..", and is empty for the root. */
static int is_within(const char *name, const char *folder) {
    size_t size = strlen(folder);
    return !strncmp(name, folder, size) && (!name[size] || name[size] == '/');
}

static const struct listed *first_from(const char *name) {
    const struct listed *low = __cordon_listed;
    for (size_t count = cordon_room(low) / sizeof *low - 1, half; count;)
        if (strcmp(low[half = count / 2].path, name) < 0) low += half + 1, count -= half + 1;
        else count = half;
    return low;
}

/* Returns the first listed file that is in a folder or below it, or null if there is none. */
static const struct listed *first_inside(char *folder) {
    size_t size = strlen(folder);
    const struct listed *listed = first_from(strcpy(folder + size, "/") - size);
    return folder[size] = 0, listed->path && is_within(listed->path, folder) ? listed : 0;
}

static struct made **find_made(const char *name) {
    struct made **link = &made;
    while (*link && strcmp((*link)->name, name)) link = &(*link)->next;
    return *link ? link : 0;
}

static struct description *note_made(const char *name, struct description file) {
    struct made *new = cordon_allocate(sizeof *new + strlen(name) + 1, 0);
    *(new->file = cordon_allocate(sizeof file, 0)) = file;
    return new->next = made, made = new, strcpy(new->name, name), new->file;
}

static int has_made_inside(const char *folder) {
    for (struct made *each = made; each; each = each->next)
        if (is_within(each->name, folder) && strcmp(each->name, folder)) return 1;
    return 0;
}

/* Returns whether a folder is one that every server has, and that all its programs share. */
static int is_shared(const char *folder) {
    static const char *const shared[] = {"", "/dev", "/etc", "/etc/ssl", "/home", "/lib", "/opt", "/run", "/tmp", "/usr", "/usr/bin",
        "/usr/lib", "/usr/local", "/usr/share", "/var", "/var/cache", "/var/lib", "/var/log", "/var/run", "/var/tmp"};
    for (size_t index = 0; index < sizeof shared / sizeof *shared; index++)
        if (!strcmp(folder, shared[index])) return 1;
    return 0;
}

/* Returns whether a name is in a folder that only the service uses, and of which `files` has all. */
static int is_own(const char *whole) {
    char name[PATH_BYTES];
    if (is_within(whole, "/proc") || is_within(whole, "/sys")) return 0;
    for (strcpy(name, whole); !first_inside(name) && *name;) *strrchr(name, '/') = 0;
    return !is_shared(name);
}

/* Returns whether a name is within one of `unlisted`, or with `or_above`, on the way to one. A service
 * without that key leaves all but its own folders unlisted, for start-up. */
static int is_unlisted(const char *name, int or_above) {
    if (!__cordon_has_unlisted && cordon_is_starting() && !is_own(name)) return cordon_note_unknown_path(), 1;
    for (const char *const *each = __cordon_unlisted; *each; each++)
        if (is_within(name, *each) || (or_above && is_within(*each, name))) return 1;
    return 0;
}

/* Returns whether the program may take the sandbox's word for what is at a name and below it. */
static int is_described(const char *name) { return is_unlisted(name, 0) ? cordon_is_starting() : is_own(name); }

/* Returns whether the program may take the sandbox's word that nothing is at a name. Every replay rests
 * on what start-up finds, so the owner must vouch for that even in the service's own folders. */
static int is_known_to_be_absent(const char *name) {
    if (!cordon_is_starting() || is_unlisted(name, 0)) return is_described(name);
    return !__cordon_has_unlisted && (cordon_note_unknown_path(), 1);
}

/* Describes what is known to be at a name, and returns whether anything is. */
static int look(char *name, struct description *file) {
    const struct listed *listed = first_from(name);
    struct made **link = find_made(name);
    if (listed->path && !strcmp(listed->path, name))
        return *file = (struct description){listed->bytes, listed->size, 0, listed - __cordon_listed + 1, 0, S_IFREG | 0644}, 1;
    if (link) return *file = *(*link)->file, 1;
    if ((listed = first_inside(name)) || !*name)
        return *file = (struct description){.inode = (strlen(name) + 1) << 32 | (listed ? listed - __cordon_listed : 0), .mode = S_IFDIR | 0755}, 1;
    if (strncmp(name, "/dev/", 5)) return 0;
    *file = (struct description){.mode = S_IFCHR | 0666, .is_zero = !strcmp(name, "/dev/zero")};
    file->is_random = !strcmp(name, "/dev/urandom") || !strcmp(name, "/dev/random");
    file->is_unknown = !strcmp(name, "/dev/stdout") || !strcmp(name, "/dev/stderr");
    return file->is_zero || file->is_random || file->is_unknown || !strcmp(name, "/dev/null");
}

static int missing(const char *name) {
    cordon_log_call("not in `files`: ", name);
    if (is_known_to_be_absent(name)) return fail(ENOENT);
    if (!cordon_is_starting()) cordon_diverge("looking for a file outside the folders that `files` describes");
    cordon_diverge("using a path that service.toml does not describe. Add it to `files`, or to `unlisted` if the program does not need what is there");
}

/* Turns a path into a name. With `walks`, it fails as the kernel would unless each part before the
 * last is a folder. */
static int resolve(const char *path, char name[PATH_BYTES], int walks) {
    struct description file;
    if (!*path) return fail(ENOENT);
    if (strlen(path) >= PATH_MAX) return fail(ENAMETOOLONG);
    size_t size = stpcpy(name, *path == '/' ? "" : working_folder) - name;
    for (size_t n; *path; path += n + (path[n] == '/')) {
        n = strchrnul(path, '/') - path;
        if (n == 2 && !memcmp(path, "..", 2)) {
            while (size && name[--size] != '/');
            name[size] = 0;
        } else if (n > 1 || (n && *path != '.')) {
            if (walks && n > NAME_MAX) return fail(ENAMETOOLONG);
            if (size + n + 3 > PATH_BYTES) cordon_diverge("a path that is too long when it is made absolute");
            name[size++] = '/', memcpy(name + size, path, n), name[size += n] = 0;
            if (!walks || !path[n]) continue;
            if (look(name, &file)) {
                if (!S_ISDIR(file.mode)) return fail(ENOTDIR);
            } else if (path[n + strspn(path + n, "/")] && !is_shared(name) && !is_unlisted(name, 1)) {
                return missing(name);
            }
        }
    }
    return 0;
}

int __cordon_resolve(const char *path, char name[PATH_BYTES]) { return resolve(path, name, 0); }

static int find_named(const char *path, char name[PATH_BYTES], struct description *file) {
    if (resolve(path, name, 1)) return -1;
    if (!look(name, file)) return missing(name);
    if (S_ISREG(file->mode) && find_made(name)) cordon_diverge("looking for a file that the program has written");
    return 0;
}

int __cordon_find(const char *path, struct description *file) {
    char name[PATH_BYTES];
    return find_named(path, name, file);
}

void __cordon_require_described(char folder[PATH_BYTES]) {
    struct description file;
    if (!is_described(folder) || !look(folder, &file)) missing(folder);
    if (has_made_inside(folder)) cordon_diverge("listing a folder in which the program has made something");
}

/* Makes a name whose folder exists. Outside the service's own folders, a server may have it already. */
static struct description *create(const char *name, mode_t mode, int is_new) {
    if (is_within(name, "/dev")) missing(name);
    struct description file = {.mode = mode & ~creation_mask, .is_unknown = !is_new && !is_known_to_be_absent(name)};
    return note_made(name, file);
}

/* A listed file may be a log, so it can be appended to. Its old bytes can then no longer be read. */
int __cordon_find_to_write(const char *path, int flags, mode_t mode, struct description **file) {
    char name[PATH_BYTES];
    struct description old;
    if (resolve(path, name, 1)) return -1;
    int exists = look(name, &old);
    if (!exists && !is_shared(name) && !(flags & O_CREAT)) return missing(name);
    if ((exists || is_shared(name)) && flags & O_CREAT && flags & O_EXCL) return fail(EEXIST);
    if (exists ? S_ISDIR(old.mode) : is_shared(name) || path[strlen(path) - 1] == '/') return fail(EISDIR);
    struct made **link = find_made(name);
    if (link) return *file = (*link)->file, 0;
    if (!exists) return *file = create(name, S_IFREG | (mode & 07777), flags & (O_EXCL | O_TRUNC)), 0;
    if (!old.bytes) return *(*file = cordon_allocate(sizeof old, 0)) = old, 0;
    if (!(flags & O_APPEND)) cordon_log_call("read-only: ", path), cordon_diverge("opening one of `files` to change it");
    return old.bytes = 0, *file = note_made(name, old), 0;
}

mode_t umask(mode_t mask) {
    mode_t old = creation_mask;
    return creation_mask = mask & 0777, old;
}

int access(const char *path, int mode) {
    struct description file;
    if (mode & ~(R_OK | W_OK | X_OK)) return fail(EINVAL);
    if (__cordon_find(path, &file)) return -1;
    if (file.bytes && mode & (W_OK | X_OK)) cordon_diverge("asking whether one of `files` can be written or run");
    return S_ISCHR(file.mode) && mode & X_OK ? fail(EACCES) : 0;
}

int mkdir(const char *path, mode_t mode) {
    struct description file;
    char name[PATH_BYTES];
    if (resolve(path, name, 1)) return -1;
    return is_shared(name) || look(name, &file) ? fail(EEXIST) : (create(name, S_IFDIR | (mode & 01777), 1), 0);
}

/* Returns the link to something that the program has made, or null if nothing has this path. The
 * sandbox cannot follow a change to anything else. */
static struct made **find_to_change(const char *path) {
    char name[PATH_BYTES];
    struct description file;
    if (resolve(path, name, 1) || (!look(name, &file) && missing(name))) return 0;
    if (file.bytes || !find_made(name)) cordon_log_call("read-only: ", path), cordon_diverge("changing a file or a folder that the program did not make");
    return find_made(name);
}

/* `type` is the type that the path must have, or 0 for any. */
static int remove_path(const char *path, mode_t type) {
    struct made **link = find_to_change(path);
    if (!link) return -1;
    if (type && ((*link)->file->mode & S_IFMT) != type) return fail(type == S_IFDIR ? ENOTDIR : EISDIR);
    return has_made_inside((*link)->name) ? fail(ENOTEMPTY) : (*link = (*link)->next, 0);
}
int unlink(const char *path) { return remove_path(path, S_IFREG); }
int rmdir(const char *path) { return remove_path(path, S_IFDIR); }
int remove(const char *path) { return remove_path(path, 0); }

int rename(const char *path, const char *new_path) {
    char name[PATH_BYTES];
    struct description other;
    struct made **link = find_to_change(path);
    if (!link || resolve(new_path, name, 1)) return -1;
    struct description file = *(*link)->file;
    int replaces = look(name, &other);
    if (S_ISDIR(file.mode) || is_shared(name) || (replaces && (other.bytes || !S_ISREG(other.mode)))) cordon_unsupported();
    *link = (*link)->next;
    if ((link = find_made(name))) *link = (*link)->next;
    return note_made(name, file), 0;
}

int chmod(const char *path, mode_t mode) {
    struct made **link = find_to_change(path);
    return link ? (*link)->file->mode = ((*link)->file->mode & S_IFMT) | (mode & 07777), 0 : -1;
}
int chown(const char *path, uid_t user, gid_t group) { return find_to_change(path) ? __cordon_require_own(user, group) : -1; }

ssize_t readlink(const char *path, char *to, size_t room) {
    struct description file;
    return __cordon_find(path, &file) ? -1 : fail(EINVAL);
}

static char *give(const char *name, char *to, size_t room) {
    if (!*name) name = "/";
    return !to ? strdup(name) : strlen(name) < room ? strcpy(to, name) : (fail(ERANGE), NULL);
}

char *getcwd(char *to, size_t room) {
    char *block = !to && room ? cordon_allocate(room, 0) : 0, *given = give(working_folder, block ? block : to, room);
    if (block && !given) cordon_release(block);
    return given;
}

char *realpath(const char *path, char *to) {
    char name[PATH_BYTES];
    struct description file;
    return find_named(path, name, &file) ? 0 : give(name, to, PATH_BYTES);
}

int chdir(const char *path) {
    char name[PATH_BYTES];
    struct description file = {.mode = S_IFDIR};
    if (resolve(path, name, 1)) return -1;
    if (!is_shared(name) && !is_unlisted(name, 1) && !look(name, &file)) return missing(name);
    return S_ISDIR(file.mode) ? (working_folder = strdup(name), 0) : fail(ENOTDIR);
}
