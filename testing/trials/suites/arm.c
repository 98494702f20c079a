/* Preloaded into a test suite, this arms every check and the undo log in each program that `cordon cc` built, as in a
 * detector. Every fault goes ahead. The file LOG gets a line for each such program, and a backtrace for each site. */
#include <execinfo.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "cordon_runtime.h"

#pragma weak cordon_arm
#pragma weak cordon_contain_enable

enum { FRAMES_MAX = 12, SITES = 4096 };

static int open_log(void) { return (int)syscall(SYS_open, LOG, O_WRONLY | O_APPEND); }

void cordon_replay_arm(void) {
    cordon_contain_enable(true);
    cordon_arm(NULL, 0, true);
    const int log = open_log();
    syscall(SYS_write, log, "armed\n", sizeof "armed");
    syscall(SYS_close, log);
}

void cordon_replay_fault(const struct cordon_fault *fault) {
    static uint64_t logged[SITES];
    if (__atomic_exchange_n(&logged[fault->site % SITES], fault->site, __ATOMIC_RELAXED) == fault->site) return;
    const int log = open_log();
    void *frames[FRAMES_MAX];
    dprintf(log, "fault %lx of class %d, %s %lu bytes outside\n", fault->site, fault->kind,
            fault->write ? "writing" : "reading", fault->extent);
    backtrace_symbols_fd(frames, backtrace(frames, FRAMES_MAX), log);
    syscall(SYS_close, log);
}
