/* Starts a new sidecar, with new files, once the sidecar and its standby have both been killed.
 *
 * Nothing can write the old table again, because it is sealed. The new sidecar has only the rights that this process
 * has now. journal/bugs/killed-sidecar.md has the reasons. */
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include "live.h"

enum { WORDS_MAX = 16, STACK_BYTES = 16 << 10 };

static struct confinement {
    dev_t root_device;
    ino_t root_inode;
    long filters;
} at_start;

static struct confinement confinement(void) {
    static const char key[] = "\nSeccomp_filters:";
    static char status[4096];
    struct stat root = {0};
    long file = kernel(SYS_openat, AT_FDCWD, (long)"/proc/thread-self/status", O_RDONLY | O_CLOEXEC, 0);
    if (file < 0) return (struct confinement){0};
    long length = kernel(SYS_read, file, (long)status, sizeof status - 1, 0);
    kernel(SYS_close, file, 0, 0, 0);
    kernel(SYS_newfstatat, AT_FDCWD, (long)"/", (long)&root, 0);
    status[length > 0 ? length : 0] = 0;
    const char *line = strstr(status, key);
    return (struct confinement){root.st_dev, root.st_ino, line ? strtol(line + strlen(key), NULL, 10) : -1};
}

void cordon_note_confinement(void) { at_start = confinement(); }

/* A library may have given the name `clone` to something else. */
__typeof__(clone) cordon_library_clone __asm__("__clone");

/* Runs `work` in a child that shares this memory, and waits for its end. */
static void run_child(int (*work)(void *), char *stack, int files[2]) {
    int child = cordon_library_clone(work, stack + STACK_BYTES, CLONE_VM | CLONE_VFORK, files);
    if (child > 0) kernel(SYS_wait4, child, 0, __WALL, 0);
}

static int become_sidecar(void *argument) {
    const int *files = argument;
    const char *words[WORDS_MAX + 1] = {0}, *word = cordon_table->command;
    for (size_t count = 0; *word && count < WORDS_MAX; word += strlen(word) + 1) words[count++] = word;
    /* The table has the lower number, so neither copy replaces the other file. */
    kernel(SYS_dup2, files[0], STDIN_FILENO, 0, 0);
    kernel(SYS_dup2, files[1], STDOUT_FILENO, 0, 0);
    kernel(SYS_fcntl, STDIN_FILENO, F_SETFD, 0, 0);
    kernel(SYS_fcntl, STDOUT_FILENO, F_SETFD, 0, 0);
    kernel(SYS_close, STDERR_FILENO, 0, 0, 0); /* By now it may be a client. */
    return (int)kernel(SYS_execve, (long)words[0], (long)words, (long)environ, 0);
}

/* A child that executes a program ends with SIGCHLD, which the server might take for a worker's. This one does not. */
static int await_sidecar(void *files) {
    static _Alignas(16) char stack[STACK_BYTES];
    run_child(become_sidecar, stack, files);
    return 0;
}

void cordon_start_sidecar(int files[2]) {
    static _Alignas(16) char stack[STACK_BYTES];
    /* A filter may kill the process for trying, and under another root the path may name any program. */
    files[0] = files[1] = -1;
    if (cordon_has_own_filter) return;
    struct confinement now = confinement();
    if (memcmp(&now, &at_start, sizeof now) != 0) return;
    files[0] = (int)kernel(SYS_memfd_create, (long)"cordon-table", MFD_CLOEXEC | MFD_ALLOW_SEALING, 0, 0);
    files[1] = (int)kernel(SYS_memfd_create, (long)"cordon-mailbox", MFD_CLOEXEC | MFD_ALLOW_SEALING, 0, 0);
    if (files[0] < 0 || kernel(SYS_flock, files[1], LOCK_EX, 0, 0) < 0) return;

    const struct cordon_rules *rules = &cordon_table->halves[cordon_table->generation % 2];
    int32_t pid = (int32_t)kernel(SYS_getpid, 0, 0, 0, 0);
    kernel(SYS_pwrite64, files[0], (long)(rules + 1) - rules->encoded_bytes, rules->encoded_bytes, 0);
    kernel(SYS_pwrite64, files[1], (long)&pid, sizeof pid, offsetof(struct cordon_mailbox, pids));
    uint64_t all = UINT64_MAX, mask = 0;
    kernel(SYS_rt_sigprocmask, SIG_SETMASK, (long)&all, (long)&mask, sizeof mask);
    run_child(await_sidecar, stack, files);
    kernel(SYS_rt_sigprocmask, SIG_SETMASK, (long)&mask, 0, sizeof mask);
}
