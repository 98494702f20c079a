/* The closer look at an access, and the fault that it may find.
 *
 * An access is a fault only if it touches a byte that belongs to no live object. Correct programs keep pointers
 * that lie outside their objects, so the base pointer only says whom to blame. The exception is a site that a
 * signature names, where a jump from the base's object into any other counts too. C forbids every jump that counts,
 * so a sum of integers has no base. */
#include <errno.h>
#include <signal.h>
#include <string.h>

#include "checks.h"

__thread const char *cordon_misused, *cordon_emptied, *cordon_released;
__thread bool cordon_skips_function;

/* A coroutine's stack may be a heap block. */
static inline bool is_running_stack(struct slot slot) {
    return UNLIKELY((size_t)((char *)__builtin_frame_address(0) - slot_start(slot)) < slot.region->slot_bytes);
}

bool cordon_find_object(const char *address, struct object *found) {
    if (in_heap(address))
        return (is_running_stack(slot_at(address)) && cordon_find_buffer(address, found)) || cordon_find_block(address, found);
    if (cordon_find_variable(address, found) || cordon_find_global(address, found)) return true;
    if (cordon_find_request(address, found)) return true;
    if (in_shadow(address)) return false;
    /* There may be thousands of threads, so they are searched only with a reason. */
    return *shadow_of(address) && (cordon_find_in_any_thread(address, found) || cordon_find_finished(address, found));
}

/* A range that starts inside another thread's variable meets its first mark only at the variable's end. A named site may be
 * given one that has no marks. */
bool cordon_find_start(const struct cordon_site *site, const char *address, size_t bytes, struct object *found) {
    enum { LENT_BYTES_MAX = 256 << 10 };
    if (cordon_find_object(address, found)) return true;
    if (in_heap(address) || !can_be_mapped(address)) return false;
    bytes = smaller(bytes, LENT_BYTES_MAX);
    bool may_be_marked = bytes && !(can_be_mapped(address + bytes - 1) && is_unmarked(address, bytes));
    return (may_be_marked || (site && roles_of(site->key) & SITE_OF_BOUNDS)) && cordon_find_in_any_thread(address, found);
}

bool cordon_is_block(const char *start) {
    return in_heap(start) && !(is_running_stack(slot_at(start)) && cordon_find_variable(start, &(struct object){0}));
}

/* The site of the last access that containment let go ahead. */
static __thread uint64_t contained_site;

/* Returns the bound to give a fortified call that has just been checked. */
size_t cordon_check_bound(const struct cordon_site *site, size_t bound) {
    if (LIKELY(!contained_site) || contained_site != named_site(site)->key) return bound;
    contained_site = 0;
    return SIZE_MAX;
}

bool cordon_raise(struct cordon_fault fault, bool intact) {
    int saved_errno = errno;
    uint32_t origin = cordon_origin;
    const bool is_contained = cordon_on_fault(&fault, intact);
    contained_site = is_contained ? fault.site : 0;
    cordon_origin = origin;
    errno = saved_errno;
    return is_contained;
}

void cordon_raise_bounds(const struct cordon_site *site, const struct object *object, const char *address, size_t bytes,
                         bool write, enum blame blame) {
    bool far = blame == BLAME_FAR;
    uintptr_t end, own_end = (uintptr_t)object->start + object->bytes;
    if (__builtin_add_overflow((uintptr_t)address, bytes, &end)) end = UINTPTR_MAX;
    uint64_t before = address < object->start ? (uintptr_t)object->start - (uintptr_t)address : 0;
    uint64_t after = end > own_end ? end - own_end : 0, extent = before > after ? before : after;
    if (!write && !before && after && cordon_has_spilled(object->start, (const char *)end)) return;
    struct cordon_fault fault = {
        .kind = CORDON_BOUNDS, .site = site->key, .object = object->key, .extent = extent, .write = write, .far = far};
    if (blame == BLAME_OWN) fault.sides = (after ? CORDON_AFTER : 0) | (before ? CORDON_BEFORE : 0);
    if (cordon_harness && write) cordon_weigh_write(object, address, bytes);
    cordon_misused = address >= object->start && extent <= CORDON_ROOM_BYTES ? object->start : NULL;
    cordon_is_undecided = false;
    cordon_raise(fault, false);
    if (cordon_is_undecided && !write) cordon_undecided_source = *object;
    cordon_misused = NULL;
    if (cordon_harness && !write && !far) cordon_guess_bytes(address, bytes);
}

/* A program must neither pass on a freed block's bytes, nor act on a stand-in's. Zeros that were there already
 * show no more than a comparison would. */
