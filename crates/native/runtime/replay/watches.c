/* A start-up may watch files with inotify. Only the program could change one here, so until it does, a descriptor
 * that is never ready is exact. */
#include "replay.h"

#include <sys/eventfd.h>

enum { WATCHES_MAX = 16 };

static char watched[WATCHES_MAX][PATH_BYTES];
static unsigned watch_count;

static bool is_under(const char *path, const char *folder) {
    const size_t length = strlen(folder);
    return length && !strncmp(path, folder, length) && (length == 1 || !path[length] || path[length] == '/');
}

void note_if_watched(const char *path) {
    for (unsigned at = 0; at < watch_count && at < WATCHES_MAX; at++)
        if (is_under(path, watched[at])) tell(MESSAGE_REFUSED, SYS_inotify_add_watch, 0, -1);
}

static long answer_init(const struct call *call) {
    const long flags = call->number == SYS_inotify_init1 ? call->args[0] & (EFD_CLOEXEC | EFD_NONBLOCK) : 0;
    return replaying ? -ENOSYS : RAW(eventfd2, 0, flags);
}

static long answer_add_watch(const struct call *call) {
    const unsigned at = __atomic_fetch_add(&watch_count, 1, __ATOMIC_RELAXED);
    if (replaying || at >= WATCHES_MAX) return -ENOSYS;
    char *path = watched[at];
    long result = resolve(AT_FDCWD, (char *)call->args[1], path) ?: note_if_missing(path, stat_path(path, &(struct stat){0}));
    /* Further writes to a file that has been changed are not seen. */
    const struct change *change;
    for (unsigned nth = 0; !result && (change = change_at(nth)); nth++)
        if (change->kind == WRITTEN && is_under(change->path, path)) result = -ENOSYS;
    if (result) *path = 0;
    return result ?: (long)at + 1;
}

const struct diversion watch_calls[] = {
    {.number = SYS_inotify_init, answer_init},
    {.number = SYS_inotify_init1, answer_init},
    {.number = SYS_inotify_add_watch, answer_add_watch},
    {0},
};
