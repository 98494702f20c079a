/* The C library never moves a block that shrinks, and programs keep its old address unawares. So such a block keeps its
 * slot here too. A slot cannot be split, so this limits what each size may waste. Beyond the limit the block moves, or
 * else a cache of trimmed buffers could take a hundred times its memory. */
#include "checks.h"

enum { WASTE_BYTES_MAX = 32 << 20 };

/* A release does not lower `bytes`, so the region is counted again whenever `asked` reaches half the limit. */
static struct waste {
    _Atomic size_t bytes, asked;
} wastes[REGION_COUNT];

/* A block that fills half its slot costs too little to count. */
static size_t waste_of(const struct region *region, size_t bytes) {
    return region->slot_bytes > 2 * bytes + 64 ? region->slot_bytes - bytes : 0;
}

static size_t count_waste(struct region *region) {
    size_t bytes = 0;
    for (struct slot slot = {region, 1}; slot.index < region->used; slot.index++) {
        if (is_one_way(slot) && (slot.index = cordon_one_way_skip(slot)) >= region->used) break;
        if (is_live(slot_state(slot))) bytes += waste_of(region, block_bytes(slot));
    }
    return bytes;
}

bool cordon_may_keep_slot(struct slot slot, size_t bytes) {
    struct waste *waste = &wastes[slot.region - cordon_regions];
    const size_t added = waste_of(slot.region, bytes) - waste_of(slot.region, block_bytes(slot));
    if (added > WASTE_BYTES_MAX || slot.region->slot_bytes - bytes > INT32_MAX) return false;
    if (!added) return true;
    if ((waste->asked += added) >= WASTE_BYTES_MAX / 2) {
        waste->asked = added;
        waste->bytes = count_waste(slot.region);
    }
    if (waste->bytes + added > WASTE_BYTES_MAX) return false;
    waste->bytes += added;
    return true;
}
