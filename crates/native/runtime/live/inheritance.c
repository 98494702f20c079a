/* Passes the table and the mailbox on to the server's workers, and to its next version.
 *
 * Many servers close every descriptor before they execute a program, so these stay open whatever the program
 * asks. The mailbox holds clients' input, so the pair survives only the execution of a program with this runtime. The
 * table cannot be written, so every program inherits a spare copy, which arms a worker behind a shell or a wrapper. */
#include <elf.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <spawn.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <unistd.h>

#include "../base/kept.h"
#include "../base/next.h"
#include "live.h"

static char *append_number(char *end, unsigned number) {
    unsigned unit = 1;
    while (number / unit >= 10) unit *= 10;
    for (; unit; unit /= 10) *end++ = (char)('0' + number / unit % 10);
    *end = 0;
    return end;
}

/* Returns 0 if the process has no parent, or /proc does not say. */
static unsigned parent_of(unsigned process) {
    char path[32], status[128] = "";
    stpcpy(append_number(stpcpy(path, "/proc/"), process), "/stat");
    long file = kernel(SYS_openat, AT_FDCWD, (long)path, O_RDONLY | O_CLOEXEC, 0);
    if (file < 0) return 0;
    kernel(SYS_read, file, (long)status, sizeof status - 1, 0);
    kernel(SYS_close, file, 0, 0, 0);
    const char *name_end = strrchr(status, ')');
    return name_end ? (unsigned)strtoul(name_end + strlen(") S"), NULL, 10) : 0;
}

void cordon_reopen_spare(void) {
    enum { ANCESTORS_MAX = 64 };
    static const char table_name[] = "/memfd:cordon-table (deleted)";
    if (kernel(SYS_fcntl, LAST, F_GETFD, 0, 0) >= 0) return;
    unsigned ancestor = (unsigned)kernel(SYS_getppid, 0, 0, 0, 0);
    for (int count = 0; ancestor && count < ANCESTORS_MAX; count++, ancestor = parent_of(ancestor)) {
        char path[32], name[sizeof table_name + 1] = "";
        append_number(stpcpy(append_number(stpcpy(path, "/proc/"), ancestor), "/fd/"), LAST);
        /* Opening any other file, such as a pipe or a device, could have an effect. */
        kernel(SYS_readlinkat, AT_FDCWD, (long)path, (long)name, sizeof table_name);
        if (strcmp(name, table_name) != 0) continue;
        long file = kernel(SYS_openat, AT_FDCWD, (long)path, O_RDWR | O_CLOEXEC, 0);
        if (file < 0 || file == LAST) return;
        cordon_copy_if_free(file, LAST);
        kernel(SYS_close, file, 0, 0, 0);
        return;
    }
}

/* The sidecar has both files under the same numbers. Its id may name another process here, which would lack the table. */
void cordon_reopen_mailbox(const struct cordon_table *table) {
    char path[32];
    char *last = stpcpy(append_number(stpcpy(path, "/proc/"), table->generation >> 32 & FUTEX_TID_MASK), "/fd/");
    struct stat its_table = {0};
    append_number(last, FIRST);
    if (kernel(SYS_fcntl, MAILBOX, F_GETFD, 0, 0) >= 0) return;
    if (kernel(SYS_newfstatat, AT_FDCWD, (long)path, (long)&its_table, 0) || !cordon_is_kept_file(FIRST, &its_table)) return;
    append_number(last, MAILBOX);
    long file = kernel(SYS_openat, AT_FDCWD, (long)path, O_RDWR | O_CLOEXEC, 0);
    if (file < 0 || file == MAILBOX) return;
    cordon_copy_if_free(file, MAILBOX);
    kernel(SYS_close, file, 0, 0, 0);
}

