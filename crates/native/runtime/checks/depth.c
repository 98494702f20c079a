/* Recursion that is about to exhaust the stack. Which function happens to reach the end varies from run to run, so
 * the fault is named after the functions that repeat among the calls that lead there. */
#include <pthread.h>
#include <sys/auxv.h>
#include <sys/resource.h>

#include "checks.h"

/* The fault is raised this far from the end, to leave room for judging and containing it. */
enum { MARGIN_BYTES_MAX = 128 << 10, CALLERS_MAX = 32 };

/* A checked function calls `cordon_check_depth` if it starts below this. At first, each does. */
__thread uintptr_t cordon_stack_limit = UINTPTR_MAX;

static __thread struct {
    bool is_main, has_raised;
    uintptr_t bottom, bytes, margin;
    size_t count;
    struct {
        uintptr_t frame;
        uint64_t key;
    } callers[CALLERS_MAX];
} own;

/* The C library keeps a thread's descriptor at the top of its stack, with the stack's start, its size and its guard's size
 * in three words in a row. Only those words can describe a stack that ends just above themselves. `pthread_getattr_np`
 * would allocate, and the thread may be in a signal's handler, or in the program's own allocator. */
static void find_thread_stack(void) {
    enum { DESCRIPTOR_WORDS = 256, STACK_BYTES_MIN = 4 * PAGE_BYTES };
    const uintptr_t *descriptor = (const uintptr_t *)pthread_self();
    for (const uintptr_t *word = descriptor; word < descriptor + DESCRIPTOR_WORDS; word++) {
        uintptr_t start = word[0], bytes = word[1], guard_bytes = word[2];
        if (start < NULL_BYTES || bytes < STACK_BYTES_MIN || guard_bytes >= bytes) continue;
        if (start + bytes - (uintptr_t)word > 2 * PAGE_BYTES) continue;
        own.bottom = start + guard_bytes;
        own.bytes = bytes - guard_bytes;
    }
}

/* The kernel puts the program's name at the very top of the stack. */
static uintptr_t top_of_main_stack(void) { return getauxval(AT_EXECFN); }

static void find_main_stack(void) {
    struct rlimit limit;
    if (getrlimit(RLIMIT_STACK, &limit)) return;
    own.bytes = limit.rlim_cur < top_of_main_stack() ? limit.rlim_cur : 0;
    own.bottom = own.bytes ? top_of_main_stack() - own.bytes : 0;
}

/* A stack whose size is unknown or unlimited is not checked. */
static void measure_stack(void) {
    if (own.is_main) find_main_stack();
    else find_thread_stack();
    own.margin = smaller(own.bytes / 8, MARGIN_BYTES_MAX);
    cordon_stack_limit = own.bottom + own.margin + own.bytes / 8;
}

void cordon_depth_start(void) {
    own.is_main = true;
    measure_stack();
}

const char *cordon_stack_bottom(void) {
    /* With no limit on the stack, the kernel maps nothing else near it. */
    const uintptr_t unlimited_bytes = 1UL << 32;
    if (cordon_stack_limit == UINTPTR_MAX) measure_stack();
    return (const char *)(own.bytes ? own.bottom : own.is_main ? top_of_main_stack() - unlimited_bytes : UINTPTR_MAX);
}

bool cordon_is_shallow(const void *address, unsigned parts) {
    if (cordon_stack_limit == UINTPTR_MAX) measure_stack();
    return own.bottom + own.bytes - (uintptr_t)address < own.bytes / parts;
}

bool cordon_is_in_own_stack(const void *address) { return cordon_is_shallow(address, 1); }

/* Of the callers that repeat, returns one that a signature names, or else the one with the lowest key. */
static uint64_t recursing_function(void) {
    uint64_t lowest = 0;
    for (size_t later = 0; later < own.count; later++) {
        uint64_t key = own.callers[later].key;
        for (size_t earlier = 0; earlier < later; earlier++) {
            if (own.callers[earlier].key != key) continue;
            if (roles_of(key) & NAMED_SITE) return key;
            if (!lowest || key < lowest) lowest = key;
        }
    }
    return lowest;
}

/* `frame` is the address of the function's return address. */
COLD_ENTRY void cordon_check_depth(const struct cordon_site *site, uintptr_t frame) {
    if (cordon_stack_limit == UINTPTR_MAX) measure_stack();
    uintptr_t here = (uintptr_t)__builtin_frame_address(0);
    /* A coroutine or a signal handler may be on another stack. */
    if (here < own.bottom || here >= cordon_stack_limit) return;
    while (own.count && own.callers[own.count - 1].frame <= frame) own.count--;
    if (own.count < CALLERS_MAX) {
        own.callers[own.count].frame = frame;
        own.callers[own.count++].key = site->key;
    }
    if (here - own.bottom >= own.margin) {
        own.has_raised = false;
    } else if (!own.has_raised) {
        own.has_raised = true;
        /* The program may have raised its limit since. */
        if (own.is_main) measure_stack();
        uint64_t key = here - own.bottom < own.margin ? recursing_function() : 0;
        if (key) cordon_raise((struct cordon_fault){.kind = CORDON_STACK_OVERFLOW, .site = key}, false);
    }
}

/* Checked code calls this before it makes room for a large variable whose size is not constant. */
COLD_ENTRY void cordon_check_sized(const struct cordon_site *variable, size_t bytes) {
    if (cordon_stack_limit == UINTPTR_MAX) measure_stack();
    uintptr_t here = (uintptr_t)__builtin_frame_address(0);
    if (bytes < smaller(here, here - own.bottom)) return;
    if (own.is_main) measure_stack();
    /* A negative size fits on no stack, even one whose bounds are unknown. */
    if (bytes >= here || (bytes >= here - own.bottom && cordon_is_shallow((void *)here, 1)))
        cordon_raise((struct cordon_fault){.kind = CORDON_STACK_OVERFLOW, .site = variable->key}, false);
}
