/* Works out, from the signatures' names alone, what each translation unit must check. */
#include <string.h>

#include "checks.h"
#include "cordon_undo.h"

volatile uint8_t cordon_mode;
__thread char cordon_resume_values[CORDON_RESUME_BYTES];
uint64_t cordon_origin_keys[ORIGINS_MAX];
uint8_t cordon_origin_roles[ORIGINS_MAX];
struct site_filter cordon_site_filter;
static struct site_filter next_filter;
cordon_lock cordon_units_lock;
struct cordon_unit *cordon_units;
/* Origin 0 is that of blocks which unchecked code allocates. */
static uint32_t origin_count = RESERVED_ORIGINS;
/* Whether `cordon_arm` was last given any name. The program stays dormant if it has none of the keys. */
static bool has_names;
static bool older_blocks_need_marks;

uint32_t cordon_next_named(const struct cordon_unit *unit, uint32_t at) {
    for (; at < unit->site_count; at++) {
        unsigned low = unit->short_keys[at];
        if (UNLIKELY(cordon_short_keys[low / 64] >> low % 64 & 1) && roles_of(unit->sites[at].key) & ~NAMED_FOR_UNWRITTEN) break;
    }
    return at;
}

/* Returns the mode that the names in this unit call for. */
static unsigned needs_of(const struct cordon_unit *unit) {
    unsigned mode = 0;
    for (uint32_t at = cordon_next_named(unit, 0); at < unit->site_count; at = cordon_next_named(unit, at + 1)) {
        const struct cordon_site *site = &unit->sites[at];
        unsigned roles = roles_of(site->key);
        mode |= ARMED;
        if (roles & SITE_OF_BOUNDS && !(site->flags & CORDON_SITE_STATIC)) mode |= BOUNDS_EVERYTHING;
        if (roles & SITE_OF_FREED) mode |= HOLDS_EVERYTHING | MAY_HOLD_LONG;
        if (roles & SITE_OF_STALE) mode |= SCOPES_EVERYTHING;
    }
    for (uint32_t at = 0; at < unit->origin_count; at++) {
        const unsigned roles = roles_of(unit->origins[at]);
        mode |= roles & ~NAMED_FOR_UNWRITTEN ? ARMED : 0;
        mode |= (roles & NAMED_FOR_FREED ? MAY_HOLD_LONG : 0) | (roles & NAMED_FOR_UNWRITTEN ? CLEARS_BLOCKS : 0);
    }
    for (uint32_t at = 0; at < unit->global_count; at++) mode |= roles_of(unit->globals[at].key) ? ARMED : 0;
    return mode;
}

static void add_to_filter(const struct cordon_site *site, unsigned roles) {
    uint64_t word = filter_bit(site) / 64, bit = 1UL << filter_bit(site) % 64;
    cordon_site_filter.of_freed[word] |= next_filter.of_freed[word] |= roles & SITE_OF_FREED ? bit : 0;
    cordon_site_filter.named[word] |= next_filter.named[word] |= bit;
}

/* A wrong length often reaches several of a file's copies, with objects that have no marks. So those get a close look. */
static void suspect_ranges(const struct cordon_unit *unit) {
    for (const struct cordon_site *site = unit->sites; site < unit->sites + unit->site_count; site++)
        if (is_range(site)) add_to_filter(site, 0);
}

/* A unit lists its sites group by group. Each mask is written only once, because its checks may be running. */
static void arm_sites(const struct cordon_unit *unit, unsigned mode) {
    uint32_t at = cordon_next_named(unit, 0);
    bool has_named_range = false;
    for (uint32_t number = 0; number < unit->group_count; number++) {
        uint64_t mask = cordon_is_marking ? 0 : round_down(CORDON_ADDRESS_MASK, CORDON_GRANULE);
        bool watches = mode & (WATCHES_EVERYTHING | SCOPES_EVERYTHING);
        for (; at < unit->site_count && unit->sites[at].group == number; at = cordon_next_named(unit, at + 1)) {
            const struct cordon_site *site = &unit->sites[at];
            if (site->bytes) mask = 0;
            if (site->flags & CORDON_SITE_ESCAPES) watches = true;
            const struct cordon_site *first = site;
            while (first > unit->sites && first[-1].flags & CORDON_SITE_MERGED) first--;
            add_to_filter(first, roles_of(site->key));
            has_named_range |= is_named_range(site);
        }
        if (watches || mode & BOUNDS_EVERYTHING) mask |= CORDON_RECORDS_VARIABLES;
        unit->address_masks[number] = mask | (watches ? CORDON_FOLLOWS_SCOPES : 0);
    }
    if (has_named_range) suspect_ranges(unit);
}

static void arm_origins(const struct cordon_unit *unit, unsigned mode) {
    for (uint32_t at = 0; at < unit->origin_count; at++) {
        uint32_t origin = unit->first_origin + (at << CORDON_ORIGIN_SHIFT);
        unsigned roles = roles_of(origin_key(origin)) & (NAMED_FOR_BOUNDS | NAMED_FOR_FREED);
        if (roles_of(origin_key(origin)) & NAMED_FOR_UNWRITTEN) roles |= CLEARED_ORIGIN;
        if (mode & HOLDS_EVERYTHING) roles |= *origin_roles(origin) & HELD_FOR_SITE;
        if (roles & ~*origin_roles(origin) & NAMED_FOR_BOUNDS) older_blocks_need_marks = true;
        if (roles != *origin_roles(origin)) *origin_roles(origin) = roles;
    }
}