static bool is_harmless_read(const struct cordon_site *site, const char *address, size_t bytes) {
    if (site->flags & CORDON_SITE_FREES) return true;
    if (cordon_is_stand_in(slot_at(address))) return false;
    return site->flags & CORDON_SITE_STEERS || !bytes || (!*address && !memcmp(address, address + 1, bytes - 1));
}

/* A variable whose scope has ended keeps its place and its bytes until its function returns, or until another variable
 * takes the place and becomes the object there. So reading it can neither change nor reveal anything else. A harness is as
 * strict as AddressSanitizer, since it speaks for programs that have no such frames. */
static bool outlasts_scope(const struct object *variable, const char *address, size_t bytes) {
    struct object recorded;
    return !cordon_harness && contains(variable, address, bytes) &&
           (cordon_find_variable(address, &recorded) || cordon_find_in_any_thread(address, &recorded));
}

/* The latest site whose function can return in place of its access, and the one that is about to. */
static __thread const struct cordon_site *releasing_site, *skipped_site;

static void report_misuse(const struct cordon_site *site, const struct object *object, const char *address,
                          size_t bytes, bool write, enum blame blame) {
    if (object->state == BLOCK_LIVE) {
        cordon_raise_bounds(site, object, address, bytes, write, blame);
        return;
    }
    uint8_t kind = cordon_is_block(object->start) ? CORDON_FREED : CORDON_STALE;
    if (kind == CORDON_STALE && !write && outlasts_scope(object, address, bytes)) return;
    struct cordon_fault fault = {.kind = kind, .site = site->key, .object = object->key, .write = write};
    if (cordon_harness && write) cordon_weigh_write(object, address, bytes);
    if (kind == CORDON_FREED) fault.site = cordon_site_of_use(site, object->start);
    const bool is_held = object->state == BLOCK_HELD && contains(object, address, bytes);
    const bool is_intact = is_held && (write || is_harmless_read(site, address, bytes));
    cordon_released = kind == CORDON_FREED && site == releasing_site ? object->start : NULL;
    /* The pass may have mistaken an unlock for a release. So one is skipped only if it could not run. */
    const bool skips = cordon_skips_function = cordon_released && !is_intact;
    cordon_misused = skips ? NULL : object->start;
    cordon_emptied = site->flags & CORDON_SITE_EMPTIES ? address : NULL;
    if (cordon_raise(fault, is_intact || skips) && skips) skipped_site = site;
    cordon_misused = cordon_emptied = NULL;
    if (cordon_harness && !write) cordon_guess_bytes(address, bytes);
}

/* With no base to go by, an address in the padding between two objects belongs to the nearer. */
static void prefer_next_object(const char *address, struct object *object) {
    const char *end = object->start + object->bytes;
    struct object next;
    if (address < object->start || (object->state == BLOCK_LIVE && address < end)) return;
    size_t reach = address > end ? smaller(address - end - 1, CORDON_PAD_BEFORE) : 0;
    if (reach && cordon_find_object(address + reach, &next) && next.start > address && next.state == BLOCK_LIVE &&
        next.start <= address + reach) {
        *object = next;
    }
}

/* Takes an access with no base that lies before an object, and at least `gap` bytes past any other. If it may be a
 * tolerated overrun of that other, a side would make it a fault by chance. */
static enum blame blame_between(const struct cordon_site *site, size_t gap, size_t bytes, bool write) {
    struct cordon_fault overrun = {
        .kind = CORDON_BOUNDS, .site = site->key, .extent = gap + bytes, .write = write, .sides = CORDON_AFTER};
    return cordon_tolerates(&overrun) ? BLAME_NEARER : BLAME_OWN;
}

static size_t gap_before(const char *address, const struct object *touched) {
    if (address < touched->start) return CORDON_PAD_BEFORE - smaller(touched->start - address, CORDON_PAD_BEFORE);
    return address - touched->start - (touched->state == BLOCK_LIVE ? touched->bytes : 0);
}

/* A server may load a word that ends outside its object. A harness gets as little leeway as AddressSanitizer gives. */
static size_t judged_bytes(const struct cordon_site *site, const char *address, size_t bytes) {
    if (!(site->flags & CORDON_SITE_FIRST_BYTE)) return bytes;
    return cordon_harness ? smaller(bytes, CORDON_GRANULE - (uintptr_t)address % CORDON_GRANULE) : 1;
}

/* The detected variant went as far, but happened to land where nothing was mapped. */
static void raise_wild_jump(const struct cordon_site *site, bool write) {
    cordon_raise((struct cordon_fault){.kind = CORDON_WILD, .site = site->key, .write = write, .far = true}, false);
}

