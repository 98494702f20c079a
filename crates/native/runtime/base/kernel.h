/* System calls that the runtime makes for itself. */
#ifndef CORDON_KERNEL_H
#define CORDON_KERNEL_H

#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>

/* Calls the kernel directly, so that neither `errno` nor the wrappers see the call.
 * An error is returned as a negative number. */
static inline long kernel(long number, long a, long b, long c, long d) {
    register long fourth __asm__("r10") = d;
    __asm__ volatile("syscall"
                     : "+a"(number)
                     : "D"(a), "S"(b), "d"(c), "r"(fourth)
                     : "rcx", "r11", "memory");
    return number;
}

enum { SECOND_NS = 1000000000 };

static inline uint64_t now_ns(void) {
    struct timespec now = {0};
    kernel(SYS_clock_gettime, CLOCK_MONOTONIC, (long)&now, 0, 0);
    return (uint64_t)now.tv_sec * SECOND_NS + now.tv_nsec;
}

/* This makes no system call, and is only as exact as the kernel's tick. */
static inline uint64_t now_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
    return (uint64_t)time.tv_sec * 1000 + (uint64_t)time.tv_nsec / 1000000;
}

#endif
