/* Passes the table and the mailbox on to the server's next version, and to no other program.
 *
 * Many servers close every descriptor before they execute themselves, so these two stay open whatever the program
 * asks. But the mailbox holds clients' input, so they survive only the execution of a program with this runtime. */
#include <elf.h>
#include <errno.h>
#include <fcntl.h>
#include <spawn.h>
#include <stdarg.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <unistd.h>

#include "../contain/next.h"
#include "live.h"

enum { FIRST = CORDON_TABLE_DESCRIPTOR, LAST = FIRST + 1 };

static struct stat files[LAST - FIRST + 1];

/* The program may still have replaced it, with `dup2` or a bare system call. */
bool cordon_live_keeps(int descriptor) {
    struct stat file = {0};
    if (descriptor < FIRST || descriptor > LAST || !cordon_table) return false;
    kernel(SYS_fstat, descriptor, (long)&file, 0, 0);
    return file.st_dev == files[descriptor - FIRST].st_dev && file.st_ino == files[descriptor - FIRST].st_ino;
}

static void set_flags(int flags) {
    for (int descriptor = FIRST; descriptor <= LAST; descriptor++)
        if (cordon_live_keeps(descriptor)) kernel(SYS_fcntl, descriptor, F_SETFD, flags, 0);
}

void cordon_keep_descriptors(void) {
    for (int descriptor = FIRST; descriptor <= LAST; descriptor++)
        kernel(SYS_fstat, descriptor, (long)&files[descriptor - FIRST], 0, 0);
    set_flags(FD_CLOEXEC);
}

void cordon_keep_instead(int descriptor, int file) {
    kernel(SYS_dup3, file, descriptor, O_CLOEXEC, 0);
    kernel(SYS_fstat, descriptor, (long)&files[descriptor - FIRST], 0, 0);
}

WRAPPER int close_range(unsigned first, unsigned last, int flags) {
    for (unsigned kept = FIRST; kept <= LAST; kept++) {
        if (kept < first || kept > last || !cordon_live_keeps((int)kept)) continue;
        if (first < kept && NEXT(close_range)(first, kept - 1, flags)) return -1;
        if (kept == last) return 0;
        first = kept + 1;
    }
    return NEXT(close_range)(first, last, flags);
}

WRAPPER void closefrom(int first) {
    int saved_errno = errno;
    for (first = first < 0 ? 0 : first; cordon_table && first <= LAST; first++)
        if (!cordon_live_keeps(first)) close(first);
    errno = saved_errno;
    NEXT(closefrom)(first);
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

static bool has_runtime(const char *path) {
    long file = kernel(SYS_openat, AT_FDCWD, (long)path, O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY, 0);
    bool has = file >= 0 && file_has_runtime(file);
    if (file >= 0) kernel(SYS_close, file, 0, 0, 0);
    return has;
}

/* A name that is to be found on the PATH counts if it is this program's own. */
static bool finds_runtime(const char *name) {
    return strchr(name, '/') ? has_runtime(name) : !strcmp(name, basename((const char *)getauxval(AT_EXECFN)));
}

#define START(is_heir, call)                     \
    if (!cordon_table || !(is_heir)) return call; \
    set_flags(0);                                \
    int result = call;                           \
    set_flags(FD_CLOEXEC);                       \
    return result;

#define EXECUTE(is_heir, call)                                     \
    if (cordon_table && (is_heir)) {                               \
        START(true, call)                                          \
    }                                                              \
    const struct cordon_limits wide = cordon_limits_hand_over();   \
    int result = call;                                             \
    cordon_limits_take_back(wide);                                 \
    return result;

WRAPPER int execve(const char *path, char *const words[], char *const environment[]) {
    EXECUTE(has_runtime(path), NEXT(execve)(path, words, environment))
}

WRAPPER int execvpe(const char *name, char *const words[], char *const environment[]) {
    EXECUTE(finds_runtime(name), NEXT(execvpe)(name, words, environment))
}

WRAPPER int fexecve(int file, char *const words[], char *const environment[]) {
    EXECUTE(file_has_runtime(file), NEXT(fexecve)(file, words, environment))
}

WRAPPER int posix_spawn(pid_t *child, const char *path, const posix_spawn_file_actions_t *actions,
                        const posix_spawnattr_t *attributes, char *const words[], char *const environment[]) {
    START(has_runtime(path), NEXT(posix_spawn)(child, path, actions, attributes, words, environment))
}

WRAPPER int posix_spawnp(pid_t *child, const char *name, const posix_spawn_file_actions_t *actions,
                         const posix_spawnattr_t *attributes, char *const words[], char *const environment[]) {
    START(finds_runtime(name), NEXT(posix_spawnp)(child, name, actions, attributes, words, environment))
}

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