/* An array that counts from 1 has the base `array - 1`, which may lie in a neighbour. No whole element fits there, since
 * padding parts the two, so that base is no array in the neighbour. */
static bool counts_from_one(const struct cordon_site *site, const char *address, const char *base, struct object *array) {
    const char *first = base + site->element_bytes;
    return address >= first && cordon_find_object(first, array) && array->state == BLOCK_LIVE && base < array->start &&
           contains(array, first, site->element_bytes);
}

/* Any other base may lie in a neighbour too. The signature says which of the two the site is meant for. */
static bool comes_home(const struct cordon_site *site, const struct object *from, const struct object *to) {
    return roles_of(pair_key(site->key, to->key)) & ~roles_of(pair_key(site->key, from->key)) & NAMED_TOGETHER;
}

static __attribute__((noinline)) void look_closely(const struct cordon_site *site, const char *address, size_t bytes,
                                                   const char *base, bool write) {
    site = named_site(site);
    unsigned roles = roles_of(site->key);
    size_t judged = judged_bytes(site, address, bytes);
    struct object touched, meant;
    bool known = cordon_find_start(site, address, judged, &touched);
    bool inside = known && touched.state == BLOCK_LIVE && contains(&touched, address, judged);
    if (inside && UNLIKELY(cordon_harness) && !contains(&touched, address, bytes)) cordon_guess_bytes(address, bytes);
    if (inside && UNLIKELY(cordon_has_poison)) cordon_check_poison(site, address, judged, write);
    if (inside && roles & SITE_OF_FREED && in_heap(address)) {
        /* The bug's variants misuse whatever this site is given, so those origins are watched from now on. */
        uint8_t *origin = origin_roles(allocation_at(slot_at(address), address).origin);
        if (!(*origin & (NAMED_FOR_FREED | HELD_FOR_SITE))) *origin |= HELD_FOR_SITE;
    }
    bool is_in_padding = known && !inside && touched.state == BLOCK_LIVE;
    if (roles & SITE_OF_BOUNDS && !is_in_padding && cordon_find_array(site, base, &meant)) {
        if (!contains(&meant, address, judged)) cordon_raise_bounds(site, &meant, address, bytes, write, BLAME_FAR);
        if (inside) return;
    }
    if (inside && (!(roles & (SITE_OF_BOUNDS | SITE_OF_WILD)) || contains(&touched, base, 0))) return;

    if (counts_from_one(site, address, base, &meant)) base = meant.start;
    if (inside && contains(&touched, base, 0)) return;
    bool has_strayed = !inside && (roles & SITE_OF_BOUNDS || !known) && cordon_find_home(base, &meant) &&
                       (known ? roles_of(meant.key) & NAMED_FOR_BOUNDS : can_be_mapped(address));
    bool has_base = has_strayed || (cordon_find_object(base, &meant) && contains(&meant, base, 0));
    if (has_base && inside && comes_home(site, &meant, &touched)) return;
    if (known && !inside) {
        enum blame blame = BLAME_OWN;
        /* A freed block that the base merely strays into is not the one that was meant. */
        if (has_base && (meant.state == BLOCK_LIVE || touched.state != BLOCK_LIVE)) {
            touched = meant;
        } else {
            size_t gap = gap_before(address, &touched);
            prefer_next_object(address, &touched);
            if (address < touched.start) blame = blame_between(site, gap, bytes, write);
        }
        report_misuse(site, &touched, address, bytes, write, blame);
    } else if (has_base && meant.state == BLOCK_LIVE) {
        bool certain = !known && in_heap(address);
        if (certain || roles & SITE_OF_BOUNDS) {
            cordon_raise_bounds(site, &meant, address, bytes, write, certain ? BLAME_OWN : BLAME_FAR);
        } else if (roles & SITE_OF_WILD) {
            raise_wild_jump(site, write);
        }
    } else if (!known && in_heap(address) && cordon_find_block(address + slot_at(address).region->slot_bytes, &meant)) {
        /* The address is in a slot that was never used, just before a block. */
        size_t gap = address - slot_start(slot_at(address));
        report_misuse(site, &meant, address, bytes, write, blame_between(site, gap, bytes, write));
    } else if ((uintptr_t)address < NULL_BYTES) {
        cordon_foresee_crash((struct cordon_fault){.kind = CORDON_WILD, .site = site->key, .write = write}, SIGSEGV);
    } else if (!can_be_mapped(address)) {
        cordon_raise((struct cordon_fault){.kind = CORDON_WILD, .site = site->key, .write = write}, false);
    }
}

