/* Starts itself as a worker, in the way that `arguments[1]` names. A worker says what it has inherited. */
#include <fcntl.h>
#include <pthread.h>
#include <spawn.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

extern volatile uint64_t cordon_generation_page[];
static char *worker[] = {"./master", "worker", NULL};

static void spawn(char *words[], const posix_spawn_file_actions_t *actions) {
    pid_t child;
    if (posix_spawn(&child, words[0], actions, NULL, words, environ) || waitpid(child, NULL, 0) < 0) abort();
}

static void *spawn_many(void *words) {
    for (int round = 0; round < 50; round++) spawn((char **)words, NULL);
    return NULL;
}

static void race(void) {
    char *other[] = {"/bin/sh", "-c", "test ! -h /proc/self/fd/220 -a ! -h /proc/self/fd/221 || echo leaked", NULL};
    pthread_t threads[8];
    for (int at = 0; at < 8; at++) pthread_create(&threads[at], NULL, spawn_many, (void *)(at % 2 ? worker : other));
    for (int at = 0; at < 8; at++) pthread_join(threads[at], NULL);
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    if (!strcmp(way, "serve")) return getchar() == EOF;
    if (!strcmp(way, "worker")) {
        return printf("%s%s\n", cordon_generation_page[0] ? "table" : "", fcntl(221, F_GETFD) < 0 ? "" : " mailbox") < 0;
    }
    /* Another user cannot open the sidecar's files. */
    if (count > 2 && getuid() == 0 && setuid(65534)) abort();
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addclosefrom_np(&actions, 3);
    if (!strcmp(way, "closefrom")) return spawn(worker, &actions), 0;
    if (!strcmp(way, "race")) return race(), 0;
    for (int descriptor = 3; descriptor < 1024; descriptor++) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    if (!strcmp(way, "shell")) return spawn((char *[]){"/bin/sh", "-c", "./master worker", NULL}, NULL), 0;
    if (!strcmp(way, "wrapper"))
        return spawn((char *[]){"/bin/bash", "-c", "exec ./master worker 222<&-", NULL}, NULL), 0;
    if (!strcmp(way, "lasting")) {
        if (getchar() != EOF) spawn((char *[]){"/bin/bash", "-c", "exec ./master serve 222<&-", NULL}, NULL);
        return getchar() != EOF;
    }
    if (!strcmp(way, "close_range")) syscall(SYS_close_range, 3, ~0U, 0);
    if (!strcmp(way, "path")) return setenv("PATH", "/absent:.", 1) || execvp("other-name", worker);
    return execveat(AT_FDCWD, worker[0], worker, environ, 0);
}
