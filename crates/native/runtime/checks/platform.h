/* Locks and memory for the checks. They go straight to the kernel, because `malloc` is built on them, and
 * because contain/ wraps the C library's locks. */
#ifndef CORDON_CHECKS_PLATFORM_H
#define CORDON_CHECKS_PLATFORM_H

#include <linux/futex.h>
#include <signal.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/single_threaded.h>
#include <sys/syscall.h>

#define LIKELY(condition) __builtin_expect(!!(condition), 1)
#define UNLIKELY(condition) __builtin_expect(!!(condition), 0)
/* A program that defines one of the C library's functions itself keeps its own definition. */
#define REPLACES_LIBC __attribute__((weak))
/* Checked code calls such a function from its cold paths, and saves no integer registers for it. */
#define COLD_ENTRY __attribute__((preserve_most))
/* The runtime is optimised as a whole, and such a function takes in all that it calls, unless that is `noinline`. */
#define FLAT __attribute__((flatten))

enum { PAGE_BYTES = 4096, HUGE_PAGE_BYTES = 2 << 20 };

static inline uintptr_t round_down(uintptr_t value, uintptr_t power_of_two) { return value & -power_of_two; }
static inline uintptr_t round_up(uintptr_t value, uintptr_t power_of_two) {
    return round_down(value + power_of_two - 1, power_of_two);
}
static inline size_t smaller(size_t a, size_t b) { return a < b ? a : b; }

/* Returns zeroed memory that costs nothing until it is touched, or NULL. */
static inline void *reserve(size_t bytes, int protection) {
    void *memory = mmap(NULL, bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    return memory == MAP_FAILED ? NULL : memory;
}

static inline void nap(long nanoseconds) {
    long result = SYS_nanosleep, duration[] = {0, nanoseconds};
    __asm__ volatile("syscall" : "+a"(result) : "D"(duration), "S"(NULL) : "rcx", "r11", "memory");
}

static inline uint64_t exchange_signal_mask(long how, uint64_t mask) {
    long result = SYS_rt_sigprocmask;
    uint64_t earlier = 0;
    __asm__ volatile("mov $8, %%r10d; syscall" : "+a"(result) : "D"(how), "S"(&mask), "d"(&earlier) : "rcx", "r10", "r11", "memory");
    return earlier;
}

/* Between these two no handler runs, so none can wait for this thread's lock, or jump away from it. SIGSYS stays open,
 * because a filter may trap a system call. */
static inline uint64_t hold_signals(void) { return exchange_signal_mask(SIG_BLOCK, ~(1UL << (SIGSYS - 1))); }
static inline void release_signals(uint64_t earlier) { exchange_signal_mask(SIG_SETMASK, earlier); }

/* 0 is unlocked, 1 is locked, and 2 is locked with waiters. */
typedef uint32_t cordon_lock;

static inline void futex(cordon_lock *word, long operation, long value) {
    long result = SYS_futex;
    __asm__ volatile("xor %%r10d, %%r10d; syscall"
                     : "+a"(result)
                     : "D"(word), "S"(operation), "d"(value)
                     : "rcx", "r10", "r11", "memory");
}

static inline bool try_lock(cordon_lock *word) {
    return __atomic_compare_exchange_n(word, &(uint32_t){0}, 1, false, __ATOMIC_ACQUIRE, __ATOMIC_RELAXED);
}

/* No thread is created while a lock is held, so a program with one thread needs no atomic instruction. */
static inline void lock(cordon_lock *word) {
    if (__libc_single_threaded) {
        __atomic_signal_fence(__ATOMIC_SEQ_CST);
        return;
    }
    if (LIKELY(try_lock(word))) return;
    while (__atomic_exchange_n(word, 2, __ATOMIC_ACQUIRE)) futex(word, FUTEX_WAIT_PRIVATE, 2);
}

static inline void unlock(cordon_lock *word) {
    __atomic_signal_fence(__ATOMIC_SEQ_CST);
    if (!__atomic_load_n(word, __ATOMIC_RELAXED)) return;
    if (UNLIKELY(__atomic_exchange_n(word, 0, __ATOMIC_RELEASE) == 2)) futex(word, FUTEX_WAKE_PRIVATE, 1);
}

#endif
