/* The C library never moves a block that shrinks, and programs keep its old address unawares. So such a block keeps its
 * slot here too. A slot cannot be split, so this limits what each size, and all together, may waste. Beyond a limit the
 * block moves, or else a cache of trimmed buffers could take a hundred times its memory. */
#include <stdatomic.h>

#include "checks.h"

enum { WASTE_BYTES_MAX = 32 << 20, TOTAL_WASTE_BYTES_MAX = 2 * WASTE_BYTES_MAX };

/* A release does not lower `bytes`, so the region is counted again whenever `asked` reaches half the limit. */
static struct waste {
    _Atomic size_t bytes, asked;
} wastes[REGION_COUNT], total;

/* A block that fills half its slot costs too little to count. */
static size_t waste_of(const struct region *region, size_t bytes) {
    return region->slot_bytes > 2 * bytes + 64 ? region->slot_bytes - bytes : 0;
}

static void recount(struct region *region) {
    size_t bytes = 0;
    for (struct slot slot = {region, 1}; slot.index < region->used; slot.index++) {
        if (is_one_way(slot) && (slot.index = cordon_one_way_skip(slot)) >= region->used) break;
        if (is_live(slot_state(slot))) bytes += waste_of(region, block_bytes(slot));
    }
    bytes = smaller(bytes, WASTE_BYTES_MAX);
    total.bytes += bytes - atomic_exchange(&wastes[region - cordon_regions].bytes, bytes);
}

/* A region that has little waste for its number of slots is not worth the search. */
static void recount_all(void) {
    for (unsigned number = 0; number < REGION_COUNT; number++) {
        if (wastes[number].bytes > 64UL * cordon_regions[number].used) recount(&cordon_regions[number]);
    }
}

static bool is_count_due(struct waste *waste, size_t added) {
    if ((waste->asked += added) < WASTE_BYTES_MAX / 2) return false;
    waste->asked = added;
    return true;
}

char *cordon_clear_slot(const struct region *region, char *block) {
    if (region->slot_bytes >= ZERO_BY_KERNEL_BYTES && !madvise(block, region->slot_bytes, MADV_DONTNEED)) return block;
    /* The last bytes are the next block's margin. */
    return __builtin_memset(block, 0, region->slot_bytes - CORDON_SHORT_READ_BYTES);
}

bool cordon_may_keep_slot(struct slot slot, size_t bytes) {
    struct waste *waste = &wastes[slot.region - cordon_regions];
    const size_t added = waste_of(slot.region, bytes) - waste_of(slot.region, block_bytes(slot));
    if (added > WASTE_BYTES_MAX || slot.region->slot_bytes - bytes > INT32_MAX) return false;
    if (!added) return true;
    if (is_count_due(waste, added)) recount(slot.region);
    if (is_count_due(&total, added)) recount_all();
    if (waste->bytes + added > WASTE_BYTES_MAX || total.bytes + added > TOTAL_WASTE_BYTES_MAX) return false;
    total.bytes += added;
    waste->bytes += added;
    return true;
}
