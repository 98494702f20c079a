/* What happens to heap blocks while the program is armed. A block whose origin is watched is padded, its
 * surroundings are marked in the shadow, and once freed it waits in quarantine, marked all over. */
#include <errno.h>

#include "checks.h"
#include "cordon_undo.h"

enum {
    PAD_BYTES_MIN = 16,
    PAD_BYTES_MAX = 2048,
    /* Only this much of a huge freed block is marked, because the marks take an eighth as much memory. */
    MARKED_BYTES_MAX = 16 << 20,
    QUARANTINE_BLOCKS_MAX = 1 << 18,
};

/* When a quarantine is full, its oldest block is reused. */
struct quarantine {
    size_t bytes, first, count;
    char *blocks[QUARANTINE_BLOCKS_MAX];
};

/* Named origins have a quarantine of their own, so that other blocks cannot flush it. */
static struct quarantine for_named, for_others;
enum { NAMED_BYTES_MAX = 8 << 20, DETECTOR_BYTES_MAX = 8 << 20, BRIEF_BYTES_MAX = 256 << 10 };
cordon_lock cordon_quarantine_lock;

static bool is_watched(uint32_t origin) { return cordon_mode & WATCHES_EVERYTHING || *origin_roles(origin); }
static bool in_watched_region(struct slot slot) { return slot.region >= &cordon_regions[WATCHED_REGIONS]; }

/* AddressSanitizer lets a program use one byte of an empty block, so we must too. */
static size_t usable_bytes(struct slot slot) { return block_bytes(slot) ?: 1; }

static void mark_surroundings(struct slot slot) {
    const char *start = slot_start(slot), *end = start + usable_bytes(slot);
    /* In a plain region, only the last byte before the block is sure to belong to no other. */
    cordon_shadow_mark_after(start - (in_watched_region(slot) ? PAD_BYTES_MIN : 1), start);
    cordon_shadow_mark_after(end, end + smaller(start + slot.region->slot_bytes - end, PAGE_BYTES));
}

static unsigned region_for(size_t bytes, size_t alignment, bool watched) {
    if (watched) bytes += PAD_BYTES_MIN + smaller(bytes / 8, PAD_BYTES_MAX) - 1;
    if (bytes > BLOCK_BYTES_MAX) return REGION_COUNT;
    unsigned size_class = class_for(bytes);
    if (alignment > 16) {
        cordon_heap_start_once();
        while (size_class < CLASS_COUNT && cordon_regions[size_class].slot_bytes & (alignment - 1)) size_class++;
        if (size_class == CLASS_COUNT) return REGION_COUNT;
    }
    return size_class + (watched ? WATCHED_REGIONS : PLAIN_REGIONS);
}

static void take_back(void *block) { cordon_release(slot_at(block)); }

void *cordon_allocate(size_t bytes, size_t alignment, uint32_t origin) {
    bool watched = cordon_mode && is_watched(origin);
    bool refused = watched && cordon_undo_refuses(origin_key(origin));
    unsigned region = bytes <= BLOCK_BYTES_MAX && !refused ? region_for(bytes, alignment, watched) : REGION_COUNT;
    struct slot slot = region < REGION_COUNT ? take_slot(region) : (struct slot){NULL, 0};
    if (!slot.index) {
        errno = ENOMEM;
        return NULL;
    }
    set_tag(slot, bytes, origin, watched ? BLOCK_MARKED : BLOCK_LIVE);
    if (watched) {
        cordon_shadow_clear(slot_start(slot), bytes);
        mark_surroundings(slot);
    }
    if (cordon_undo_open()) cordon_undo_allocated(slot_start(slot), bytes, take_back);
    return slot_start(slot);
}

static size_t marked_bytes(struct slot slot) { return smaller(slot.region->slot_bytes, MARKED_BYTES_MAX); }

static void restore_marks(void *block) {
    struct slot slot = slot_at(block);
    cordon_shadow_clear(block, in_watched_region(slot) ? block_bytes(slot) : marked_bytes(slot) - CORDON_GRANULE);
    if (slot_state(slot) == BLOCK_MARKED) mark_surroundings(slot);
}

/* A rewind puts back the tag, and then makes the shadow agree with it. */
static void log_tag(struct slot slot, bool changes_marks) {
    if (changes_marks) cordon_undo_at_rewind(restore_marks, slot_start(slot));
    cordon_undo_save(slot_tag(slot), slot.region->tag_words * sizeof(uint32_t));
}

bool cordon_resize_in_place(struct slot slot, size_t bytes, uint32_t origin) {
    /* A small block moves if anyone could be watching for a pointer to its old place. A large one stays, or else
     * growing it a little at a time would take quadratic time. */
    bool watched = is_watched(origin), large = bytes >= PAGE_BYTES && bytes <= BLOCK_BYTES_MAX;
    if (!large && (watched || bytes > BLOCK_BYTES_MAX || cordon_mode & HOLDS_EVERYTHING)) return false;
    if (slot_state(slot) != (watched ? BLOCK_MARKED : BLOCK_LIVE)) return false;
    if (slot.region - cordon_regions != region_for(bytes, 16, watched)) return false;
    size_t kept = round_down(smaller(bytes, block_bytes(slot)), CORDON_GRANULE);
    if (cordon_undo_open()) log_tag(slot, watched);
    set_tag(slot, bytes, origin, slot_state(slot));
    if (watched) {
        cordon_shadow_clear(slot_start(slot) + kept, bytes - kept);
        mark_surroundings(slot);
    }
    return true;
}