int cordon_live_close_range(unsigned first, unsigned last, int flags) {
    for (unsigned kept = FIRST; kept <= LAST; kept++) {
        if (kept < first || kept > last || !cordon_live_keeps((int)kept)) continue;
        if (first < kept && NEXT(close_range)(first, kept - 1, flags)) return -1;
        if (kept == last) return 0;
        first = kept + 1;
    }
    return NEXT(close_range)(first, last, flags);
}

WRAPPER int close_range(unsigned first, unsigned last, int flags) { return cordon_live_close_range(first, last, flags); }

WRAPPER void closefrom(int first) {
    int saved_errno = errno;
    for (first = first < 0 ? 0 : first; cordon_table && first <= LAST; first++)
        if (!cordon_live_keeps(first)) close(first);
    errno = saved_errno;
    NEXT(closefrom)(first);
}

WRAPPER int posix_spawn_file_actions_addclose(posix_spawn_file_actions_t *actions, int descriptor) {
    return cordon_live_keeps(descriptor) ? 0 : NEXT(posix_spawn_file_actions_addclose)(actions, descriptor);
}

WRAPPER int posix_spawn_file_actions_addclosefrom_np(posix_spawn_file_actions_t *actions, int first) {
    /* The C library refuses any number beyond the limit, which the program may have lowered. */
    bool spares = first >= 0 && cordon_table && sysconf(_SC_OPEN_MAX) > LAST + 1;
    for (; spares && first <= LAST; first++) {
        int error = posix_spawn_file_actions_addclose(actions, first);
        if (error) return error;
    }
    return NEXT(posix_spawn_file_actions_addclosefrom_np)(actions, first);
}

static bool read_at(long file, void *to, size_t bytes, uint64_t offset) {
    return kernel(SYS_pread64, file, (long)to, (long)bytes, (long)offset) == (long)bytes;
}

static bool file_has_runtime(long file) {
    Elf64_Ehdr header = {0};
    Elf64_Shdr section = {0};
    char format[sizeof CORDON_SHARED_FORMAT] = "";
    if (!read_at(file, &header, sizeof header, 0) || memcmp(header.e_ident, ELFMAG, SELFMAG) != 0) return false;
    for (size_t at = 0; at < header.e_shnum; at++) {
        if (!read_at(file, &section, sizeof section, header.e_shoff + at * sizeof section)) break;
        if (section.sh_size != sizeof format || !read_at(file, format, sizeof format, section.sh_offset)) continue;
        if (!memcmp(format, CORDON_SHARED_FORMAT, sizeof format)) return true;
    }
    return false;
}

static bool has_runtime(int folder, const char *path) {
    long file = kernel(SYS_openat, folder, (long)path, O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY, 0);
    bool has = file >= 0 && file_has_runtime(file);
    if (file >= 0) kernel(SYS_close, file, 0, 0, 0);
    return has;
}

/* Searches the PATH as `execvp` will. */
static bool finds_runtime(const char *name) {
    if (strchr(name, '/')) return has_runtime(AT_FDCWD, name);
    const char *folders = getenv("PATH");
    for (const char *folder = folders ? folders : "/bin:/usr/bin", *end;; folder = end + 1) {
        char path[PATH_MAX];
        end = strchrnul(folder, ':');
        if (end - folder + strlen(name) + 1 < sizeof path) {
            stpcpy(stpcpy(mempcpy(path, folder, end - folder), end == folder ? "" : "/"), name);
            if (kernel(SYS_faccessat, AT_FDCWD, (long)path, X_OK, 0) == 0) return has_runtime(AT_FDCWD, path);
        }
        if (!*end) return false;
    }
}

static void let_pair_through(bool is_inherited) {
    cordon_set_inherited(FIRST, is_inherited);
    cordon_set_inherited(MAILBOX, is_inherited);
}

#define EXECUTE(is_heir, call)                                   \
    if (cordon_table && (is_heir)) {                             \
        let_pair_through(true);                                  \
        int result = call;                                       \
        let_pair_through(false);                                 \
        return result;                                           \
    }                                                            \
    const struct cordon_limits wide = cordon_limits_hand_over(); \
    int result = call;                                           \
    cordon_limits_take_back(wide);                               \
    return result;

