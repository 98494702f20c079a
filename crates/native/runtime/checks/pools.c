/* Blocks from the program's own pool allocators. They have no room for padding, so the caller gets a stand-in for
 * each, even while the program is dormant. That is a piece of an annex if possible, and otherwise a heap block. It is
 * freed when the pool frees the memory, or hands it out again. */
#include "checks.h"
#include "cordon_copy.h"
#include "cordon_undo.h"

enum { HEADER_BYTES_MAX = 64, SMALLEST_CLASS_MAX = 32, STAND_IN_SIGN = 0x5a };

/* The lists are by the page of the original block, from the highest address down, as a pool mostly counts up. */
struct stand_in {
    struct stand_in *next;
    const char *start, *end;
    char *block;
};

cordon_lock cordon_pools_lock;
struct stand_in *cordon_stand_ins[BUCKET_COUNT];
static size_t stand_in_count;

/* Neighbouring pages have neighbouring buckets, so little of the table is touched and the lists seldom mix. */
static struct stand_in **bucket_of(uintptr_t page) {
    return &cordon_stand_ins[(page + page / BUCKET_COUNT * 0x9e3779b1) % BUCKET_COUNT];
}

/* Moves the stand-ins that start in `page` and overlap the range to `removed`, and returns where `start` belongs. */
static struct stand_in **remove_overlaps(uintptr_t page, const char *start, const char *end,
                                         struct stand_in **removed) {
    struct stand_in **link = bucket_of(page);
    while (*link && (*link)->start >= end) link = &(*link)->next;
    while (*link && (*link)->end > start) {
        struct stand_in *dead = *link;
        *link = dead->next;
        dead->next = *removed;
        *removed = dead;
        stand_in_count--;
    }
    return link;
}

static void replace_range(const char *start, size_t bytes, struct stand_in *added);

static void recycle_records(void *list) {
    for (struct stand_in *next, *each = list; each; each = next) {
        next = each->next;
        recycle_slot(slot_at(each));
    }
}

/* A rewind undoes a removal with this, and an addition with the next. The allocator sees to the blocks. */
static void put_back(void *list) {
    for (struct stand_in *next, *each = list; each; each = next) {
        next = each->next;
        replace_range(each->start, each->end - each->start, each);
    }
}

static void take_out(void *record) {
    struct stand_in *stand_in = record;
    stand_in->block = NULL;
    replace_range(stand_in->start, stand_in->end - stand_in->start, NULL);
}

/* No block has this byte. */
static char *last_byte(struct slot slot) { return slot_start(slot) + slot.region->slot_bytes - 1; }

static FLAT __attribute__((noinline)) void release_all(struct stand_in *removed) {
    for (const struct stand_in *dead = removed; dead; dead = dead->next) {
        /* The program may have passed the stand-in to `free` itself. */
        if (!dead->block || !is_live(slot_state(slot_at(dead->block)))) continue;
        *last_byte(slot_at(dead->block)) = 0;
        cordon_release(slot_at(dead->block));
    }
    cordon_undo_at_rewind(put_back, removed);
    if (!cordon_undo_at_commit(recycle_records, removed, 0)) recycle_records(removed);
}

static void replace_range(const char *start, size_t bytes, struct stand_in *added) {
    struct stand_in *removed = NULL, **place = NULL;
    lock(&cordon_pools_lock);
    for (uintptr_t page = (uintptr_t)(start + bytes - 1) / PAGE_BYTES; page >= (uintptr_t)start / PAGE_BYTES; page--) {
        place = remove_overlaps(page, start, start + bytes, &removed);
    }
    if (added && place) {
        added->next = *place;
        *place = added;
        stand_in_count++;
    }
    unlock(&cordon_pools_lock);
    if (removed) release_all(removed);
}

void cordon_pools_release(const char *start, size_t bytes) {
    if (stand_in_count && bytes) replace_range(start, bytes, NULL);
}

static char *add_heap_block(char *block, size_t kept, size_t bytes, uint32_t origin) {
    struct slot record = take_slot(PLAIN_REGIONS + class_for(sizeof(struct stand_in) - 1));
    if (!record.index) return NULL;
    char *copy = cordon_allocate(bytes, stand_in_alignment(block, bytes), origin);
    if (!copy) {
        recycle_slot(record);
        return NULL;
    }
    *last_byte(slot_at(copy)) = STAND_IN_SIGN;
    struct stand_in *stand_in = (struct stand_in *)slot_start(record);
    *stand_in = (struct stand_in){.start = block, .end = block + kept, .block = copy};
    replace_range(block, kept, stand_in);
    cordon_undo_at_rewind(take_out, stand_in);
    return copy;
}

/* Whether the pool seems to have been given a stand-in to free, and to be handing it out again. */
static bool is_recycled(struct slot slot, struct allocation parent, const char *block, size_t bytes) {
    bool fits = bytes <= parent.bytes && (parent.bytes < 2 * bytes || parent.bytes <= SMALLEST_CLASS_MAX);
    return block == parent.start && fits && (is_annex(slot) || *last_byte(slot) == STAND_IN_SIGN);
}

static FLAT __attribute__((noinline)) void *stand_in_for(char *block, size_t bytes, uint32_t origin, bool is_plain,
                                                         bool has_contents) {
    if (!bytes || bytes >= HUGE_BYTES_MIN / 2 || (uintptr_t)block < NULL_BYTES) return block;
    size_t kept = bytes;
    char *copy = NULL;
    if (LIKELY(in_heap(block))) {
        struct slot slot = slot_at(block);
        if (!slot.index || !is_live(slot_state(slot))) return block;
        struct allocation parent = allocation_at(slot, block);
        kept = smaller(bytes, parent.start + parent.bytes - block);
        /* The allocator passed this request on to another, perhaps rounded up and with a header. The program may well
         * free such a block by its address, and it has bounds already. */
        if (parent.origin == origin && kept == bytes && parent.bytes <= 2 * bytes + HEADER_BYTES_MAX) {
            if (cordon_harness && block == slot_start(slot)) cordon_shrink(slot, bytes);
            return block;
        }
        if (is_plain && UNLIKELY(is_recycled(slot, parent, block, bytes))) return block;
        if (slot_state(slot) == BLOCK_LIVE) set_state(slot, BLOCK_MARKED);
        if (UNLIKELY(!slot.region->has_parents)) slot.region->has_parents = true;
        bool wants_room = is_plain && kept == bytes;
        cordon_annex_prepare(slot, block, kept, wants_room);
        if (wants_room) copy = cordon_annex_add(block, bytes, origin);
    }
    if (UNLIKELY(!copy) && !(kept && (copy = add_heap_block(block, kept, bytes, origin)))) return block;
    if (has_contents) cordon_copy(copy, block, kept);
    return copy;
}

/* A listed allocator returns this function's result in place of `block`. */
FLAT void *cordon_pool_block(char *block, size_t bytes, uint32_t origin) {
    const bool has_contents = !(origin & CORDON_UNINITIALISED);
    origin &= ~CORDON_UNINITIALISED;
    if (cordon_mode) {
        size_t added = cordon_undo_enlargement(origin_key(origin));
        if (UNLIKELY(added == CORDON_UNDO_REFUSED)) return NULL;
        if (added || cordon_mode & WATCHES_EVERYTHING || *origin_roles(origin))
            return stand_in_for(block, bytes, origin, false, has_contents);
    }
    char *copy = cordon_annex_add(block, bytes, origin);
    if (UNLIKELY(!copy)) return stand_in_for(block, bytes, origin, true, has_contents);
    if (has_contents && copy != block) cordon_copy(copy, block, bytes);
    return copy;
}
