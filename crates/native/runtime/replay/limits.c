/* The limits and attributes that a process sets for itself, and may read back. Only the limits on descriptors and on
 * the stack have any effect. */
#include "replay.h"

#include <linux/capability.h>
#include <linux/seccomp.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>

enum { STACK_BYTES = 8 << 20, NAME_BYTES = 16, TIMER_SLACK_NS = 50000 };

static struct rlimit limits[RLIM_NLIMITS];
static bool is_set[RLIM_NLIMITS];
bool stack_is_short;

static struct rlimit limit_of(unsigned resource) {
    if (is_set[resource]) return limits[resource];
    if (resource == RLIMIT_NOFILE) return (struct rlimit){SERVER_DESCRIPTORS, SERVER_DESCRIPTORS};
    return (struct rlimit){resource == RLIMIT_STACK ? STACK_BYTES : RLIM_INFINITY, RLIM_INFINITY};
}

uint64_t descriptor_limit(void) { return limit_of(RLIMIT_NOFILE).rlim_cur; }

/* The kernel leaves only 128 MiB free below the stack, unless it makes addresses random. */
static bool has_room_to_grow(rlim_t from, rlim_t to) {
    enum { GAP_BYTES = 2 << 20 };
    const long start = (long)((getauxval(AT_EXECFN) - to) / GAP_BYTES - 1) * GAP_BYTES;
    const long found = RAW(mmap, start, to - from, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
    return found > 0 && RAW(munmap, found, to - from) == 0;
}

/* Only start-up can do this, and only up to the supervisor's hard limit. */
static void grow_stack(rlim_t bytes) {
    struct rlimit real = {0};
    RAW(prlimit64, 0, RLIMIT_STACK, NULL, &real);
    stack_is_short = bytes > real.rlim_cur && (bytes > real.rlim_max || !has_room_to_grow(real.rlim_cur, bytes) ||
                                               RAW(setrlimit, RLIMIT_STACK, &((struct rlimit){bytes, real.rlim_max})) < 0);
}

static long exchange_limit(unsigned resource, const struct rlimit *wanted, struct rlimit *earlier) {
    if (resource >= RLIM_NLIMITS || (wanted && wanted->rlim_cur > wanted->rlim_max)) return -EINVAL;
    const struct rlimit before = limit_of(resource);
    if (wanted && resource == RLIMIT_NOFILE && wanted->rlim_max > 1 << 20) return -EPERM;
    if (wanted && resource == RLIMIT_STACK) grow_stack(wanted->rlim_cur);
    if (wanted) limits[resource] = *wanted, is_set[resource] = true;
    if (earlier) *earlier = before;
    return 0;
}

static long answer_limit(const struct call *call) {
    const long *args = call->args;
    if (call->number == SYS_getrlimit) return exchange_limit(args[0], NULL, (void *)args[1]);
    if (call->number == SYS_setrlimit) return exchange_limit(args[0], (void *)args[1], NULL);
    return exchange_limit(args[1], (void *)args[2], (void *)args[3]);
}

static struct attribute {
    int setter, getter;
    bool is_stored; /* Whether the getter stores it through a pointer, and does not return it. */
    long value;
} attributes[] = {
    {PR_SET_KEEPCAPS, PR_GET_KEEPCAPS, false, 0},
    {PR_SET_DUMPABLE, PR_GET_DUMPABLE, false, 1},
    {PR_SET_NO_NEW_PRIVS, PR_GET_NO_NEW_PRIVS, false, 0},
    {PR_SET_SECCOMP, PR_GET_SECCOMP, false, 0},
    {PR_SET_SECUREBITS, PR_GET_SECUREBITS, false, 0},
    {PR_SET_THP_DISABLE, PR_GET_THP_DISABLE, false, 0},
    {PR_SET_TIMERSLACK, PR_GET_TIMERSLACK, false, TIMER_SLACK_NS},
    {PR_SET_PDEATHSIG, PR_GET_PDEATHSIG, true, 0},
    {PR_SET_CHILD_SUBREAPER, PR_GET_CHILD_SUBREAPER, true, 0},
};

bool keeps_capabilities(void) { return attributes[0].value; }

static long answer_prctl(const struct call *call) {
    static THREAD_LOCAL char name[NAME_BYTES];
    const int option = (int)call->args[0];
    const long argument = call->args[1];
    if (option == PR_SET_SECCOMP && argument == SECCOMP_MODE_FILTER && !call->args[2]) return -EFAULT;
    for (struct attribute *it = attributes; it < attributes + COUNT(attributes); it++) {
        if (option == it->setter) it->value = argument;
        if (option == it->getter && !it->is_stored) return it->value;
        if (option == it->getter) *(int *)argument = (int)it->value;
    }
    if (option == PR_SET_NAME) strncpy(name, (char *)argument, NAME_BYTES - 1);
    if (option == PR_GET_NAME && !*name) strncpy(name, strrchr(settings.program, '/') + 1, NAME_BYTES - 1);
    if (option == PR_GET_NAME) memcpy((void *)argument, name, NAME_BYTES);
    if (option == PR_CAPBSET_READ) return (unsigned long)argument <= CAP_CHECKPOINT_RESTORE ? 1 : -EINVAL;
    /* Any other harmless option is off, and a server that hardens itself carries on as if it had. */
    if (option == PR_GET_TID_ADDRESS || option == PR_GET_TSC) return -ENOSYS;
    return (option > 0 && option <= PR_SCHED_CORE) || option == PR_SET_PTRACER ? 0 : -EINVAL;
}

const struct diversion limit_calls[] = {
    {.number = SYS_prlimit64, answer_limit},
    {.number = SYS_getrlimit, answer_limit},
    {.number = SYS_setrlimit, answer_limit},
    {.number = SYS_prctl, answer_prctl},
    {0},
};
