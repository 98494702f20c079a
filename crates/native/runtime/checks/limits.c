/* A program that limits its own memory does not know of the runtime's, which the kernel counts too: terabytes of reserved
 * addresses, and tables and logs that are mapped but hardly touched. So the kernel is given a wider limit, and the heap
 * keeps to the program's own.
 *
 * The wider limit says what was asked for. No variable could, since a child of `vfork` shares its parent's. */
#include <sys/resource.h>
#include <unistd.h>

#include "../base/next.h"
#include "checks.h"
#include "cordon_undo.h"

/* An armed thread maps about four times the memory of its stack. */
enum { GROWTH = 4, TAG = GROWTH - 1 };
/* Each size of block is mapped ahead of need, and an armed heap has padding and a quarantine. */
enum { HEAP_GROWTH = 2, HEAP_SPARE_BYTES = 256 << 20 };

static bool may_be_limited;

static bool is_memory(int resource) { return resource == RLIMIT_AS || resource == RLIMIT_DATA; }

static rlim_t share_of(int resource) {
    const rlim_t mapped = 1UL << 30, reserved = ((rlim_t)REGION_COUNT << REGION_SHIFT) + (CORDON_ADDRESS_MASK + 1) / CORDON_GRANULE;
    /* The sidecar's mailbox takes about as many addresses again as the runtime's own mappings. */
    return resource == RLIMIT_AS ? reserved + CORDON_READ_BUFFERS_BYTES + 2 * mapped : mapped;
}

static rlim_t widen(int resource, rlim_t asked) {
    return asked > CORDON_ADDRESS_MASK ? asked : share_of(resource) + asked * GROWTH + TAG;
}

static rlim_t narrow(int resource, rlim_t wide) {
    bool is_widened = wide % GROWTH == TAG && (wide - share_of(resource)) / GROWTH <= CORDON_ADDRESS_MASK;
    return is_widened ? (wide - share_of(resource)) / GROWTH : wide;
}

static int exchange_limit(pid_t process, int resource, const struct rlimit *asked, struct rlimit *previous) {
    struct rlimit old;
    if (!is_memory(resource) || (process && process != getpid())) return NEXT(prlimit)(process, resource, asked, previous);
    if (NEXT(prlimit)(0, resource, NULL, &old)) return -1;
    if (asked) {
        struct rlimit wide = {widen(resource, asked->rlim_cur), widen(resource, asked->rlim_max)};
        /* The operator's own hard limit may leave less room than that. */
        if (asked->rlim_cur <= asked->rlim_max && asked->rlim_max <= narrow(resource, old.rlim_max))
            wide = (struct rlimit){smaller(wide.rlim_cur, old.rlim_max), smaller(wide.rlim_max, old.rlim_max)};
        if (NEXT(prlimit)(0, resource, &wide, NULL)) return -1;
        may_be_limited = true;
    }
    if (previous) *previous = (struct rlimit){narrow(resource, old.rlim_cur), narrow(resource, old.rlim_max)};
    return 0;
}

/* On x86-64 the two kinds of `struct rlimit` are alike. */
#define WRAP_LIMITS(bits)                                                                                       \
    WRAPPER int prlimit##bits(pid_t process, __rlimit_resource_t resource, const struct rlimit##bits *asked,    \
                              struct rlimit##bits *previous) {                                                  \
        return exchange_limit(process, resource, (const struct rlimit *)asked, (struct rlimit *)previous);      \
    }                                                                                                           \
    WRAPPER int getrlimit##bits(__rlimit_resource_t resource, struct rlimit##bits *present) {                   \
        return exchange_limit(0, resource, NULL, (struct rlimit *)present);                                     \
    }                                                                                                           \
    WRAPPER int setrlimit##bits(__rlimit_resource_t resource, const struct rlimit##bits *asked) {               \
        int result = exchange_limit(0, resource, (const struct rlimit *)asked, NULL);                           \
        if (resource == RLIMIT_STACK) cordon_stack_limit = UINTPTR_MAX;                                         \
        return result;                                                                                          \
    }
WRAP_LIMITS()
WRAP_LIMITS(64)

static const int memory_resources[] = {RLIMIT_AS, RLIMIT_DATA};

/* A parent that could not tell that this program has a runtime has handed it narrow soft limits. */
void cordon_limits_start(void) {
    for (size_t at = 0; at < 2; at++) {
        const int resource = memory_resources[at];
        struct rlimit limit;
        if (NEXT(prlimit)(0, resource, NULL, &limit)) continue;
        const struct rlimit asked = {narrow(resource, limit.rlim_cur), narrow(resource, limit.rlim_max)};
        const bool is_fatal = resource == RLIMIT_AS && limit.rlim_cur < share_of(resource);
        if (is_fatal || asked.rlim_cur != limit.rlim_cur || asked.rlim_max != limit.rlim_max) exchange_limit(0, resource, &asked, NULL);
    }
}

bool cordon_limits_allow(size_t bytes) {
    const size_t heap_bytes = may_be_limited ? cordon_heap_in_use() + bytes : 0;
    for (size_t at = 0; heap_bytes > HEAP_SPARE_BYTES && at < 2; at++) {
        struct rlimit limit;
        if (exchange_limit(0, memory_resources[at], NULL, &limit)) continue;
        if ((heap_bytes - HEAP_SPARE_BYTES) / HEAP_GROWTH > limit.rlim_cur) return false;
    }
    return true;
}

struct cordon_limits cordon_limits_hand_over(void) {
    struct cordon_limits wide = {0};
    for (size_t at = 0; may_be_limited && at < 2; at++) {
        struct rlimit limit;
        if (NEXT(prlimit)(0, memory_resources[at], NULL, &limit)) continue;
        wide.soft[at] = limit.rlim_cur;
        limit.rlim_cur = narrow(memory_resources[at], limit.rlim_cur);
        NEXT(prlimit)(0, memory_resources[at], &limit, NULL);
    }
    return wide;
}

void cordon_limits_take_back(struct cordon_limits wide) {
    for (size_t at = 0; at < 2; at++) {
        struct rlimit limit;
        if (!wide.soft[at] || NEXT(prlimit)(0, memory_resources[at], NULL, &limit)) continue;
        limit.rlim_cur = wide.soft[at];
        NEXT(prlimit)(0, memory_resources[at], &limit, NULL);
    }
}
