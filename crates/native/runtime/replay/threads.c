/* Carries the server's threads across the snapshot's fork.
 *
 * Each thread stops inside a signal handler, so the kernel has saved its registers on its own stack. A
 * replay starts a new kernel thread on that stack, with the same thread-local storage, and lets it return
 * from the handler. The C library keeps the old thread ids, so that a held mutex still has its owner. */
#include "replay.h"

#include <asm/prctl.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/prctl.h>

enum { THREADS_MAX = 512, REVIVAL_STACK_GAP = 512 };

static struct thread {
    long id_in_start_up, id;
    void *storage, *exit_word, *robust_list, *stack;
    size_t robust_list_size;
    void *resume[5];
} threads[THREADS_MAX];
/* The first of `threads` is the one that forks. */
static unsigned thread_count, frozen_count;

static void describe(struct thread *thread) {
    thread->id_in_start_up = RAW(gettid);
    RAW(arch_prctl, ARCH_GET_FS, &thread->storage);
    RAW(get_robust_list, 0, &thread->robust_list, &thread->robust_list_size);
    must(RAW(prctl, PR_GET_TID_ADDRESS, &thread->exit_word), "save a thread");
}

void freeze_other_threads(void) {
    static int ids[THREADS_MAX];
    /* In a session's snapshot, the C library may still have the id from before the first. */
    const long first_id = threads[0].id == RAW(gettid) ? threads[0].id_in_start_up : RAW(gettid);
    thread_count = 1, frozen_count = 0;
    describe(&threads[0]);
    threads[0].id_in_start_up = first_id;
    const size_t count = list_numbers("/proc/self/task", ids, THREADS_MAX);
    unsigned asked = 0;
    for (size_t at = 0; at < count; at++) {
        char path[64];
        /* A main thread that has called `pthread_exit` is still listed, but takes no signal. */
        const bool ended = strstr(read_text(strcat(numbered(path, "/proc/self/task/", ids[at]), "/stat")), ") Z ");
        if (!ended && ids[at] != RAW(gettid)) asked += !RAW(tgkill, RAW(getpid), ids[at], WAKE_SIGNAL);
    }
    unsigned frozen;
    while ((frozen = __atomic_load_n(&frozen_count, __ATOMIC_ACQUIRE)) < asked)
        RAW(futex, &frozen_count, FUTEX_WAIT_PRIVATE, frozen);
}

static __attribute__((noinline)) _Noreturn void stay_frozen(struct thread *thread) {
    thread->stack = (char *)__builtin_frame_address(0) - REVIVAL_STACK_GAP;
    __atomic_add_fetch(&frozen_count, 1, __ATOMIC_RELEASE);
    RAW(futex, &frozen_count, FUTEX_WAKE_PRIVATE, 1);
    for (;;) RAW(ppoll, NULL, 0, NULL);
}

void freeze_this_thread(void) {
    struct thread *thread = &threads[__atomic_fetch_add(&thread_count, 1, __ATOMIC_RELAXED)];
    describe(thread);
    if (!__builtin_setjmp(thread->resume)) stay_frozen(thread);
}

static int resume(void *frozen) {
    struct thread *thread = frozen;
    RAW(set_robust_list, thread->robust_list, thread->robust_list_size);
    __builtin_longjmp(thread->resume, 1);
}

void revive_threads(void) {
    threads[0].id = RAW(set_tid_address, threads[0].exit_word);
    RAW(set_robust_list, threads[0].robust_list, threads[0].robust_list_size);
    for (struct thread *thread = threads + 1; thread < threads + thread_count; thread++) {
        const int id = clone(resume, thread->stack, THREAD_FLAGS, thread, NULL, thread->storage, thread->exit_word);
        thread->id = must(id, "revive a thread");
    }
}

bool has_other_threads(void) { return thread_count > 1; }

long current_thread_id(long thread) {
    for (unsigned at = 0; at < thread_count; at++)
        if (threads[at].id_in_start_up == thread) return threads[at].id;
    return thread;
}
