/* What happens to heap blocks while the program is armed. A block whose origin is watched is padded, its
 * surroundings are marked in the shadow, and once freed it waits in quarantine, marked all over. */
#include <string.h>

#include "checks.h"
#include "cordon_undo.h"

enum {
    /* Only this much of a huge freed block is marked, because the marks take an eighth as much memory. */
    MARKED_BYTES_MAX = 16 << 20,
};

uint8_t cordon_harness;
enum { FILL = 0xbe, FILLED_BYTES_MAX = 4096, SPACE_BYTES = 16 << 10, SPACED_NAMED_MAX = 48 };

static bool is_watched(uint32_t origin) {
    return cordon_mode & WATCHES_EVERYTHING || *origin_roles(origin);
}

/* AddressSanitizer lets a program use one byte of an empty block, so we must too. */
static size_t usable_bytes(struct slot slot) { return block_bytes(slot) ?: 1; }

/* This is as much as AddressSanitizer leaves between blocks, so that a detector sees what it would. */
static size_t padding_for(size_t bytes) {
    if (LIKELY(bytes <= 3968)) return 16UL << ((bytes > 48) + (bytes > 96) + (bytes > 448));
    return 256UL << ((bytes > 16128) + (bytes > 32256) + (bytes > 64512));
}

void cordon_mark_surroundings(struct slot slot) {
    const char *start = slot_start(slot), *end = start + usable_bytes(slot);
    /* In a plain region, only the last byte before the block is sure to belong to no other, whose own marks must stay. */
    if (in_watched_region(slot) || !shadow_of(start)[-1])
        cordon_shadow_mark_after(start - (in_watched_region(slot) ? padding_for(end - start) : 1), start);
    cordon_shadow_mark_after(end, end + smaller(start + slot.region->slot_bytes - end, PAGE_BYTES));
}

static size_t space_for(uint32_t origin) {
    static unsigned named_count;
    bool is_named = cordon_harness & CORDON_SPACES_NAMED && *origin_roles(origin) & NAMED_FOR_BOUNDS;
    if (is_named) cordon_harness |= CORDON_MET_NAMED;
    return cordon_harness & CORDON_SPACES_BLOCKS || (is_named && named_count++ < SPACED_NAMED_MAX) ? SPACE_BYTES : 0;
}

static __attribute__((cold)) void prepare_for_harness(struct slot slot, size_t space) {
    char *start = slot_start(slot), *end = start + usable_bytes(slot);
    memset(start, FILL, smaller(block_bytes(slot), FILLED_BYTES_MAX));
    if (!space) return;
    cordon_shadow_mark_after(end, end + smaller(start + slot.region->slot_bytes - end, MARKED_BYTES_MAX));
    if (slot.index == 1) cordon_shadow_mark(start - SPACE_BYTES, SPACE_BYTES);
}

static size_t with_padding(size_t bytes) { return bytes + padding_for(bytes); }

static unsigned region_for(size_t bytes, size_t alignment, bool watched) {
    bytes = watched ? with_padding(bytes) - 1 : last_plain_byte(bytes);
    if (bytes > BLOCK_BYTES_MAX) return REGION_COUNT;
    unsigned size_class = class_for(bytes);
    if (alignment > 16) {
        cordon_heap_start_once();
        while (size_class < CLASS_COUNT && cordon_regions[size_class].slot_bytes & (alignment - 1)) size_class++;
        if (size_class == CLASS_COUNT) return REGION_COUNT;
    }
    return size_class + (watched ? WATCHED_REGIONS : PLAIN_REGIONS);
}

static inline void prepare_bytes(char *start, size_t bytes, uint32_t origin) {
    if (UNLIKELY(cordon_filler_key || *origin_roles(origin) & CLEARED_ORIGIN)) cordon_prepare_bytes(start, bytes, origin);
}

static void take_back(void *block) { cordon_release(slot_at(block)); }