static void arm_globals(const struct cordon_unit *unit, unsigned mode) {
    for (const struct cordon_global *global = unit->globals; global < unit->globals + unit->global_count; global++) {
        bool named = roles_of(global->key) & NAMED_FOR_BOUNDS;
        if (!named && !(mode & WATCHES_EVERYTHING)) continue;
        if (named) cordon_shadow_mark(global->start - CORDON_PAD_BEFORE, CORDON_PAD_BEFORE);
        cordon_shadow_mark_after(global->start + global->bytes, global->start + global->padded_bytes);
    }
}

static void arm_unit(const struct cordon_unit *unit, unsigned mode) {
    arm_sites(unit, mode);
    arm_globals(unit, mode);
}

static void enter_mode(unsigned mode) {
    if (!(mode & ARMED)) cordon_undo_arming(false);
    if (mode & ~cordon_mode & WATCHES_EVERYTHING) older_blocks_need_marks = true;
    cordon_origin_roles[HELD_ANNEX_ORIGIN] = NAMED_FOR_FREED;
    for (const struct cordon_unit *unit = cordon_units; unit; unit = unit->next) arm_origins(unit, mode);
    if (mode & cordon_mode & WATCHES_EVERYTHING) older_blocks_need_marks = false;
    if (older_blocks_need_marks) cordon_plan_marking();
    if (!mode) cordon_is_marking = false;
    memset(&next_filter, 0, sizeof next_filter);
    for (const struct cordon_unit *unit = cordon_units; unit; unit = unit->next) arm_unit(unit, mode);
    for (size_t at = 0; at < SITE_FILTER_WORDS; at++) {
        cordon_site_filter.named[at] = next_filter.named[at];
        cordon_site_filter.of_freed[at] = next_filter.of_freed[at];
    }
    cordon_mode = mode;
    __atomic_thread_fence(__ATOMIC_SEQ_CST);
    while (older_blocks_need_marks && !cordon_is_marking && !cordon_mark_slice()) {}
    older_blocks_need_marks = false;
    cordon_watch_variables();
    cordon_levels_reset();
    for (const struct cordon_unit *unit = cordon_units; unit; unit = unit->next) *unit->armed = mode & ARMED;
    if (mode & ARMED) cordon_undo_arming(true);
}

void cordon_arm(const struct cordon_fault *names, size_t count, bool everything) {
    lock(&cordon_units_lock);
    has_names = count > 0;
    if (has_names || everything || cordon_mode) {
        cordon_names_replace(names, count);
        unsigned mode = everything ? ARMED | WATCHES_EVERYTHING : 0;
        for (struct cordon_unit *unit = cordon_units; unit && has_names; unit = unit->next) mode |= needs_of(unit);
        enter_mode(mode);
    }
    unlock(&cordon_units_lock);
}

bool cordon_is_armed(void) { return cordon_mode & ARMED; }

void cordon_go_on_marking(void) {
    if (cordon_is_arming) return;
    const uint64_t signals = hold_signals();
    if (try_lock(&cordon_units_lock)) {
        if (cordon_is_marking && cordon_mark_slice()) {
            __atomic_store_n(&cordon_is_marking, false, __ATOMIC_RELEASE);
            for (const struct cordon_unit *unit = cordon_units; unit; unit = unit->next) arm_sites(unit, cordon_mode);
        }
        unlock(&cordon_units_lock);
    }
    release_signals(signals);
}

/* Once the numbers run out, all further units share the last ones, whose keys stay unknown. */
static void number_origins(struct cordon_unit *unit) {
    enum { SHARED = ORIGINS_MAX - CORDON_UNIT_ORIGINS_MAX };
    if (origin_count + unit->origin_count > SHARED) {
        unit->first_origin = (uint32_t)SHARED << CORDON_ORIGIN_SHIFT;
        return;
    }
    unit->first_origin = origin_count << CORDON_ORIGIN_SHIFT;
    memcpy(&cordon_origin_keys[origin_count], unit->origins, unit->origin_count * sizeof *unit->origins);
    origin_count += unit->origin_count;
}

/* Units from before version 0.3 call this. They do not say when they are unwound, so they would cause false faults. */
void cordon_unit_loaded(void) {
    cordon_give_up("cordon: part of this program was compiled by an earlier `cordon cc`. Rebuild all of it from clean.\n");
}

/* Each unit's first constructor calls this. */
void cordon_unit_added(struct cordon_unit *unit) {
    cordon_globals_add(unit);
    cordon_is_arming = true;
    lock(&cordon_units_lock);
    number_origins(unit);
    unit->next = cordon_units;
    cordon_units = unit;
    unsigned mode = cordon_mode | (has_names ? needs_of(unit) : 0);
    if (mode != cordon_mode) {
        enter_mode(mode);
    } else if (mode) {
        arm_origins(unit, mode);
        arm_unit(unit, mode);
        older_blocks_need_marks = false;
        *unit->armed = mode & ARMED;
        cordon_levels_reset();
    }
    unlock(&cordon_units_lock);
    cordon_is_arming = false;
}

/* Each unit's last destructor calls this. */
void cordon_unit_unloaded(struct cordon_unit *unit) {
    cordon_is_arming = true;
    lock(&cordon_units_lock);
    struct cordon_unit **link = &cordon_units;
    while (*link && *link != unit) link = &(*link)->next;
    if (*link) *link = unit->next;
    cordon_gates_remove(unit);
    unlock(&cordon_units_lock);
    cordon_is_arming = false;
    cordon_globals_remove(unit);
    cordon_forget_finished();
}
