/* Tells the sidecar of a crash, with its call stack, even while the program is dormant.
 *
 * The program's own handler may recover, or may end the process by any call. So a crash that reaches one is only noted, and
 * withdrawn if the handler returns or jumps. The sidecar reports a noted crash once its process has gone. */
#include <dlfcn.h>
#include <errno.h>
#include <execinfo.h>
#include <fcntl.h>
#include <limits.h>
#include <link.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <ucontext.h>

#include "../base/next.h"
#include "../base/registers.h"
#include "judge.h"

enum {
    /* Crashes use only the last few slots, so that a flood of them holds up no report of a fault. */
    CRASH_SLOTS = 4,
    /* The handler's own frames come before those of the crash. */
    CALLS_MAX = CORDON_CRASH_FRAMES_MAX + 12,
    STACK_BYTES = 64 << 10,
    ABORT_CODE_BYTES_MAX = 1024,
};

static bool can_unwind;
static char program[PATH_MAX];
static uint64_t started_s;
/* A program that has recovered once may fault on purpose all the time, so only its fatal crashes are reported. */
static bool has_recovered;
static __thread struct cordon_report *noted;
/* The noted crash may come of `abort`, which ends the process even if the handler returns. */
static __thread bool may_be_aborting;

/* The C library loads its unwinder at the first use. By the time of a crash the heap may be broken, or the root changed. */
__attribute__((constructor(101))) static void prepare_crash_reports(void) {
    if (!cordon_table) return;
    const int saved_errno = errno;
    can_unwind = backtrace(&(void *){NULL}, 1) == 1;
    /* A parent's seccomp filter may forbid the second way, so it is only for a path that would mislead the sidecar. */
    const char *given = (const char *)getauxval(AT_EXECFN);
    if (*given == '/' && strncmp(given, "/proc/", 6) != 0 && strncmp(given, "/dev/", 5) != 0) strncpy(program, given, sizeof program - 1);
    else kernel(SYS_readlinkat, AT_FDCWD, (long)"/proc/self/exe", (long)program, sizeof program - 1);
    started_s = (uint64_t)time(NULL);
    errno = saved_errno;
}

/* One thread unwinds at a time, on a stack of its own, since the handler's may be small. */
static atomic_flag is_busy = ATOMIC_FLAG_INIT;
static __thread bool is_unwinding;
static struct registers escape;
static void *calls[CALLS_MAX];

static void unwind(void) { backtrace(calls, CALLS_MAX); }

/* The crash may have spoiled the stack. Another thread's crash recurs once its own handler is back. */
static void on_spoiled_stack(int number) {
    (void)number;
    if (is_unwinding) cordon_restore_registers(&escape);
}

static __attribute__((noinline)) void find_calls(void) {
    static _Alignas(16) char stack[STACK_BYTES];
    static struct sigaction own_handler;
    static uint64_t own_mask;
    const uint64_t all_others = ~(1UL << (SIGSEGV - 1) | 1UL << (SIGSYS - 1));
    if (NEXT(sigaction)(SIGSEGV, &(struct sigaction){.sa_handler = on_spoiled_stack}, &own_handler)) return;
    kernel(SYS_rt_sigprocmask, SIG_SETMASK, (long)&all_others, (long)&own_mask, sizeof own_mask);
    is_unwinding = true;
    if (!cordon_save_registers(&escape)) cordon_call_on_stack(stack + STACK_BYTES, unwind);
    is_unwinding = false;
    NEXT(sigaction)(SIGSEGV, &own_handler, NULL);
    kernel(SYS_rt_sigprocmask, SIG_SETMASK, (long)&own_mask, 0, sizeof own_mask);
}

/* Returns false if the address is in no file. */
static bool describe(struct cordon_crash_frame *frame, char *code) {
    struct dl_find_object file;
    if (_dl_find_object(code, &file)) return false;
    const char *path = *file.dlfo_link_map->l_name ? file.dlfo_link_map->l_name : program;
    frame->address = (uintptr_t)code - file.dlfo_link_map->l_addr;
    *(char *)mempcpy(frame->path, path, strnlen(path, sizeof frame->path - 1)) = 0;
    return true;
}

static size_t write_frames(struct cordon_crash_frame *frames, char *code) {
    size_t count = describe(frames, code), at = 0;
    may_be_aborting = true;
    if (!can_unwind || atomic_flag_test_and_set(&is_busy)) return count;
    memset((void *)calls, 0, sizeof calls);
    find_calls();
    may_be_aborting = false;
    for (size_t each = 0; each < CALLS_MAX; each++) may_be_aborting |= (uintptr_t)calls[each] - (uintptr_t)NEXT(abort) < ABORT_CODE_BYTES_MAX;
    while (at < CALLS_MAX && calls[at] != code) at++;
    /* A call may be the last instruction of its function. */
    for (at++; at < CALLS_MAX && calls[at] && count < CORDON_CRASH_FRAMES_MAX; at++, count++)
        if (!describe(&frames[count], (char *)calls[at] - 1)) break;
    atomic_flag_clear(&is_busy);
    return count;
}

/* A child of a fork has its parent's note, and the sidecar may have given an old one's slot to another process. */
static bool settle_noted(uint32_t state) {
    struct cordon_report *report = noted;
    noted = NULL;
    return report && report->tally == kernel(SYS_getpid, 0, 0, 0, 0) &&
           atomic_compare_exchange_strong(&report->state, &(uint32_t){CORDON_CRASHING}, state);
}

void cordon_report_crash(int number, const void *context, bool is_fatal) {
    if (!cordon_mailbox || (!is_fatal && (has_recovered || noted))) return;
    /* A handler often ends with another signal, whose stack would say less. */
    if (settle_noted(CORDON_CRASHED)) return cordon_ring();
    for (size_t slot = CORDON_REPORTS - CRASH_SLOTS; slot < CORDON_REPORTS; slot++) {
        struct cordon_report *report = &cordon_mailbox->reports[slot];
        if (!atomic_compare_exchange_strong(&report->state, &(uint32_t){CORDON_FREE}, CORDON_WRITING)) continue;
        const int saved_errno = errno;
        struct cordon_crash *crash = (struct cordon_crash *)cordon_mailbox->transcripts[slot];
        crash->started_s = started_s;
        crash->signal = number;
        crash->frame_count = write_frames(crash->frames, (char *)((const ucontext_t *)context)->uc_mcontext.gregs[REG_RIP]);
        report->fault = (struct cordon_fault){0};
        report->tally = kernel(SYS_getpid, 0, 0, 0, 0);
        report->state = is_fatal ? CORDON_CRASHED : CORDON_CRASHING;
        noted = is_fatal ? NULL : report;
        errno = saved_errno;
        return cordon_ring();
    }
}

void cordon_withdraw_crash(void) {
    if (noted && settle_noted(CORDON_FREE)) has_recovered = true;
}

void cordon_note_handler_return(int number) {
    if (number != SIGABRT || !may_be_aborting) cordon_withdraw_crash();
}
