/* Lets one process run many requests, each from the same memory. A fork for each would cost forty times as much.
 *
 * Every writable page starts out protected. The first write to one saves it and unprotects it for good, and after each
 * request all the saved pages are copied back. Requests write much the same pages, so the faults soon stop.
 *
 * That restores everything only if the kernel's state is unchanged. So any system call by the program ends the process,
 * as does anything else that is unexpected, and the supervisor then gives the request a fork of its own. */
#include "replay.h"

#include "cordon_runtime.h"

#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/rseq.h>

#pragma weak cordon_check_crash
#pragma weak cordon_map_ahead

enum { RANGES_MAX = 4096, SAVED_PAGES_MAX = 2048, CONSTANT_PAGES_MAX = 8, HANDLER_STACK_BYTES = 64 << 10 };
/* The stack that a request may use, and the gap above that, in which the pages are copied back. */
enum { STACK_BYTES = 2 << 20, GAP_BYTES = 16 << 10 };

/* This has a mapping of its own, which is never protected or restored. */
static struct undoing {
    char contents[SAVED_PAGES_MAX][PAGE_BYTES];
    char constants[CONSTANT_PAGES_MAX][PAGE_BYTES];
    char handler_stack[HANDLER_STACK_BYTES];
    char *pages[SAVED_PAGES_MAX], *constant_pages[CONSTANT_PAGES_MAX];
    struct range {
        uintptr_t start, end;
    } ranges[RANGES_MAX];
    size_t page_count, constant_count, range_count;
    void *resume[5];
} __attribute__((aligned(PAGE_BYTES))) *undoing;

int own_maps = -1;

static bool is_writable(uintptr_t address) {
    const struct range *range = undoing->ranges, *end = range + undoing->range_count;
    while (range < end && (address < range->start || address >= range->end)) range++;
    return range < end;
}

void unprotect_undoably(char *page) {
    if (is_writable((uintptr_t)page)) return;
    for (size_t at = 0; at < undoing->constant_count; at++)
        if (undoing->constant_pages[at] == page) return;
    if (undoing->constant_count == CONSTANT_PAGES_MAX) RAW(exit_group, 0);
    memcpy(undoing->constants[undoing->constant_count], page, PAGE_BYTES);
    undoing->constant_pages[undoing->constant_count++] = page;
    if (RAW(mprotect, page, PAGE_BYTES, PROT_READ | PROT_WRITE) < 0) RAW(exit_group, 0);
}

static void save_page(uintptr_t address) {
    if (!is_writable(address) || undoing->page_count == SAVED_PAGES_MAX) RAW(exit_group, 0);
    char *page = (char *)(address & -(uintptr_t)PAGE_BYTES);
    memcpy(undoing->contents[undoing->page_count], page, PAGE_BYTES);
    undoing->pages[undoing->page_count++] = page;
    if (RAW(mprotect, page, PAGE_BYTES, PROT_READ | PROT_WRITE) < 0) RAW(exit_group, 0);
}

static void on_page_fault(int signal, siginfo_t *info, void *context) {
    enum { WAS_A_WRITE = 2 };
    const bool writes = ((ucontext_t *)context)->uc_mcontext.gregs[REG_ERR] & WAS_A_WRITE;
    if (info->si_code == SEGV_ACCERR && writes) return save_page((uintptr_t)info->si_addr);
    /* This abandons the request if a signature names the site. */
    cordon_check_crash(signal, context, false);
    RAW(exit_group, 0);
}

static void add_range(uintptr_t start, uintptr_t end) {
    if (undoing->range_count == RANGES_MAX) give_up("protect so many mappings");
    if (start < end) undoing->ranges[undoing->range_count++] = (struct range){start, end};
}

static void find_ranges(uintptr_t frame) {
    const uintptr_t own = (uintptr_t)undoing;
    const char *line = read_opened(own_maps);
    if (!*line) give_up("read its mappings");
    for (; *line; line = strchr(line, '\n') + 1) {
        uint64_t start;
        uint64_t end;
        next_field(&line, "", 16, &start);
        next_field(&line, "-", 16, &end);
        if (line[2] != 'w' || start == (uint64_t)world) continue;
        if (start <= frame && frame < end) {
            /* The lowest page stays protected, and so does whatever the stack grows by. */
            must(RAW(mprotect, start, PAGE_BYTES, PROT_READ), "protect its stack");
            add_range(start + PAGE_BYTES, (frame - GAP_BYTES) & -(uintptr_t)PAGE_BYTES);
            add_range((frame + GAP_BYTES) & -(uintptr_t)PAGE_BYTES, end);
        } else if (start <= own && own < end) {
            add_range(start, own);
            add_range(own + sizeof *undoing, end);
        } else {
            add_range(start, end);
        }
    }
}