/* A watched region's free slots stay marked, since each allocation there sets its own marks. */
static void reuse(struct slot slot) {
    if (!in_watched_region(slot) && *shadow_of(slot_start(slot))) {
        cordon_shadow_clear(slot_start(slot), marked_bytes(slot) - CORDON_GRANULE);
    }
    recycle_slot(slot);
}

static void hold(struct quarantine *quarantine, struct slot slot, size_t bytes_max) {
    set_state(slot, BLOCK_HELD);
    lock(&cordon_quarantine_lock);
    while (quarantine->count && (quarantine->count == QUARANTINE_BLOCKS_MAX ||
                                 quarantine->bytes + slot.region->slot_bytes > bytes_max)) {
        struct slot oldest = slot_at(quarantine->blocks[quarantine->first]);
        quarantine->first = (quarantine->first + 1) % QUARANTINE_BLOCKS_MAX;
        quarantine->count--;
        quarantine->bytes -= oldest.region->slot_bytes;
        reuse(oldest);
    }
    quarantine->blocks[(quarantine->first + quarantine->count++) % QUARANTINE_BLOCKS_MAX] = slot_start(slot);
    quarantine->bytes += slot.region->slot_bytes;
    unlock(&cordon_quarantine_lock);
}

static bool is_named_for_freed(struct slot slot) {
    return cordon_mode && *origin_roles(slot_origin(slot)) & (NAMED_FOR_FREED | HELD_FOR_SITE);
}

static void hold_or_recycle(struct slot slot) {
    unsigned mode = cordon_mode;
    if (is_named_for_freed(slot)) {
        hold(&for_named, slot, NAMED_BYTES_MAX);
    } else if (mode & WATCHES_EVERYTHING) {
        hold(&for_others, slot, DETECTOR_BYTES_MAX);
    } else if (mode & HOLDS_EVERYTHING) {
        hold(&for_others, slot, BRIEF_BYTES_MAX);
    } else {
        recycle_slot(slot);
    }
}

static void finish_release(void *block) { hold_or_recycle(slot_at(block)); }

void cordon_release(struct slot slot) {
    char *start = slot_start(slot);
    bool marks = is_named_for_freed(slot) || cordon_mode & WATCHES_EVERYTHING;
    if (cordon_undo_open()) log_tag(slot, marks || slot_state(slot) == BLOCK_MARKED);
    if (slot_state(slot) == BLOCK_MARKED) {
        cordon_pools_release(start, block_bytes(slot));
        /* The last granule is left alone, because it may guard the next block against an underrun. */
        size_t from = round_down(block_bytes(slot), CORDON_GRANULE), rest = slot.region->slot_bytes - from;
        if (!in_watched_region(slot)) cordon_shadow_clear(start + from, smaller(rest - CORDON_GRANULE, 2 * PAGE_BYTES));
    }
    if (marks) cordon_shadow_mark(start, marked_bytes(slot));
    /* A rewind may bring the block back, so until the commit nothing else can have it. */
    if (cordon_undo_open() && cordon_undo_at_commit(finish_release, start, slot.region->slot_bytes)) {
        set_state(slot, BLOCK_HELD);
    } else {
        hold_or_recycle(slot);
    }
}

void cordon_watch_older_blocks(void) {
    uint8_t everything = cordon_mode & WATCHES_EVERYTHING ? NAMED_FOR_BOUNDS : 0;
    for (unsigned number = PLAIN_REGIONS; number < WATCHED_REGIONS; number++) {
        struct region region = cordon_regions[number];
        for (uint32_t index = 1; index < region.used; index++) {
            uint32_t *tag = slot_tag((struct slot){&region, index}), seen = *tag;
            if (LIKELY(!((*origin_roles(seen) | everything) & NAMED_FOR_BOUNDS))) continue;
            if ((seen & STATE_MASK) != BLOCK_LIVE && (seen & STATE_MASK) != BLOCK_MARKED) continue;
            /* Another thread may be freeing the block. */
            uint32_t marked = (seen & ~STATE_MASK) | BLOCK_MARKED;
            if (__atomic_compare_exchange_n(tag, &seen, marked, false, __ATOMIC_RELAXED, __ATOMIC_RELAXED)) {
                mark_surroundings((struct slot){&cordon_regions[number], index});
            }
        }
    }
}

bool cordon_find_block(const char *address, struct object *found) {
    struct slot slot = slot_at(address);
    if (!slot.index || !*slot_tag(slot)) {
        *found = (struct object){.state = BLOCK_FREE};
        return false;
    }
    /* The reciprocal rounds up, which in a slot of gigabytes can matter. */
    if (slot_start(slot) > address) slot.index--;
    enum block_state state = slot_state(slot) == BLOCK_MARKED ? BLOCK_LIVE : slot_state(slot);
    *found = (struct object){slot_start(slot), usable_bytes(slot), origin_key(slot_origin(slot)), state};
    return true;
}
