/* Diverts system calls with a seccomp filter that raises SIGSYS. Unlike a preloaded function, this also
 * catches the calls that the C library and its loader make for themselves.
 *
 * Every call that the kernel would refuse is diverted. If it has no answer, or its answer is ENOSYS, the program
 * may go where it never would on a real machine, and the supervisor is told. */
#include "replay.h"

#include <linux/seccomp.h>
#include <sched.h>
#include <stdarg.h>

/* A conditional jump spans at most this many instructions. */
enum { TESTS_MAX = 255, ANSWERS_MAX = 512 };

/* The filter lets through whatever is called from the one `syscall` instruction here. */
__asm__(".text\n"
        ".globl enter_kernel, after_raw_call\n"
        ".hidden enter_kernel, after_raw_call\n"
        ".type enter_kernel, @function\n"
        "enter_kernel:\n"
        "  .cfi_startproc\n"
        "  mov %rdi, %rax\n"
        "  mov %rsi, %rdi\n"
        "  mov %rdx, %rsi\n"
        "  mov %rcx, %rdx\n"
        "  mov %r8, %r10\n"
        "  mov %r9, %r8\n"
        "  mov 8(%rsp), %r9\n"
        "  syscall\n"
        "after_raw_call:\n"
        "  ret\n"
        "  .cfi_endproc\n");

__attribute__((visibility("hidden"))) long enter_kernel(long number, long a, long b, long c, long d, long e, long f);

/* Only the supervisor could be holding up such a call, since no call that sleeps needs its consent. */
static bool needs_consent(long number) { return number == SYS_memfd_create || (number < CALL_NUMBERS && settings.may_be_refused[number]); }

long raw_call(long number, long a, long b, long c, long d, long e, long f) {
    long result;
    do result = enter_kernel(number, a, b, c, d, e, f);
    while (result == -EINTR && needs_consent(number));
    return result;
}

/* A new thread is not diverted, and unlike `pthread_create` this function blocks no signal. */
int library_clone(int (*work)(void *), void *stack, int flags, void *argument, ...) __asm__("__clone");

EXPORTED int clone(int (*work)(void *), void *stack, int flags, void *argument, ...) {
    va_list rest;
    va_start(rest, argument);
    void *parent_word = va_arg(rest, void *), *storage = va_arg(rest, void *), *child_word = va_arg(rest, void *);
    va_end(rest);
    int result;
    do result = library_clone(work, stack, flags, argument, parent_word, storage, child_word);
    while (result < 0 && errno == EINTR);
    return result;
}

static long (*answers[ANSWERS_MAX])(const struct call *call);

long pass_on(const struct call *call) {
    const long *args = call->args;
    return raw_call(call->number, args[0], args[1], args[2], args[3], args[4], args[5]);
}

long succeed(const struct call *call) {
    (void)call;
    return 0;
}

/* The C library tries `clone3` for a thread or another program, and then does the same with `clone`. */
static bool has_fallback(const struct call *call) {
    return call->number == SYS_clone3 && call->args[0] && *(uint64_t *)call->args[0] & CLONE_VM;
}

static void on_diverted_call(int signal, siginfo_t *info, void *context) {
    (void)signal;
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    unsigned number = info->si_syscall;
    if (info->si_code <= 0) return;
    const struct call call = {number,
                              {registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                               registers[REG_R10], registers[REG_R8], registers[REG_R9]},
                              context};
    registers[REG_RAX] = number < ANSWERS_MAX && answers[number] ? admit_descriptors(&call, answers[number](&call)) : -ENOSYS;
    if (registers[REG_RAX] == -ENOSYS && !has_fallback(&call)) tell(MESSAGE_REFUSED, number, 0, -1);
}

/* These put a test before `at`, and return its start. A diverted call jumps to TESTS_MAX, and any other just before. */
static size_t prepend_mask(struct sock_filter *filter, size_t at, const struct diversion *diversion) {
    const size_t distance = TESTS_MAX - at;
    filter[--at] = JUMP(BPF_JSET, diversion->mask, distance, distance - 1);
    filter[--at] = JUMP(BPF_JSET, diversion->unless, distance, 0);
    filter[--at] = LOAD(offsetof(struct seccomp_data, args) + sizeof(long) * diversion->argument);
    filter[--at] = JUMP(BPF_JEQ, diversion->number, 0, 3);
    return at;
}

static size_t prepend_direct(struct sock_filter *filter, size_t at, unsigned number) {
    must(at <= 1 ? -E2BIG : 0, "list the calls that it leaves to the kernel");
    filter[at - 1] = JUMP(BPF_JEQ, number, TESTS_MAX - at - 1, 0);
    return at - 1;
}

void divert_calls(void) {
    const struct diversion *const lists[] = {file_calls,   id_calls,      identity_calls, limit_calls,  memory_calls,
                                             number_calls, process_calls, request_calls,  segment_calls, socket_calls,
                                             timer_calls,  user_calls,    wait_calls,     watch_calls};
    struct sock_filter filter[TESTS_MAX + 6];
    size_t first = TESTS_MAX, at = TESTS_MAX;
    filter[--first] = RETURN(SECCOMP_RET_ALLOW);
    filter[--first] = JUMP(BPF_JA, 1, 0, 0);
    for (size_t list = 0; list < COUNT(lists); list++) {
        for (const struct diversion *diversion = lists[list]; diversion->answer; diversion++) {
            answers[diversion->number] = diversion->answer;
            if (diversion->mask) first = prepend_mask(filter, first, diversion);
        }
    }
    for (unsigned number = 0; number < ANSWERS_MAX; number++)
        if (!settings.may_be_refused[number] && !answers[number]) first = prepend_direct(filter, first, number);
    filter[--first] = LOAD(offsetof(struct seccomp_data, nr));
    const uint64_t caller = (uint64_t)after_raw_call;
    filter[at++] = LOAD(offsetof(struct seccomp_data, instruction_pointer));
    filter[at++] = JUMP(BPF_JEQ, (uint32_t)caller, 0, 2);
    filter[at++] = LOAD(offsetof(struct seccomp_data, instruction_pointer) + 4);
    filter[at++] = JUMP(BPF_JEQ, caller >> 32, 1, 0);
    filter[at++] = RETURN(SECCOMP_RET_TRAP);
    filter[at++] = RETURN(SECCOMP_RET_ALLOW);

    /* The handler blocks no signal, so the server's signals interrupt a diverted wait as usual. */
    const struct sigaction action = {.sa_sigaction = on_diverted_call, .sa_flags = SA_SIGINFO | SA_NODEFER};
    sigaction(SIGSYS, &action, NULL);
    const struct sock_fprog program = {at - first, filter + first};
    must(RAW(seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program), "divert system calls");
}