static inline __attribute__((always_inline)) bool stays_in(struct allocation found, const struct cordon_site *site,
                                                           unsigned count, const char *address, size_t bytes, const char *base) {
    struct object block = {found.start, found.bytes, 0, BLOCK_LIVE};
    return LIKELY(is_live(found.state) && contains(&block, address, bytes) && contains(&block, base, 0)) &&
           (LIKELY(!filter_has(cordon_site_filter.of_freed, site, count)) || is_held_long(found.origin));
}

static FLAT COLD_ENTRY __attribute__((noinline)) bool stays_in_piece(const struct cordon_site *site, const char *address,
                                                                     const char *base, size_t bytes, unsigned count) {
    return stays_in(allocation_at(slot_at(address), address), site, count, address, bytes, base);
}

/* A named site may run for every request. If it stays in its base's heap block, it is spared from `look_closely`.
 * The range may be that of `count` sites in a row. */
static inline __attribute__((always_inline)) bool stays_in_block(const struct cordon_site *site, unsigned count,
                                                                 const char *address, size_t bytes, const char *base) {
    if (!in_heap(address)) return false;
    struct slot slot = slot_at(address);
    if (UNLIKELY(cordon_has_poison || base == cordon_element.pointer || !slot.index)) return false;
    if (is_annex(slot)) return stays_in_piece(site, address, base, bytes, count);
    return stays_in(whole_block(slot), site, count, address, bytes, base) && !is_running_stack(slot);
}

static FLAT __attribute__((noinline)) void look(const struct cordon_site *site, const char *address, size_t bytes,
                                                const char *base, bool write) {
    if (stays_in_block(site, 1, address, bytes, base)) return;
    if (!may_be_named(site) && bytes <= SCANNED_BYTES_MAX) {
        if (is_marking()) cordon_mark_for(address, bytes);
        if (is_unmarked(address, bytes)) return;
    }
    look_closely(site, address, bytes, base, write);
}

void cordon_check_read(const struct cordon_site *site, const char *address, size_t bytes, const char *base) {
    if (UNLIKELY(!is_clear(site, address, bytes))) look(site, address, bytes, base, false);
}

void cordon_check_write(const struct cordon_site *site, const char *address, size_t bytes, const char *base) {
    if (UNLIKELY(!is_clear(site, address, bytes))) look(site, address, bytes, base, true);
}

/* This is apart so that its caller saves only the few registers that it uses itself. */
static COLD_ENTRY __attribute__((noinline)) void judge_access(const struct cordon_site *site, const char *address,
                                                              const char *base) {
    look_closely(site, address, site->bytes, base, site->flags & CORDON_SITE_WRITES);
}

static FLAT COLD_ENTRY __attribute__((noinline)) void look_at_access(const struct cordon_site *site, const char *address,
                                                                     const char *base, unsigned bytes) {
    if (!stays_in_block(site, 1, address, bytes, base)) judge_access(site, address, base);
}

static COLD_ENTRY __attribute__((noinline)) void look_if_marked(const struct cordon_site *site, const char *address,
                                                                const char *base, unsigned bytes) {
    if (is_marking()) cordon_mark_for(address, bytes);
    size_t end = (uintptr_t)address % CORDON_GRANULE + bytes;
    const int8_t *shadow = shadow_of(address);
    for (; end > CORDON_GRANULE && !*shadow; end -= CORDON_GRANULE) shadow++;
    if (*shadow && *shadow < (int)end) look_at_access(site, address, base, bytes);
}

/* Checked code calls this when a load or a store finds a mark in or beside its shadow. Mostly it lies in the last
 * granule of its object. Tail calls spare that case from saving registers. */
COLD_ENTRY void cordon_check_access(const struct cordon_site *site, const char *address, const char *base,
                                    unsigned bytes) {
    if (may_be_named(site)) __attribute__((musttail)) return look_at_access(site, address, base, bytes);
    if (LIKELY(!is_marking() && *shadow_of(address) >= (int)((uintptr_t)address % CORDON_GRANULE + bytes))) return;
    __attribute__((musttail)) return look_if_marked(site, address, base, bytes);
}

/* The same for an early access of a function that only releases its object. If that has been freed already, its bytes are
 * gone and the fault is stopped, this returns true, and the function returns at once. */
COLD_ENTRY bool cordon_check_releasing(const struct cordon_site *site, const char *address, const char *base, unsigned bytes) {
    const struct cordon_site *own = releasing_site = named_site(site);
    cordon_check_access(site, address, base, bytes);
    if (LIKELY(skipped_site != own)) return false;
    skipped_site = NULL;
    return true;
}

