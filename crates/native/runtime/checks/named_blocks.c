/* Searches the heap for a live block whose origin an overrun names. Any code may be given such a block, so a process stays
 * alert while it has one. The search goes a slice at a time, and rests at a block that it has found. */
#include "checks.h"

enum { SLICE_SLOTS = 1 << 15 };

static struct slot next;

void cordon_search_blocks_again(bool is_whole) {
    const struct slot first = {&cordon_regions[is_whole ? PLAIN_REGIONS : WATCHED_REGIONS], 1};
    if (!next.region || next.region >= first.region) next = first;
}

static uint64_t named_key_in(struct slot slot) {
    if (!is_live(slot_state(slot))) return 0;
    if (is_annex(slot)) return cordon_annex_named_key(slot);
    return *origin_roles(slot_origin(slot)) & NAMED_FOR_BOUNDS ? origin_key(slot_origin(slot)) : 0;
}

bool cordon_search_blocks(uint64_t *key) {
    for (unsigned left = SLICE_SLOTS; next.region < &cordon_regions[REGION_COUNT]; next = (struct slot){next.region + 1, 1}) {
        for (; next.index < next.region->used; next.index++) {
            if (is_one_way(next) && (next.index = cordon_one_way_skip(next)) >= next.region->used) break;
            if ((*key = named_key_in(next)) || !left--) return false;
        }
    }
    return true;
}
