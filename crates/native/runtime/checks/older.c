/* Marks the blocks that are older than the signatures which watch them.
 *
 * A large heap would hold up arming, so it is marked a slice at a time. Until that is done, every check comes to the
 * runtime, which first marks the blocks that the access could overrun. So the checks answer as if all were marked. */
#include <errno.h>

#include "checks.h"

enum {
    MAPPED_STEP_BYTES = 64 << 10,
    DENSE_STEP_BYTES = 512 << 10,
    /* So much of the heap takes some 0.2 ms. */
    SLICE_BYTES = 2 << 20,
    CHECKS_EACH_SLICE = 8192,
};

bool cordon_is_marking;
static struct slot next;

/* This is `cordon_mark_surroundings` for a plain block with little slack, of which there may be millions. */
static void mark_tight_block(char *start, size_t slot_bytes, unsigned slack) {
    int8_t *before = shadow_of(start) - 1, *last = before + slot_bytes / CORDON_GRANULE;
    int8_t partial = (int8_t)(~slack % CORDON_GRANULE ?: SHADOW_MARK);
    *last = SHADOW_MARK;
    last[-(long)(slack / CORDON_GRANULE)] = partial;
    *before = (int8_t)(*before ?: CORDON_GRANULE - 1);
}

/* Returns how far the shadow from the slot on is ready to be marked. Where marks are dense, one call for many of its
 * pages costs less than a fault for each. */
static const char *prepare_shadow(struct slot slot, const char *mapped_end) {
    const char *start = slot_start(slot);
    bool is_dense = (uintptr_t)start - (uintptr_t)mapped_end < PAGE_BYTES &&
                    (slot.region->used - slot.index) * slot.region->slot_bytes >= DENSE_STEP_BYTES;
    size_t bytes = is_dense ? DENSE_STEP_BYTES : MAPPED_STEP_BYTES;
    if (!cordon_shadow_map(start - CORDON_GRANULE, bytes + MAPPED_STEP_BYTES)) return NULL;
    void *page = (void *)round_down((uintptr_t)shadow_of(start), PAGE_BYTES);
    if (is_dense) madvise(page, bytes / CORDON_GRANULE, MADV_POPULATE_WRITE);
    return start + bytes;
}

/* Another thread may be freeing a block meanwhile, which only leaves a stale mark. */
static void mark_blocks(struct slot first, uint32_t end) {
    uint8_t everything = cordon_mode & WATCHES_EVERYTHING ? NAMED_FOR_BOUNDS : 0;
    struct region region = *first.region;
    const char *mapped_end = NULL;
    for (uint32_t index = first.index ?: 1; index < end && index < region.used; index++) {
        uint32_t tag = *slot_tag((struct slot){&region, index}), slack = tag >> SLACK_SHIFT & SLACK_MASK;
        struct slot slot = {first.region, index};
        if (UNLIKELY(tag >> CORDON_ORIGIN_SHIFT == ANNEX_ORIGIN) && is_live(tag & STATE_MASK)) {
            cordon_annex_prefetch((struct slot){slot.region, smaller(index + 8UL, region.used - 1)});
            cordon_annex_watch(slot);
        }
        if (!((*origin_roles(tag) | everything) & NAMED_FOR_BOUNDS) || !is_live(tag & STATE_MASK)) continue;
        char *start = slot_start((struct slot){&region, index});
        if (UNLIKELY(start >= mapped_end)) mapped_end = prepare_shadow(slot, mapped_end);
        if (region.tag_words == 1 && slack < smaller(16, region.slot_bytes - 1) && start < mapped_end) {
            mark_tight_block(start, region.slot_bytes, slack);
        } else {
            cordon_mark_surroundings(slot);
        }
    }
}

/* Only the ends of a plain block are marked, however large it is. */
static size_t cost_of_slot(const struct region *region) {
    return region < &cordon_regions[ANNEX_REGIONS] ? smaller(region->slot_bytes, PAGE_BYTES) : region->slot_bytes;
}

void cordon_plan_marking(void) {
    size_t cost = 0;
    for (const struct region *region = cordon_regions; region < &cordon_regions[WATCHED_REGIONS]; region++)
        cost += region->used * cost_of_slot(region);
    next = (struct slot){cordon_regions, 0};
    cordon_is_marking = cost > SLICE_BYTES;
}

bool cordon_mark_slice(void) {
    for (size_t cost = 0; next.region < &cordon_regions[WATCHED_REGIONS];) {
        if (cost > SLICE_BYTES) return false;
        uint32_t used = next.region->used;
        uint32_t end = smaller(used, next.index + (SLICE_BYTES - cost) / cost_of_slot(next.region) + 1);
        mark_blocks(next, end);
        cost += (end - next.index) * cost_of_slot(next.region);
        next = end == used ? (struct slot){next.region + 1, 0} : (struct slot){next.region, end};
    }
    return true;
}

static void mark_around(const char *address, size_t bytes) {
    if (!in_heap(address) || in_watched_region(slot_at(address))) return;
    struct slot slot = slot_at(address);
    struct allocation own = slot.index ? allocation_at(slot, address) : (struct allocation){0};
    if (is_live(own.state) && address >= own.start && address + bytes <= own.start + own.bytes) return;
    /* The last slot that it reaches may end with the mark of the next. */
    mark_blocks(slot, slot.index + bytes / slot.region->slot_bytes + 3);
}

/* The checks themselves pay for the slices, since a process may never read again. Threads may miscount. */
COLD_ENTRY __attribute__((noinline)) void cordon_mark_for(const char *address, size_t bytes) {
    static volatile unsigned checks;
    int saved_errno = errno;
    mark_around(address, bytes);
    if (++checks % CHECKS_EACH_SLICE == 0) cordon_go_on_marking();
    errno = saved_errno;
}
