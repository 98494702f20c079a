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
    if (*origin_roles(slot_origin(slot)) & NAMED_FOR_FREED && !in_watched_region(slot) &&
        abandoned_bytes + slot.region->slot_bytes <= ABANDONED_BYTES_MAX) {
        abandoned_bytes += slot.region->slot_bytes;
        return;
    }
    if (!in_watched_region(slot) && *shadow_of(slot_start(slot))) cordon_clear_marks(slot, 0);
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
    if (quarantine == &for_detectors && quarantine->count > PREFETCH_BLOCKS) {
        prefetch_slot(slot_of(quarantine->blocks[place(quarantine, PREFETCH_BLOCKS)]));
    }
    quarantine->blocks[place(quarantine, quarantine->count++)] = (struct held){slot.region - cordon_regions, slot.index};
    quarantine->bytes += slot.region->slot_bytes;
    if (quarantine != &for_one_way) cordon_quarantined_bytes += slot.region->slot_bytes;
}

FLAT __attribute__((noinline)) void cordon_hold_or_recycle(void *block) {
    struct slot slot = slot_at(block);
    unsigned mode = cordon_mode;
    bool is_named = is_held_long(slot_origin(slot));
    if (!is_named && !is_one_way(slot) && !(mode & (WATCHES_EVERYTHING | HOLDS_EVERYTHING))) return recycle_slot(slot);
    set_state(slot, BLOCK_HELD);
    lock(&cordon_quarantine_lock);
    if (is_one_way(slot)) {
        hold(&for_one_way, slot);
    } else if (is_named && !cordon_is_mapped_ahead) {
        cordon_sweep_hold(slot);
    } else if (mode & WATCHES_EVERYTHING) {
        hold(&for_detectors, slot);
    } else {
        hold(&brief, slot);
    }
    unlock(&cordon_quarantine_lock);
}
