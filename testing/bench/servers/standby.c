/* A prototype of undo with no log. Preloaded into a dormant server, it pays the least that such a design would: it forks a standby
 * every EPOCH_MS, and keeps the results of the calls that the standby would need to run again. Nothing is ever run again. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { TAPE_BYTES = 64 << 20 };
static char *tape;
static size_t used;

static long keep(long result, const void *bytes, size_t unit) {
    const size_t size = result > 0 ? result * unit : 0;
    if (!tape || used + size + sizeof result > TAPE_BYTES) return result;
    used = (char *)mempcpy(mempcpy(tape + used, &result, sizeof result), bytes, size) - tape;
    return result;
}

static void renew_standby(void) {
    static long standby, forked_ms;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
    const long now_ms = now.tv_sec * 1000 + now.tv_nsec / 1000000;
    if (now_ms - forked_ms < EPOCH_MS) return;
    if (!tape) tape = mmap(NULL, TAPE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (standby) kill((pid_t)standby, SIGKILL), waitpid((pid_t)standby, NULL, __WALL);
    /* With one table of descriptors, the standby keeps no connection open. */
    standby = syscall(SYS_clone, CLONE_FILES, 0, 0, 0, 0);
    if (!standby) for (prctl(PR_SET_PDEATHSIG, SIGKILL);;) syscall(SYS_pause);
    forked_ms = now_ms;
    used = 0;
}

#define NEXT(name) ({ static __typeof__(name) *next; next ? next : (next = dlsym(RTLD_NEXT, #name)); })

int epoll_wait(int set, struct epoll_event *events, int most, int timeout_ms) {
    const int count = NEXT(epoll_wait)(set, events, most, timeout_ms);
    if (count > 0) renew_standby();
    return (int)keep(count, events, sizeof *events);
}

ssize_t read(int from, void *to, size_t bytes) { return keep(NEXT(read)(from, to, bytes), to, 1); }
ssize_t recv(int from, void *to, size_t bytes, int flags) { return keep(NEXT(recv)(from, to, bytes, flags), to, 1); }
ssize_t pread64(int from, void *to, size_t bytes, off64_t at) { return keep(NEXT(pread64)(from, to, bytes, at), to, 1); }