static struct slot slot_for(size_t bytes, size_t alignment, uint32_t origin, bool watched) {
    struct slot slot = {NULL, 0};
    if (bytes > BLOCK_BYTES_MAX) return slot;
    if (watched && is_held_long(origin) && !cordon_is_mapped_ahead) {
        slot = cordon_one_way_take(with_padding(bytes) > alignment ? with_padding(bytes) : alignment);
        if (slot.index) return slot;
    }
    /* Each size has only so many addresses. Larger sizes take over, so long as the tag can say how much is unused. */
    for (size_t tried = bytes; !slot.index && tried - bytes <= smaller(bytes + 64, INT32_MAX); tried = slot.region->slot_bytes) {
        unsigned region = region_for(tried, alignment, watched);
        if (region == REGION_COUNT) break;
        slot = take_slot(region);
    }
    return slot;
}

static FLAT __attribute__((noinline)) void *allocate_any(size_t bytes, size_t alignment, uint32_t origin, bool watched,
                                                         size_t added) {
    bytes += added;
    size_t space = UNLIKELY(cordon_harness) && bytes <= BLOCK_BYTES_MAX ? space_for(origin) : 0;
    struct slot slot = slot_for(bytes + space, alignment, origin, watched);
    if (!slot.index) return cordon_huge_allocate(bytes, alignment);
    /* The padding before a watched slot is never cleared, and a one-way slot starts out marked all over. */
    bool is_first_use = !is_one_way(slot) && !*slot_tag(slot);
    char *block = slot_start(slot);
    if (*slot_tag(slot) && !cordon_harness) clear_margin(clear_if_blocks_shrink(slot.region, block) + bytes);
    set_tag(slot, bytes, origin, watched ? BLOCK_MARKED : BLOCK_LIVE);
    if (watched) {
        size_t marked = smaller(slot.region->slot_bytes, bytes + (is_one_way(slot) ? CORDON_GRANULE : PAGE_BYTES));
        cordon_shadow_fit(block, bytes ?: 1, marked);
        if (UNLIKELY(is_first_use)) cordon_mark_surroundings(slot);
        if (UNLIKELY(cordon_harness)) prepare_for_harness(slot, space);
    }
    if (watched) prepare_bytes(block, bytes, origin);
    if (added) memset(block + bytes - added, 0, added), cordon_lend(slot, added);
    if (cordon_undo_open()) cordon_undo_allocated(block, bytes, take_back);
    return block;
}

/* This is `allocate_any`, with what is known of a small watched slot that has been used before worked in. */
static inline void *take_cached_watched(size_t bytes, uint32_t origin) {
    if (bytes - 1 >= SMALL_SLOT_MAX - padding_for(SMALL_SLOT_MAX) || !cordon_bins || cordon_harness) return NULL;
    size_t size_class = (with_padding(bytes) - 1) / 16, slot_bytes = (size_class + 1) * 16;
    struct bin *bin = &cordon_bins[WATCHED_REGIONS + size_class];
    if (!bin->count || (is_held_long(origin) && !cordon_one_way_is_full(with_padding(bytes)))) return NULL;
    char *slots = cordon_regions[WATCHED_REGIONS + size_class].slots;
    size_t index = bin->slots[bin->count - 1];
    if (!((uint32_t *)slots)[~index]) return NULL;
    ((uint32_t *)slots)[~index] = origin | (slot_bytes - 1 - bytes) << SLACK_SHIFT | BLOCK_MARKED;
    if (--bin->count) {
        const char *next = slots + bin->slots[bin->count - 1] * slot_bytes;
        __builtin_prefetch(next);
        __builtin_prefetch(next + slot_bytes - 1);
    }
    cordon_shadow_fit(slots + index * slot_bytes, bytes, slot_bytes);
    clear_margin(clear_if_blocks_shrink(&cordon_regions[WATCHED_REGIONS + size_class], slots + index * slot_bytes) + bytes);
    prepare_bytes(slots + index * slot_bytes, bytes, origin);
    return slots + index * slot_bytes;
}

FLAT void *cordon_allocate(size_t bytes, size_t alignment, uint32_t origin) {
    bool armed = cordon_mode, watched = armed && is_watched(origin);
    if (watched && *origin_roles(origin) & NAMED_FOR_BOUNDS) cordon_levels_rise(origin_key(origin));
    size_t added = armed && bytes <= BLOCK_BYTES_MAX ? cordon_undo_enlargement(origin_key(origin)) : 0;
    void *block = added || alignment > 16  ? NULL
                  : watched                ? take_cached_watched(bytes, origin)
                  : has_cached_slot(bytes) ? take_cached_block(bytes, origin)
                                           : NULL;
    if (!block) return allocate_any(bytes, alignment, origin, watched, added);
    if (cordon_undo_open()) cordon_undo_allocated(block, bytes, take_back);
    return block;
}