static COLD_ENTRY __attribute__((noinline)) void check_each(const struct cordon_site *site, const char *address,
                                                            const char *base, unsigned count, uint64_t offsets) {
    for (; count--; site++, offsets >>= 8) cordon_check_access(site, address + (uint8_t)offsets, base, site->bytes);
}

/* The same for the accesses of `count` sites in a row, which lie within `bytes`. Each has a byte of `offsets`. */
FLAT COLD_ENTRY void cordon_check_neighbours(const struct cordon_site *site, const char *address, const char *base,
                                             unsigned bytes, unsigned count, uint64_t offsets) {
    if (!filter_has(cordon_site_filter.named, site, count) && shadow_allows(address, bytes)) return;
    if (is_marking() || !stays_in_block(site, count, address, bytes, base)) check_each(site, address, base, count, offsets);
}

static COLD_ENTRY __attribute__((noinline)) bool leads_across(const char *address, const char *base, const char *from,
                                                              const char *to) {
    struct object left, reached;
    if (!cordon_find_object(base, &left) || !contains(&left, from, 0) || contains(&left, address, 0)) return false;
    if (!cordon_find_object(to, &reached)) return !in_heap(to) && can_be_mapped(to) && !cordon_find_home(to, &reached);
    return reached.state == BLOCK_LIVE && contains(&reached, to, 0);
}

/* Checked code calls this if it has added `to - from` to `base`. A program that measures the way from the base's object to
 * another means that other, as it would by using `to` itself. */
COLD_ENTRY const char *cordon_check_base(const struct cordon_site *site, const char *address, const char *base,
                                         const char *from, const char *to) {
    /* A replay must blame the same object whichever sites are named. */
    bool matters = cordon_mode & WATCHES_EVERYTHING || may_be_named(site) || *shadow_of(address);
    return UNLIKELY(matters) && leads_across(address, base, from, to) ? to : base;
}

/* Checked code calls this when an access leaves the variable that the source says it is meant for. */
void cordon_check_variable(const struct cordon_site *site, const char *address, size_t bytes,
                           const struct cordon_site *variable, const char *start, size_t variable_bytes) {
    struct object meant = {start, variable_bytes, variable->key, BLOCK_LIVE}, touched;
    site = named_site(site);
    if (!bytes || contains(&meant, address, judged_bytes(site, address, bytes))) return;
    /* A correct program may add the distance between two variables to one of them, having taken both addresses.
     * Unless everything is watched, the other may not be on record. */
    bool far = !(cordon_mode & WATCHES_EVERYTHING) &&
               (size_t)(address - start) >= cordon_padded_bytes(variable_bytes) &&
               (size_t)(start - address) > CORDON_PAD_BEFORE;
    if (cordon_find_object(address, &touched)) {
        /* The array may have been enlarged. */
        if (touched.start == start && contains(&touched, address, bytes)) return;
        far = touched.state == BLOCK_LIVE && contains(&touched, address, 1) && touched.start != start;
    }
    far = far && variable->flags & CORDON_SITE_ESCAPES;
    if (!far || roles_of(site->key) & SITE_OF_BOUNDS) {
        cordon_raise_bounds(site, &meant, address, bytes, site->flags & CORDON_SITE_WRITES, far ? BLAME_FAR : BLAME_OWN);
    } else if (roles_of(site->key) & SITE_OF_WILD) {
        raise_wild_jump(site, site->flags & CORDON_SITE_WRITES);
    }
}

/* Once it has poisoned anything, a harness calls this before each access to a global by its name. */
void cordon_check_in_global(const struct cordon_site *site, const char *address, size_t bytes) {
    struct object global;
    if (!cordon_find_global(address, &global) || !contains(&global, address, bytes)) return;
    site = named_site(site);
    cordon_check_poison(site, address, judged_bytes(site, address, bytes), site->flags & CORDON_SITE_WRITES);
}

/* A harness calls this before a load that is exempt from checks. That is no fault, but its bytes may need a guess. */
void cordon_check_exempt(const char *address, size_t bytes) {
    if (can_be_mapped(address) && !shadow_allows(address, bytes)) cordon_guess_bytes(address, bytes);
}

/* Checked code calls this before an integer division that would trap. */
void cordon_check_division(const struct cordon_site *site) {
    cordon_foresee_crash((struct cordon_fault){.kind = CORDON_DIVISION, .site = site->key}, SIGFPE);
}
