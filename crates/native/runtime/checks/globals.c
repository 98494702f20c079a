/* Finds the global variable at an address. The index is built only when a check first needs it.
 *
 * A search takes no lock, because a signal's handler may jump out of any check. It reads a copy of the records, whose
 * memory is never unmapped, and tries again if that has changed meanwhile. */
#include "checks.h"

cordon_lock cordon_globals_lock;

enum { UNITS_MAX = 1 << 16 };
/* The globals of any units beyond this many have no known bounds. */
static const struct cordon_unit *units[UNITS_MAX];
static size_t unit_count;
static struct cordon_global *sorted;
static size_t sorted_count, sorted_capacity;
/* It is odd while the index is out of date. */
static uint64_t version = 1;
/* A signal handler that interrupts a change to the units must not wait for it. */
static __thread volatile bool is_changing;

void cordon_globals_add(const struct cordon_unit *unit) {
    if (!unit->global_count) return;
    is_changing = true;
    lock(&cordon_globals_lock);
    if (unit_count < UNITS_MAX) units[unit_count++] = unit;
    __atomic_or_fetch(&version, 1, __ATOMIC_SEQ_CST);
    unlock(&cordon_globals_lock);
    is_changing = false;
}

void cordon_globals_remove(const struct cordon_unit *unit) {
    is_changing = true;
    lock(&cordon_globals_lock);
    for (size_t at = unit_count; at--;) {
        if (units[at] != unit) continue;
        units[at] = units[--unit_count];
        __atomic_or_fetch(&version, 1, __ATOMIC_SEQ_CST);
        break;
    }
    unlock(&cordon_globals_lock);
    is_changing = false;
}

/* This is Shell's sort. The C library's `qsort` allocates, and a check may run inside a signal handler. */
static void sort_by_address(void) {
    for (size_t gap = sorted_count / 2; gap; gap = gap == 2 ? 1 : gap * 5 / 11) {
        for (size_t next = gap; next < sorted_count; next++) {
            const struct cordon_global global = sorted[next];
            size_t at = next;
            for (; at >= gap && sorted[at - gap].start > global.start; at -= gap) sorted[at] = sorted[at - gap];
            sorted[at] = global;
        }
    }
}

static void build_index(void) {
    size_t count = 0;
    for (size_t at = 0; at < unit_count; at++) count += units[at]->global_count;
    struct cordon_global *larger = count > sorted_capacity ? reserve(2 * count * sizeof *sorted, PROT_READ | PROT_WRITE) : NULL;
    if (larger) {
        __atomic_store_n(&sorted, larger, __ATOMIC_SEQ_CST);
        sorted_capacity = 2 * count;
    }
    count = 0;
    for (size_t at = 0; at < unit_count; at++) {
        for (uint32_t each = 0; each < units[at]->global_count && count < sorted_capacity; each++)
            sorted[count++] = units[at]->globals[each];
    }
    __atomic_store_n(&sorted_count, count, __ATOMIC_RELEASE);
    sort_by_address();
    __atomic_add_fetch(&version, 1, __ATOMIC_RELEASE);
}

static __attribute__((noinline, cold)) void update_index(void) {
    const uint64_t signals = hold_signals();
    lock(&cordon_globals_lock);
    if (version % 2) build_index();
    unlock(&cordon_globals_lock);
    release_signals(signals);
}

static bool search_index(const char *address, struct object *found) {
    size_t left = __atomic_load_n(&sorted_count, __ATOMIC_ACQUIRE);
    const struct cordon_global *last = sorted;
    if (!left || address < last->start) return false;
    for (; left > 1; left -= left / 2) last += last[left / 2].start <= address ? left / 2 : 0;
    *found = (struct object){last->start, last->bytes, last->key, BLOCK_LIVE};
    return (size_t)(address - found->start) < last->padded_bytes;
}

bool cordon_find_global(const char *address, struct object *found) {
    while (!is_changing) {
        const uint64_t seen = __atomic_load_n(&version, __ATOMIC_ACQUIRE);
        if (UNLIKELY(seen % 2)) {
            update_index();
            continue;
        }
        const bool is_within = search_index(address, found);
        __atomic_thread_fence(__ATOMIC_ACQUIRE);
        if (LIKELY(__atomic_load_n(&version, __ATOMIC_RELAXED) == seen)) return is_within;
    }
    return false;
}
