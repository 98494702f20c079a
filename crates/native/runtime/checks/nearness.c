/* Works out which functions are near a signed bug. Those are the ones with a named site, variable or origin, and all
 * that reach them by direct calls. `-fcordon-quiet=sites` counts fewer. Everything here needs `cordon_units_lock`. */
#include <string.h>

#include "checks.h"

enum { NAME_BITS = 1 << 20 };

struct cordon_gates *cordon_gates;
/* A bit for each near function, by its name. */
static uint64_t near_names[NAME_BITS / 64];

static uint64_t *word_of(uint32_t name) { return &near_names[name % NAME_BITS / 64]; }

static bool has_named_origin(const struct cordon_unit *unit, uint32_t from, uint32_t to) {
    for (uint32_t at = from; at < to && at < unit->origin_count; at++)
        if (roles_of(unit->origins[at]) & NAMED_OBJECT) return true;
    return false;
}

static bool leads_near(const struct cordon_unit *unit, uint32_t link) {
    const uint32_t number = link & ~CORDON_LINK_TO_ORIGIN;
    if (link == CORDON_LINK_TO_ANY_ORIGIN) return has_named_origin(unit, 0, unit->origin_count);
    return link == number ? *word_of(link) >> link % 64 & 1 : has_named_origin(unit, number, number + 1);
}

static void set_near(const struct cordon_gates *list, size_t number, bool has_variable) {
    if (!list->follows_callers && !has_variable) return (void)(list->gates[number] |= CORDON_GATE_CHECKED);
    list->gates[number] |= CORDON_GATE_FOUND;
    *word_of(list->functions[number].name) |= 1UL << list->functions[number].name % 64;
}

static void find_named_sites(const struct cordon_gates *list) {
    size_t number = 0;
    for (uint32_t at = cordon_next_named(list->unit, 0); at < list->unit->site_count; at = cordon_next_named(list->unit, at + 1)) {
        while (number < list->count && list->functions[number].sites_end <= at) number++;
        /* Any further records repeat those of variables. */
        const struct cordon_site *site = &list->unit->sites[at];
        if (number < list->count) set_near(list, number, site->flags & CORDON_SITE_STATIC && roles_of(site->key) & NAMED_OBJECT);
    }
}

/* Returns whether it has found any. */
static bool find_callers(const struct cordon_gates *list) {
    bool has_found = false;
    for (size_t number = 0, at = 0; number < list->count; at = list->functions[number++].links_end) {
        for (; at < list->functions[number].links_end && !(list->gates[number] & (CORDON_GATE_FOUND | CORDON_GATE_CHECKED)); at++) {
            if (leads_near(list->unit, list->links[at])) set_near(list, number, false), has_found = true;
        }
    }
    return has_found;
}

void cordon_find_near(void) {
    memset(near_names, 0, sizeof near_names);
    for (const struct cordon_gates *list = cordon_gates; list; list = list->next) find_named_sites(list);
    for (bool has_found = true; has_found;) {
        has_found = false;
        for (const struct cordon_gates *list = cordon_gates; list; list = list->next) has_found |= find_callers(list);
    }
    for (const struct cordon_gates *list = cordon_gates; list; list = list->next) {
        for (uint8_t *gate = list->gates; gate < list->gates + list->count; gate++)
            *gate = CORDON_GATE_ALERT | (*gate & CORDON_GATE_CHECKED) | (*gate & CORDON_GATE_FOUND ? CORDON_GATE_NEAR : 0);
    }
}

/* An object that is no block and no variable in a frame may be in use at any time. */
static bool names_lasting_object(const struct cordon_unit *unit) {
    for (uint32_t at = 0; at < unit->global_count; at++)
        if (roles_of(unit->globals[at].key)) return true;
    for (uint32_t at = 0; at < unit->origin_count; at++) {
        const unsigned roles = roles_of(unit->origins[at]);
        if (roles & NAMED_OBJECT && !(roles & (NAMED_FOR_BOUNDS | NAMED_FOR_FREED))) return true;
    }
    for (uint32_t at = cordon_next_named(unit, 0); at < unit->site_count; at = cordon_next_named(unit, at + 1))
        if (roles_of(unit->sites[at].key) & (NAMED_FOR_STALE | SITE_OF_STALE)) return true;
    return false;
}

bool cordon_gates_cover_names(void) {
    long ungated = 0;
    for (const struct cordon_unit *unit = cordon_units; unit; unit = unit->next) {
        if (names_lasting_object(unit)) return false;
        ungated += unit->site_count != 0;
    }
    for (const struct cordon_gates *list = cordon_gates; list; list = list->next) ungated -= list->unit->site_count != 0;
    return !ungated;
}

/* A unit's constructor calls this, just before `cordon_unit_added`. */
void cordon_gates_added(struct cordon_gates *list) {
    cordon_is_arming = true;
    lock(&cordon_units_lock);
    list->next = cordon_gates;
    cordon_gates = list;
    unlock(&cordon_units_lock);
    cordon_is_arming = false;
}

void cordon_gates_remove(const struct cordon_unit *unit) {
    struct cordon_gates **link = &cordon_gates;
    while (*link && (*link)->unit != unit) link = &(*link)->next;
    if (*link) *link = (*link)->next;
}
