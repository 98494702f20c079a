/* Shows a server the customers' files that its transcript has. The supervisor has checked that they may be there. */
#include "replay.h"

/* A file never takes the place of one that the build has, or that the server has made or removed. */
static bool is_free(const char *path) { return !change_of(path) && stat_path(path, &(struct stat){0}) == -ENOENT; }

void find_customers_file(const char *path) {
    if (!replaying || !world->has_files || !is_free(path)) return;
    const size_t length = strlen(path);
    uint32_t bytes = 0;
    for (const char *name = world->files, *contents; *name; name = contents + bytes) {
        contents = strchr(name, 0) + 1 + sizeof bytes;
        memcpy(&bytes, contents - sizeof bytes, sizeof bytes);
        if (strncmp(name, path, length) != 0 || (name[length] && name[length] != '/')) continue;
        const int file = name[length] ? -1 : store_file(-1);
        if (file >= 0) RAW(pwrite64, file, contents, bytes, 0);
        record_change(path, file < 0 ? FOLDER : WRITTEN, file, file < 0 ? 0755 : 0644);
        return;
    }
}
