/* Searches the heap for a live block whose origin an overrun names. Any code may be given such a block, so a process stays
 * alert while it has one. The search goes a slice at a time, and rests at a block that it has found. */
#include "checks.h"

enum { SLICE_SLOTS = 1 << 15 };

static struct slot next;

void cordon_search_blocks_again(bool is_whole) {
    const struct slot first = {&cordon_regions[is_whole ? PLAIN_REGIONS : WATCHED_REGIONS], 1};
    if (!next.region || next.region >= first.region) next = first;
}

static bool is_named(struct slot slot) {
    if (!is_live(slot_state(slot))) return false;
    return is_annex(slot) ? cordon_annex_has_named(slot) : *origin_roles(slot_origin(slot)) & NAMED_FOR_BOUNDS;
}

enum block_search cordon_search_blocks(void) {
    for (unsigned left = SLICE_SLOTS; next.region < &cordon_regions[REGION_COUNT]; next = (struct slot){next.region + 1, 1}) {
        for (; next.index < next.region->used; next.index++) {
            if (is_one_way(next) && (next.index = cordon_one_way_skip(next)) >= next.region->used) break;
            if (is_named(next)) return NAMED_BLOCK_FOUND;
            if (!left--) return SEARCH_UNFINISHED;
        }
    }
    return NO_NAMED_BLOCK;
}