void *cordon_allocate_annex(size_t bytes) {
    struct slot slot = take_slot(ANNEX_REGIONS + class_for(bytes));
    if (!slot.index) return NULL;
    set_tag(slot, bytes, ANNEX_ORIGIN << CORDON_ORIGIN_SHIFT, BLOCK_LIVE);
    if (cordon_undo_open()) cordon_undo_allocated(slot_start(slot), bytes, take_back);
    return slot_start(slot);
}

static size_t marked_bytes(struct slot slot) { return smaller(slot.region->slot_bytes, MARKED_BYTES_MAX); }

__attribute__((noinline)) void cordon_clear_marks(struct slot slot, size_t from) {
    from = round_down(from, CORDON_GRANULE);
    cordon_shadow_clear(slot_start(slot) + from, smaller(slot.region->slot_bytes - from, MARKED_BYTES_MAX));
    struct slot next = {slot.region, slot.index + 1};
    if (next.index < slot.region->used && is_live(slot_state(next)) && is_watched(slot_origin(next))) {
        cordon_shadow_mark_after(slot_start(next) - 1, slot_start(next));
    }
}

static void restore_marks(void *block) {
    struct slot slot = slot_at(block);
    if (in_watched_region(slot)) cordon_shadow_clear(block, block_bytes(slot));
    if (!in_watched_region(slot)) cordon_clear_marks(slot, 0);
    if (in_watched_region(slot) || is_watched(slot_origin(slot))) cordon_mark_surroundings(slot);
    if (is_annex(slot)) cordon_annex_watch(slot);
}

/* A rewind puts back the tag, and then makes the shadow agree with it. */
static void log_tag(struct slot slot, bool changes_marks) {
    if (changes_marks) cordon_undo_at_rewind(restore_marks, slot_start(slot));
    cordon_undo_save(slot_tag(slot), slot.region->tag_words * sizeof(uint32_t));
}

/* A harness is as strict as AddressSanitizer, since it speaks for programs with any allocator. */
static bool shrink_in_place(struct slot slot, size_t bytes, uint32_t origin) {
    if (bytes > block_bytes(slot) || !is_live(slot_state(slot)) || cordon_harness) return false;
    if ((cordon_mode && cordon_undo_enlargement(origin_key(origin))) || !cordon_may_keep_slot(slot, bytes)) return false;
    const bool had_marks = cordon_mode && *shadow_of(slot_start(slot) + usable_bytes(slot));
    const bool needs_marks = in_watched_region(slot) || (cordon_mode && is_watched(origin));
    cordon_forget_loan(slot_start(slot));
    cordon_forget_spill(slot_start(slot));
    if (cordon_undo_open()) log_tag(slot, had_marks || needs_marks);
    if (had_marks && !needs_marks) cordon_clear_marks(slot, usable_bytes(slot));
    set_tag(slot, bytes, origin, needs_marks ? BLOCK_MARKED : slot_state(slot));
    if (needs_marks) cordon_mark_surroundings(slot);
    return true;
}

