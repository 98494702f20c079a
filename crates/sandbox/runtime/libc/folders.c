/* Lists the folders that hold a service's files, as a server does to include all the configuration
 * files in one. */
#include <cordon_files.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <glob.h>
#include <stdlib.h>
#include <string.h>

/* An open folder. The paths of all its files begin with the same `prefix` bytes. `dots` counts
 * the entries "." and ".." that have been read. */
struct __dirstream { const struct listed *next; size_t prefix, dots; struct dirent entry; char path[PATH_BYTES + 1]; };

DIR *opendir(const char *path) {
    int descriptor = __cordon_open(path, O_RDONLY | O_DIRECTORY, 0);
    if (descriptor < 0) return 0;
    __cordon_close(descriptor);
    DIR *folder = cordon_allocate_zeroed(sizeof *folder);
    __cordon_resolve(path, folder->path), __cordon_require_described(folder->path);
    folder->prefix = strlen(strcat(folder->path, "/")), folder->next = __cordon_listed;
    return folder;
}

struct dirent *readdir(DIR *folder) {
    struct dirent *entry = &folder->entry;
    for (const char *path; (path = folder->next->path);) {
        folder->next++;
        if (strncmp(path, folder->path, folder->prefix)) continue;
        const char *name = path + folder->prefix;
        size_t size = strchrnul(name, '/') - name;
        int repeats = !strncmp(entry->d_name, name, size) && !entry->d_name[size];
        if (repeats) continue;
        *(char *)mempcpy(entry->d_name, name, size) = 0;
        entry->d_ino = folder->next - __cordon_listed, entry->d_type = name[size] ? DT_DIR : DT_REG;
        return entry;
    }
    if (folder->dots == 2) return 0;
    return strcpy(entry->d_name, folder->dots++ ? ".." : "."), entry->d_ino = 1, entry->d_type = DT_DIR, entry;
}

int closedir(DIR *folder) { return cordon_release(folder), 0; }

/* Returns whether a pattern is absolute, and matches no folder. */
static int finds_only_files(const char *pattern, int flags) {
    for (const struct listed *file = __cordon_listed; file->path; file++)
        if (!fnmatch(pattern, file->path, FNM_PATHNAME | FNM_LEADING_DIR) && fnmatch(pattern, file->path, FNM_PATHNAME)) return 0;
    return *pattern == '/' && !(flags & (GLOB_BRACE | GLOB_ONLYDIR | GLOB_NOMAGIC | GLOB_ALTDIRFUNC));
}

static void add(glob_t *found, const char *path) {
    found->gl_pathv = realloc(found->gl_pathv, (found->gl_offs + ++found->gl_pathc + 1) * sizeof(char *));
    char **last = found->gl_pathv + found->gl_offs + found->gl_pathc - 1;
    last[0] = strdup(path), last[1] = 0;
}

/* This finds only files and not folders, and returns absolute paths. That serves a server that reads its
 * configuration. */
int glob(const char *pattern, int flags, int (*on_error)(const char *, int), glob_t *found) {
    char absolute[PATH_BYTES];
    if (!finds_only_files(pattern, flags)) cordon_unsupported();
    if (!(flags & GLOB_APPEND)) {
        found->gl_pathc = 0, found->gl_offs = flags & GLOB_DOOFFS ? found->gl_offs : 0;
        found->gl_pathv = calloc(found->gl_offs + 1, sizeof(char *));
    }
    size_t before = found->gl_pathc;
    if (!__cordon_resolve(pattern, absolute)) {
        for (const struct listed *file = __cordon_listed; file->path; file++)
            if (!fnmatch(absolute, file->path, FNM_PATHNAME | (flags & GLOB_PERIOD ? 0 : FNM_PERIOD))) add(found, file->path);
        /* The search starts in the folder before the first wildcard. */
        char *wildcard = strpbrk(absolute, "*?[");
        if (wildcard) *wildcard = 0, *strrchr(absolute, '/') = 0;
        if (wildcard || found->gl_pathc == before) __cordon_require_described(absolute);
    }
    if (found->gl_pathc == before && flags & GLOB_NOCHECK) add(found, pattern);
    return found->gl_pathc == before ? GLOB_NOMATCH : 0;
}

void globfree(glob_t *found) {
    for (size_t index = 0; index < found->gl_pathc; index++) free(found->gl_pathv[found->gl_offs + index]);
    free(found->gl_pathv);
    found->gl_pathv = 0, found->gl_pathc = 0;
}