WRAPPER int execve(const char *path, char *const words[], char *const environment[]) {
    EXECUTE(has_runtime(AT_FDCWD, path), NEXT(execve)(path, words, environment))
}

WRAPPER int execveat(int folder, const char *path, char *const words[], char *const environment[], int flags) {
    EXECUTE(*path ? has_runtime(folder, path) : file_has_runtime(folder),
            NEXT(execveat)(folder, path, words, environment, flags))
}

WRAPPER int execvpe(const char *name, char *const words[], char *const environment[]) {
    EXECUTE(finds_runtime(name), NEXT(execvpe)(name, words, environment))
}

WRAPPER int fexecve(int file, char *const words[], char *const environment[]) {
    EXECUTE(file_has_runtime(file), NEXT(fexecve)(file, words, environment))
}

/* Other threads may be starting other programs, so only the child may let the pair through. An action that copies a
 * descriptor onto itself does that. The program's own actions follow it in a private list, for which the C library has
 * no call. */
static int spawn_heir(__typeof__(posix_spawn) *spawn, pid_t *child, const char *path,
                      const posix_spawn_file_actions_t *given, const posix_spawnattr_t *attributes, char *const words[],
                      char *const environment[]) {
    struct action {
        uint64_t opaque[4];
    };
    posix_spawn_file_actions_t own;
    posix_spawn_file_actions_init(&own);
    for (int descriptor = FIRST; descriptor <= MAILBOX; descriptor++)
        if (cordon_live_keeps(descriptor)) posix_spawn_file_actions_adddup2(&own, descriptor, descriptor);
    if (!own.__used) return spawn(child, path, given, attributes, words, environment);
    int count = own.__used + (given ? given->__used : 0);
    struct action list[count];
    memcpy(list, own.__actions, own.__used * sizeof *list);
    if (count > own.__used) memcpy(list + own.__used, given->__actions, given->__used * sizeof *list);
    posix_spawn_file_actions_destroy(&own);
    const posix_spawn_file_actions_t all = {.__allocated = count, .__used = count, .__actions = (void *)list};
    return spawn(child, path, &all, attributes, words, environment);
}

#define WRAP_SPAWN(name, is_heir)                                                                               \
    WRAPPER int name(pid_t *child, const char *path, const posix_spawn_file_actions_t *actions,                 \
                     const posix_spawnattr_t *attributes, char *const words[], char *const environment[]) {     \
        if (!cordon_table || !(is_heir)) return NEXT(name)(child, path, actions, attributes, words, environment); \
        return spawn_heir(NEXT(name), child, path, actions, attributes, words, environment);                    \
    }
WRAP_SPAWN(posix_spawn, has_runtime(AT_FDCWD, path))
WRAP_SPAWN(posix_spawnp, finds_runtime(path))

WRAPPER int execv(const char *path, char *const words[]) { return execve(path, words, environ); }
WRAPPER int execvp(const char *name, char *const words[]) { return execvpe(name, words, environ); }

#define WRAP_LISTED(name, execute, environment)                                      \
    WRAPPER int name(const char *path, const char *first, ...) {                     \
        va_list rest;                                                                \
        size_t count = 2;                                                            \
        for (va_start(rest, first); va_arg(rest, char *);) count++;                  \
        va_end(rest);                                                                \
        char *words[count];                                                          \
        words[0] = (char *)first;                                                    \
        va_start(rest, first);                                                       \
        for (size_t at = 1; at < count; at++) words[at] = va_arg(rest, char *);      \
        int result = execute(path, words, environment);                              \
        va_end(rest);                                                                \
        return result;                                                               \
    }
WRAP_LISTED(execl, execve, environ)
WRAP_LISTED(execlp, execvpe, environ)
WRAP_LISTED(execle, execve, va_arg(rest, char **))