bool cordon_resize_in_place(struct slot slot, size_t bytes, uint32_t origin) {
    if (cordon_mode && *origin_roles(origin) & NAMED_FOR_BOUNDS)
        in_watched_region(slot) ? cordon_levels_rise(origin_key(origin)) : cordon_levels_rise_and_search();
    if (shrink_in_place(slot, bytes, origin)) return true;
    if (!cordon_mode) return false;
    /* A small block moves if anyone could be watching for a pointer to its old place. A large one stays, or else
     * growing it a little at a time would take quadratic time. */
    bool watched = is_watched(origin), large = bytes >= PAGE_BYTES && bytes <= BLOCK_BYTES_MAX;
    if (!large && (watched || bytes > BLOCK_BYTES_MAX || cordon_mode & HOLDS_EVERYTHING)) return false;
    if (slot_state(slot) != (watched ? BLOCK_MARKED : BLOCK_LIVE)) return false;
    bool fits = is_one_way(slot) ? with_padding(bytes) - slot.region->slot_bytes / 2 - 1 < slot.region->slot_bytes / 2
                                 : slot.region - cordon_regions == region_for(bytes, 16, watched);
    if (!fits || cordon_undo_enlargement(origin_key(origin))) return false;
    size_t kept = round_down(smaller(bytes, block_bytes(slot)), CORDON_GRANULE);
    if (cordon_undo_open()) log_tag(slot, watched);
    cordon_undo_save(slot_start(slot) + bytes, CORDON_SHORT_READ_BYTES);
    if (!cordon_harness) move_margin(slot, bytes);
    const size_t old_reach = block_bytes(slot) + CORDON_SHORT_READ_BYTES;
    if (bytes > old_reach) prepare_bytes(slot_start(slot) + old_reach, bytes - old_reach, origin);
    set_tag(slot, bytes, origin, slot_state(slot));
    if (watched) {
        cordon_shadow_clear(slot_start(slot) + kept, bytes - kept);
        cordon_mark_surroundings(slot);
    }
    return true;
}

/* A rewind may bring the block back, so until the commit nothing else can have it. */
static void finish_at_commit(struct slot slot) {
    if (cordon_undo_open() && cordon_undo_at_commit(cordon_hold_or_recycle, slot_start(slot), slot.region->slot_bytes)) {
        set_state(slot, BLOCK_HELD);
    } else {
        cordon_hold_or_recycle(slot_start(slot));
    }
}

static FLAT __attribute__((noinline)) void release_any(struct slot slot) {
    char *start = slot_start(slot);
    bool marks = is_held_long(slot_origin(slot)) || is_one_way(slot) || cordon_mode & WATCHES_EVERYTHING;
    cordon_forget_loan(start);
    if (cordon_undo_open()) log_tag(slot, true);
    cordon_forget_spill(start);
    if (slot_state(slot) == BLOCK_MARKED && slot.region->has_parents) {
        cordon_annex_release(slot);
        cordon_pools_release(start, block_bytes(slot));
    }
    if (is_held_long(slot_origin(slot)) && !is_annex(slot)) cordon_levels_note_freed(slot_origin(slot));
    if (is_held_long(slot_origin(slot)) && cordon_contain_enabled) cordon_note_dangling(slot);
    size_t end = usable_bytes(slot);
    if (!in_watched_region(slot) && *shadow_of(start + end)) cordon_clear_marks(slot, end);
    if (marks) cordon_shadow_mark(start, in_watched_region(slot) ? smaller(end, MARKED_BYTES_MAX) : marked_bytes(slot));
    finish_at_commit(slot);
}

FLAT void cordon_release(struct slot slot) {
    if (slot_state(slot) != BLOCK_LIVE || *origin_roles(*slot_tag(slot)) || cordon_mode & WATCHES_EVERYTHING) {
        return release_any(slot);
    }
    /* A slice of marking may pass an annex by before a rewind brings it back. */
    log_tag(slot, is_marking());
    finish_at_commit(slot);
}

void cordon_shrink(struct slot slot, size_t bytes) {
    set_tag(slot, smaller(bytes, block_bytes(slot)), slot_origin(slot), slot_state(slot));
    cordon_mark_surroundings(slot);
}

bool cordon_find_block(const char *address, struct object *found) {
    struct slot slot = in_heap(address) ? slot_at(address) : (struct slot){NULL, 0};
    if (!slot.index) return false;
    if (!*slot_tag(slot)) {
        uint32_t origin = is_one_way(slot) ? cordon_one_way_origin(slot) : 0;
        *found = (struct object){slot_start(slot), slot.region->slot_bytes, origin_key(origin), BLOCK_FREE};
        return origin;
    }
    /* The reciprocal rounds up, which in a slot of gigabytes can matter. */
    if (slot_start(slot) > address) slot.index--;
    struct allocation block = allocation_at(slot, address);
    enum block_state state = block.state == BLOCK_MARKED ? BLOCK_LIVE : block.state;
    *found = (struct object){block.start, block.bytes ?: 1, origin_key(block.origin), state};
    return true;
}
