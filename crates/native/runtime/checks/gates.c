/* Keeps the units' gates, and works out which functions stay checked in a quiet process. Everything here but the first
 * function needs `cordon_units_lock`. */
#include "checks.h"

static struct cordon_gates *lists;

/* A unit's constructor calls this, just before `cordon_unit_added`. */
void cordon_gates_added(struct cordon_gates *list) {
    cordon_is_arming = true;
    lock(&cordon_units_lock);
    list->next = lists;
    lists = list;
    unlock(&cordon_units_lock);
    cordon_is_arming = false;
}

void cordon_gates_remove(const struct cordon_unit *unit) {
    struct cordon_gates **link = &lists;
    while (*link && (*link)->unit != unit) link = &(*link)->next;
    if (*link) *link = (*link)->next;
}

void cordon_set_gates(uint8_t kept, uint8_t added) {
    for (const struct cordon_gates *list = lists; list; list = list->next) {
        uint8_t *gates = list->gates;
        for (size_t at = 0, count = list->count; at < count; at++) gates[at] = (gates[at] & kept) | added;
    }
}

/* Any sites after the last function's only repeat the records of variables. */
static void name_function(const struct cordon_gates *list, size_t *number, uint32_t site) {
    while (*number < list->count && list->sites_ends[*number] <= site) ++*number;
    if (*number < list->count) list->gates[*number] |= CORDON_GATE_NAMED;
}

static void name_functions(const struct cordon_gates *list) {
    const struct cordon_unit *unit = list->unit;
    bool has_named_range = false;
    size_t number = 0;
    for (uint32_t at = cordon_next_named(unit, 0); at < unit->site_count; at = cordon_next_named(unit, at + 1)) {
        name_function(list, &number, at);
        has_named_range |= is_named_range(&unit->sites[at]);
    }
    /* arm.c gives all the ranges of such a unit a close look. */
    number = 0;
    for (uint32_t at = 0; has_named_range && at < unit->site_count; at++)
        if (is_range(&unit->sites[at])) name_function(list, &number, at);
}

void cordon_name_gates(void) {
    cordon_set_gates(0, CORDON_GATE_ALERT);
    for (const struct cordon_gates *list = lists; list; list = list->next) name_functions(list);
}

/* Any code may use a global, and the runtime follows a block only for an overrun or a use after free. */
static uint64_t lasting_key_in(const struct cordon_unit *unit) {
    for (uint32_t at = 0; at < unit->global_count; at++)
        if (roles_of(unit->globals[at].key)) return unit->globals[at].key;
    for (uint32_t at = 0; at < unit->origin_count; at++)
        if (roles_of(unit->origins[at]) & NEEDS_ALERT) return unit->origins[at];
    for (uint32_t at = cordon_next_named(unit, 0); at < unit->site_count; at = cordon_next_named(unit, at + 1))
        if (roles_of(unit->sites[at].key) & NEEDS_ALERT) return unit->sites[at].key;
    return 0;
}

uint64_t cordon_find_lasting_key(void) {
    uint64_t key = 0;
    for (const struct cordon_unit *unit = cordon_units; unit && !key; unit = unit->next) key = lasting_key_in(unit);
    return key;
}
