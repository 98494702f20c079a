/* Where freed blocks wait, with their bytes intact, before their slots are used again. */
#include <unistd.h>

#include "checks.h"

/* A ring of freed blocks. When it is full, the oldest leaves. */
struct quarantine {
    size_t bytes_max, bytes, first, count;
    struct held {
        uint32_t region, index;
    } *blocks;
};

/* Each has a place for every 32 bytes, and no more, because it goes round all its places. */
#define QUARANTINE(limit) {.bytes_max = (limit), .blocks = (struct held[(limit) / 32]){0}}
static struct slot slot_of(struct held held) { return (struct slot){&cordon_regions[held.region], held.index}; }
static size_t place(const struct quarantine *quarantine, size_t age) {
    return (quarantine->first + age) & (quarantine->bytes_max / 32 - 1);
}

static struct quarantine for_one_way = QUARANTINE(2 << 20), for_detectors = QUARANTINE(4 << 20),
                         brief = QUARANTINE(BRIEF_QUARANTINE_BYTES);
/* A named origin's blocks that are older than its signature have ordinary slots. Up to this much of those is never
 * used again, since a sweep does not see pointers on the stack. */
enum { ABANDONED_BYTES_MAX = 2 << 20 };
static size_t abandoned_bytes;
cordon_lock cordon_quarantine_lock;
uint32_t cordon_quarantined_bytes;

/* A watched region's free slots stay marked, since each allocation there sets its own marks. */
void cordon_reuse(struct slot slot) {
    /* Such a process has no one-way slots, so from here on it could miss a use after free. */
    if (UNLIKELY(cordon_is_mapped_ahead)) syscall(SYS_exit_group, 0);
    if (is_one_way(slot)) {
        cordon_one_way_finish(slot);
        return;
    }
    if (in_watched_region(slot)) return recycle_slot(slot);
    if (*origin_roles(slot_origin(slot)) & NAMED_FOR_FREED &&
        abandoned_bytes + slot.region->slot_bytes <= ABANDONED_BYTES_MAX) {
        abandoned_bytes += slot.region->slot_bytes;
        return;
    }
    if (*shadow_of(slot_start(slot))) cordon_clear_marks(slot, 0);
    recycle_slot(slot);
}

static void hold(struct quarantine *quarantine, struct slot slot) {
    while (quarantine->count && (place(quarantine, quarantine->count) == quarantine->first ||
                                 quarantine->bytes + slot.region->slot_bytes > quarantine->bytes_max)) {
        struct slot oldest = slot_of(quarantine->blocks[quarantine->first]);
        quarantine->first = place(quarantine, 1);
        quarantine->count--;
        quarantine->bytes -= oldest.region->slot_bytes;
        cordon_reuse(oldest);
    }
    if (quarantine->count > PREFETCH_BLOCKS) {
        struct slot soon = slot_of(quarantine->blocks[place(quarantine, PREFETCH_BLOCKS)]);
        __builtin_prefetch(&quarantine->blocks[place(quarantine, 3UL * PREFETCH_BLOCKS)]);
        quarantine == &for_one_way ? __builtin_prefetch(slot_tag(soon)) : prefetch_slot(soon);
    }
    quarantine->blocks[place(quarantine, quarantine->count++)] = (struct held){slot.region - cordon_regions, slot.index};
    quarantine->bytes += slot.region->slot_bytes;
    if (quarantine != &for_one_way) cordon_quarantined_bytes += slot.region->slot_bytes;
}

static FLAT __attribute__((noinline)) void hold_all(const struct slot *slots, size_t count) {
    lock(&cordon_quarantine_lock);
    for (const struct slot *slot = slots; slot < slots + count; slot++) {
        if (is_one_way(*slot)) {
            hold(&for_one_way, *slot);
        } else if (is_held_long(slot_origin(*slot)) && !cordon_is_mapped_ahead) {
            cordon_sweep_hold(*slot);
        } else if (cordon_mode & WATCHES_EVERYTHING) {
            hold(&for_detectors, *slot);
        } else {
            hold(&brief, *slot);
        }
    }
    unlock(&cordon_quarantine_lock);
}

FLAT __attribute__((noinline)) void cordon_hold_or_recycle(void *block) {
    struct slot slot = slot_at(block);
    bool holds_all = cordon_mode & (WATCHES_EVERYTHING | HOLDS_EVERYTHING);
    if (!holds_all && !is_held_long(slot_origin(slot)) && !is_one_way(slot)) return recycle_slot(slot);
    set_state(slot, BLOCK_HELD);
    struct freed *own = cordon_freed;
    if (UNLIKELY(!own)) return hold_all((struct slot[]){slot}, 1);
    own->slots[own->count++] = slot;
    own->bytes += slot.region->slot_bytes;
    if (own->count < FREED_BLOCKS_MAX && own->bytes < FREED_BYTES_MAX) return;
    hold_all(own->slots, own->count);
    own->count = own->bytes = 0;
}
