/* AddressSanitizer's calls that put part of an object out of bounds. Only a harness is told that it has them.
 *
 * Nothing else marks the shadow inside a global or a watched block, so there a mark is the only record. The stack is
 * left alone, because its marks can be stale. */
#include "checks.h"

bool cordon_has_poison;

static bool can_be_poisoned(const char *start, size_t bytes, struct object *object) {
    bool is_found = in_heap(start) ? slot_at(start).region >= &cordon_regions[WATCHED_REGIONS] &&
                                         cordon_find_block(start, object)
                                   : cordon_find_global(start, object);
    return is_found && bytes && object->state == BLOCK_LIVE && bytes <= object->bytes &&
           (size_t)(start - object->start) <= object->bytes - bytes;
}

/* How many bytes at the start of a granule may be used. */
static size_t allowed_in(const char *granule) {
    int8_t shadow = *shadow_of(granule);
    if (shadow < 0) return 0;
    return shadow ? (size_t)shadow : CORDON_GRANULE;
}

static void allow(const char *granule, size_t bytes) {
    cordon_shadow_map(granule, CORDON_GRANULE);
    *shadow_of(granule) = (int8_t)(bytes ? (int)(bytes % CORDON_GRANULE) : SHADOW_MARK);
}

__attribute__((weak)) void __asan_poison_memory_region(const char *start, size_t bytes) {
    struct object object;
    if (!cordon_harness || !can_be_poisoned(start, bytes, &object)) return;
    cordon_has_poison = true;
    for (const char *at = start - (uintptr_t)start % CORDON_GRANULE; at < start + bytes; at += CORDON_GRANULE) {
        if (at + allowed_in(at) <= start + bytes) allow(at, at < start ? smaller(start - at, allowed_in(at)) : 0);
    }
}

__attribute__((weak)) void __asan_unpoison_memory_region(const char *start, size_t bytes) {
    struct object object;
    if (!cordon_has_poison || !bytes || !can_be_poisoned(start, 1, &object)) return;
    const char *end = start + smaller(bytes, object.start + object.bytes - start);
    for (const char *at = start - (uintptr_t)start % CORDON_GRANULE; at < end; at += CORDON_GRANULE) {
        if (at + allowed_in(at) < end) allow(at, smaller(end - at, CORDON_GRANULE));
    }
}

void cordon_check_poison(const struct cordon_site *site, const char *address, size_t bytes, bool write) {
    struct object object;
    if (!bytes || shadow_allows(address, bytes) || !can_be_poisoned(address, bytes, &object)) return;
    const char *at = address - (uintptr_t)address % CORDON_GRANULE;
    while (allowed_in(at) == CORDON_GRANULE) at += CORDON_GRANULE;
    at += allowed_in(at);
    object.bytes = (at > address ? at : address) - object.start;
    cordon_raise_bounds(site, &object, address, bytes, write, BLAME_OWN);
}
