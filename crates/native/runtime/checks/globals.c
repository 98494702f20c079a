/* Finds the global variable at an address. The index is built only when a check first needs it. */
#include "checks.h"

cordon_lock cordon_globals_lock;

enum { UNITS_MAX = 1 << 16 };
/* The globals of any units beyond this many have no known bounds. */
static const struct cordon_unit *units[UNITS_MAX];
static size_t unit_count;
static const struct cordon_global **sorted;
static size_t sorted_count, sorted_capacity;
static bool is_current;
/* A signal handler that interrupts a search must not wait for it. */
static __thread volatile bool is_searching;

void cordon_globals_add(const struct cordon_unit *unit) {
    if (!unit->global_count) return;
    is_searching = true;
    lock(&cordon_globals_lock);
    if (unit_count < UNITS_MAX) units[unit_count++] = unit;
    is_current = false;
    unlock(&cordon_globals_lock);
    is_searching = false;
}

void cordon_globals_remove(const struct cordon_unit *unit) {
    is_searching = true;
    lock(&cordon_globals_lock);
    for (size_t at = unit_count; at--;) {
        if (units[at] != unit) continue;
        units[at] = units[--unit_count];
        is_current = false;
        break;
    }
    unlock(&cordon_globals_lock);
    is_searching = false;
}

/* This is Shell's sort. The C library's `qsort` allocates, and a check may run inside a signal handler. */
static void sort_by_address(void) {
    for (size_t gap = sorted_count / 2; gap; gap = gap == 2 ? 1 : gap * 5 / 11) {
        for (size_t next = gap; next < sorted_count; next++) {
            const struct cordon_global *global = sorted[next];
            size_t at = next;
            for (; at >= gap && sorted[at - gap]->start > global->start; at -= gap) sorted[at] = sorted[at - gap];
            sorted[at] = global;
        }
    }
}

static void build_index(void) {
    size_t count = 0;
    for (size_t at = 0; at < unit_count; at++) count += units[at]->global_count;
    if (count > sorted_capacity) {
        if (sorted) munmap((void *)sorted, sorted_capacity * sizeof(void *));
        sorted = (const struct cordon_global **)reserve(2 * count * sizeof(void *), PROT_READ | PROT_WRITE);
        sorted_capacity = sorted ? 2 * count : 0;
    }
    sorted_count = 0;
    for (size_t at = 0; sorted && at < unit_count; at++) {
        for (uint32_t each = 0; each < units[at]->global_count; each++)
            sorted[sorted_count++] = &units[at]->globals[each];
    }
    sort_by_address();
    is_current = true;
}

bool cordon_find_global(const char *address, struct object *found) {
    if (is_searching) return false;
    is_searching = true;
    lock(&cordon_globals_lock);
    if (!is_current) build_index();
    bool within = false;
    if (sorted_count && address >= sorted[0]->start) {
        const struct cordon_global **last = sorted;
        for (size_t left = sorted_count; left > 1; left -= left / 2)
            last += last[left / 2]->start <= address ? left / 2 : 0;
        *found = (struct object){(*last)->start, (*last)->bytes, (*last)->key, BLOCK_LIVE};
        within = (size_t)(address - found->start) < (*last)->padded_bytes;
    }
    unlock(&cordon_globals_lock);
    is_searching = false;
    return within;
}
