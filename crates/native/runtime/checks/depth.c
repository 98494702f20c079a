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

void cordon_depth_start(void) { own.is_main = true; }

/* A stack whose size is unknown or unlimited is not checked. */
static void measure_stack(void) {
    void *bottom = NULL;
    size_t bytes = 0;
    struct rlimit limit;
    pthread_attr_t attributes;
    cordon_stack_limit = 0;
    if (!own.is_main && pthread_getattr_np(pthread_self(), &attributes) == 0) {
        pthread_attr_getstack(&attributes, &bottom, &bytes);
        pthread_attr_destroy(&attributes);
    } else if (own.is_main && getrlimit(RLIMIT_STACK, &limit) == 0 && limit.rlim_cur < getauxval(AT_EXECFN)) {
        /* The kernel puts the program's name at the very top of the stack. */
        bytes = limit.rlim_cur;
        bottom = (void *)(getauxval(AT_EXECFN) - bytes);
    }
    own.bottom = (uintptr_t)bottom;
    own.bytes = bytes;
    own.margin = smaller(bytes / 8, MARGIN_BYTES_MAX);
    cordon_stack_limit = own.bottom + own.margin + bytes / 8;
}

bool cordon_is_shallow(const void *address, unsigned parts) {
    if (cordon_stack_limit == UINTPTR_MAX) measure_stack();
    return own.bottom + own.bytes - (uintptr_t)address < own.bytes / parts;
}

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
    if (bytes < here - own.bottom) return;
    if (own.is_main) measure_stack();
    if (bytes >= here - own.bottom && cordon_is_shallow((void *)here, 1))
        cordon_raise((struct cordon_fault){.kind = CORDON_STACK_OVERFLOW, .site = variable->key}, false);
}