static void forbid_calls(void) {
    const uint64_t caller = (uint64_t)after_raw_call;
    struct sock_filter filter[] = {
        LOAD(offsetof(struct seccomp_data, instruction_pointer)),
        JUMP(BPF_JEQ, (uint32_t)caller, 0, 6),
        LOAD(offsetof(struct seccomp_data, instruction_pointer) + 4),
        JUMP(BPF_JEQ, caller >> 32, 0, 4),
        LOAD(offsetof(struct seccomp_data, nr)),
        JUMP(BPF_JEQ, SYS_recvmsg, 5, 0),
        JUMP(BPF_JEQ, SYS_sendmsg, 4, 0),
        JUMP(BPF_JEQ, SYS_mprotect, 3, 0),
        LOAD(offsetof(struct seccomp_data, nr)),
        JUMP(BPF_JEQ, SYS_rt_sigreturn, 1, 0),
        JUMP(BPF_JEQ, SYS_exit_group, 0, 1),
        RETURN(SECCOMP_RET_ALLOW),
        RETURN(SECCOMP_RET_TRAP),
    };
    const struct sock_fprog program = {COUNT(filter), filter};
    must(RAW(seccomp, SECCOMP_SET_MODE_FILTER, 0, &program), "forbid system calls");
}

/* The kernel would log each process that a filter killed. */
static void on_forbidden_call(int signal) { RAW(exit_group, signal); }

void prepare_undoing(void) {
    cordon_map_ahead();
    const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    undoing = (void *)must(RAW(mmap, NULL, sizeof *undoing, PROT_READ | PROT_WRITE, flags, -1, 0), "save pages");
    const stack_t stack = {.ss_sp = undoing->handler_stack, .ss_size = HANDLER_STACK_BYTES};
    must(RAW(sigaltstack, &stack, NULL), "handle page faults");
    set_handler(SIGSEGV, (void *)on_page_fault);
    set_handler(SIGSYS, (void *)on_forbidden_call);
    set_signal_mask(0);

    const uintptr_t frame = (uintptr_t)__builtin_frame_address(0);
    (void)*(volatile char *)(frame - STACK_BYTES);
    find_ranges(frame);
    /* The kernel itself writes to this area whenever the thread has been preempted. */
    RAW(rseq, (char *)__builtin_thread_pointer() + __rseq_offset, sizeof(struct rseq), RSEQ_FLAG_UNREGISTER, RSEQ_SIG);
    /* Nothing watches this process between requests, so the kernel must limit what it can make writable. */
    must(RAW(setrlimit, RLIMIT_DATA, &((struct rlimit){4 * sizeof *undoing, 4 * sizeof *undoing})), "limit its memory");
    forbid_calls();
    for (const struct range *it = undoing->ranges; it < undoing->ranges + undoing->range_count; it++)
        must(RAW(mprotect, it->start, it->end - it->start, PROT_READ), "protect its memory");
}

__attribute__((noinline)) void run_below_gap(void (*work)(void)) {
    char gap[2 * GAP_BYTES];
    __asm__ volatile("" : : "r"(gap) : "memory");
    work();
    __asm__ volatile("" : : "r"(gap) : "memory");
}

bool run_undoably(void (*work)(void)) {
    /* A request may change the rounding mode, which is in no page. */
    _Alignas(16) char floating_point[512];
    volatile bool returned = false;
    __builtin_ia32_fxsave64(floating_point);
    if (!__builtin_setjmp(undoing->resume)) {
        run_below_gap(work);
        returned = true;
    }
    __builtin_ia32_fxrstor64(floating_point);
    return returned;
}

bool is_undoable(void) { return undoing; }

void abandon_request(void) { __builtin_longjmp(undoing->resume, 1); }

void undo_request(void) {
    for (size_t at = 0; at < undoing->page_count; at++) memcpy(undoing->pages[at], undoing->contents[at], PAGE_BYTES);
    while (undoing->constant_count) {
        const size_t at = --undoing->constant_count;
        memcpy(undoing->constant_pages[at], undoing->constants[at], PAGE_BYTES);
        if (RAW(mprotect, undoing->constant_pages[at], PAGE_BYTES, PROT_READ) < 0) RAW(exit_group, 0);
    }
}
