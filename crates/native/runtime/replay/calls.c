/* Diverts system calls with a seccomp filter that raises SIGSYS. Unlike a preloaded function, this also
 * catches the calls that the C library and its loader make for themselves. */
#include "replay.h"

#include <linux/seccomp.h>

/* A conditional jump spans at most this many instructions. */
enum { TESTS_MAX = 255, CALL_NUMBERS = 512 };

/* The filter lets through whatever is called from the one `syscall` instruction here. */
__asm__(".text\n"
        ".globl raw_call, after_raw_call\n"
        ".hidden raw_call, after_raw_call\n"
        ".type raw_call, @function\n"
        "raw_call:\n"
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

static long (*answers[CALL_NUMBERS])(const struct call *call);

long pass_on(const struct call *call) {
    const long *args = call->args;
    return raw_call(call->number, args[0], args[1], args[2], args[3], args[4], args[5]);
}

long succeed(const struct call *call) {
    (void)call;
    return 0;
}

static void on_diverted_call(int signal, siginfo_t *info, void *context) {
    (void)signal;
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    unsigned number = info->si_syscall;
    if (info->si_code <= 0 || number >= CALL_NUMBERS || !answers[number]) return;
    const struct call call = {number,
                              {registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                               registers[REG_R10], registers[REG_R8], registers[REG_R9]},
                              context};
    registers[REG_RAX] = answers[number](&call);
}

/* Puts the test for one call before `at`, and returns its start. A diverted call jumps to TESTS_MAX. */
static size_t prepend_test(struct sock_filter *filter, size_t at, const struct diversion *diversion) {
    must(at <= 3 ? -E2BIG : 0, "list the diverted calls");
    const size_t distance = TESTS_MAX - at;
    if (diversion->mask) {
        filter[--at] = JUMP(BPF_JSET, diversion->mask, distance, distance - 1);
        filter[--at] = LOAD(offsetof(struct seccomp_data, args) + sizeof(long) * diversion->argument);
        filter[--at] = JUMP(BPF_JEQ, diversion->number, 0, 2);
    } else {
        filter[--at] = JUMP(BPF_JEQ, diversion->number, distance, 0);
    }
    return at;
}

void divert_calls(void) {
    const struct diversion *const lists[] = {file_calls,   identity_calls, process_calls, request_calls,
                                             socket_calls, timer_calls,    wait_calls};
    struct sock_filter filter[TESTS_MAX + 6];
    size_t first = TESTS_MAX, at = TESTS_MAX;
    filter[--first] = RETURN(SECCOMP_RET_ALLOW);
    for (size_t list = 0; list < COUNT(lists); list++) {
        for (const struct diversion *diversion = lists[list]; diversion->answer; diversion++) {
            answers[diversion->number] = diversion->answer;
            first = prepend_test(filter, first, diversion);
        }
    }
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
