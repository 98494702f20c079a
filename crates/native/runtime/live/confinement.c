/* A program's seccomp filter lists the program's own system calls. Armed code makes a few more, and the first signature
 * would otherwise kill every such server at once. So those calls are allowed ahead of any filter that the program installs.
 * None of them opens anything, starts a process, makes memory executable, or reaches a new address on the network. */
#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdarg.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>

#include "../base/next.h"
#include "../checks/checks.h"
#include "cordon_undo.h"

/* The word of `struct seccomp_data` at `offset` must have `value` in the bits of `mask`. Zeros always hold. */
struct condition {
    uint32_t offset, mask, value;
};
#define LOW(argument) offsetof(struct seccomp_data, args[argument])
#define HIGH(argument) (LOW(argument) + sizeof(uint32_t))
enum { CONDITIONS_MAX = 2, STANDARD_ERROR = 2 };

static const struct own_call {
    uint32_t number;
    struct condition conditions[CONDITIONS_MAX];
} own_calls[] = {
    /* The heap, the shadow and the undo log. */
    {SYS_mmap, {{LOW(2), PROT_EXEC, 0}, {LOW(3), MAP_ANONYMOUS, MAP_ANONYMOUS}}},
    {SYS_mprotect, {{LOW(2), PROT_EXEC, 0}}},
    {SYS_mremap}, {SYS_munmap}, {SYS_madvise}, {SYS_getrusage},
    {SYS_prlimit64, {{LOW(2), UINT32_MAX, 0}, {HIGH(2), UINT32_MAX, 0}}},
    /* Locks, signals, and waiting for the committee. */
    {SYS_futex}, {SYS_sched_yield}, {SYS_nanosleep}, {SYS_restart_syscall}, {SYS_clock_gettime}, {SYS_getpid}, {SYS_gettid},
    {SYS_rt_sigaction}, {SYS_rt_sigprocmask}, {SYS_rt_sigreturn}, {SYS_sigaltstack},
    /* Recording input and containing faults, on descriptors that the program has already. */
    {SYS_recvfrom}, {SYS_recvmsg}, {SYS_poll}, {SYS_getsockopt}, {SYS_shutdown}, {SYS_lseek}, {SYS_fstat},
    {SYS_getpeername}, {SYS_getsockname}, {SYS_close},
    {SYS_newfstatat, {{LOW(3), AT_EMPTY_PATH, AT_EMPTY_PATH}}},
    {SYS_sendto, {{LOW(5), UINT32_MAX, 0}}},
    {SYS_ioctl, {{LOW(1), UINT32_MAX, FIONREAD}}},
    {SYS_fcntl, {{LOW(1), UINT32_MAX, F_GETFL}}},
    {SYS_fcntl, {{LOW(1), UINT32_MAX, F_GETFD}}},
    /* Ending a worker. */
    {SYS_write, {{LOW(0), UINT32_MAX, STANDARD_ERROR}}},
    {SYS_exit_group},
};
enum { OWN_CALL_COUNT = sizeof own_calls / sizeof *own_calls };

static struct sock_filter *add_test(struct sock_filter *at, struct condition condition, uint8_t skipped) {
    *at++ = (struct sock_filter)BPF_STMT(BPF_LD | BPF_W | BPF_ABS, condition.offset);
    *at++ = (struct sock_filter)BPF_STMT(BPF_ALU | BPF_AND | BPF_K, condition.mask);
    *at++ = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, condition.value, 0, skipped);
    return at;
}
enum { TEST_LENGTH = 3, CALL_LENGTH_MAX = (1 + CONDITIONS_MAX) * TEST_LENGTH + 1 };

static struct sock_filter *add_call(struct sock_filter *at, const struct own_call *call) {
    unsigned left = (call->conditions[0].mask != 0) + (call->conditions[1].mask != 0);
    at = add_test(at, (struct condition){offsetof(struct seccomp_data, nr), UINT32_MAX, call->number}, left * TEST_LENGTH + 1);
    while (left--) at = add_test(at, call->conditions[left], left * TEST_LENGTH + 1);
    *at++ = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
    return at;
}

/* The C library declares this with variable arguments, and always reads six. */
typedef long any_call(long number, long a, long b, long c, long d, long e, long f);
WRAPPER any_call cordon_syscall __asm__("syscall");

/* Both `prctl` and `seccomp` take the filter as their third argument. */
static __attribute__((noinline)) long install(long number, long first, long second, const struct sock_fprog *given) {
    struct sock_filter filter[TEST_LENGTH + OWN_CALL_COUNT * CALL_LENGTH_MAX + 1 + given->len], *end = filter + TEST_LENGTH;
    for (size_t at = 0; at < OWN_CALL_COUNT; at++) end = add_call(end, &own_calls[at]);
    filter[0] = (struct sock_filter)BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, arch));
    filter[1] = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AUDIT_ARCH_X86_64, 1, 0);
    filter[2] = (struct sock_filter)BPF_STMT(BPF_JMP | BPF_JA, end - filter - TEST_LENGTH);
    *end++ = (struct sock_filter)BPF_STMT(BPF_LD | BPF_IMM, 0);
    end = mempcpy(end, given->filter, given->len * sizeof *end);
    if (end - filter > BPF_MAXINSNS) cordon_give_up("cordon: this seccomp filter leaves no room for the runtime's own calls.\n");
    cordon_has_own_filter = true;
    return NEXT(syscall)(number, first, second, (long)&(struct sock_fprog){end - filter, filter}, 0L, 0L, 0L);
}

/* Libraries probe the kernel with filters that it must refuse. */
static bool is_filter(const struct sock_fprog *given) { return given && given->filter && given->len - 1U < BPF_MAXINSNS; }

long cordon_syscall(long number, long a, long b, long c, long d, long e, long f) {
    bool confines = number == SYS_seccomp ? (int)a == SECCOMP_SET_MODE_FILTER
                                          : number == SYS_prctl && (int)a == PR_SET_SECCOMP && b == SECCOMP_MODE_FILTER;
    if (confines && is_filter((const struct sock_fprog *)c)) return install(number, a, b, (const struct sock_fprog *)c);
    if (number == SYS_clone || number == SYS_clone3 || number == SYS_fork) cordon_poll(), cordon_undo_bare_fork();
    if (number == SYS_read || number == SYS_readv || number == SYS_recvfrom || number == SYS_recvmsg || number == SYS_recvmmsg)
        return cordon_bare_read(number, (int)a, (void *)b, c, d, e, f);
    if (number == SYS_close_range) return cordon_live_close_range(a, b, (int)c);
    if (number == SYS_close && cordon_live_keeps((int)a)) return 0;
    __attribute__((musttail)) return ((any_call *)NEXT(syscall))(number, a, b, c, d, e, f);
}

WRAPPER int prctl(int option, ...) {
    long words[4];
    va_list rest;
    va_start(rest, option);
    for (size_t at = 0; at < 4; at++) words[at] = va_arg(rest, long);
    va_end(rest);
    return (int)cordon_syscall(SYS_prctl, option, words[0], words[1], words[2], words[3], 0);
}
