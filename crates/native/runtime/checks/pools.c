/* Blocks from the program's own pool allocators. They have no room for padding, so the caller gets a stand-in for
 * each, even while the program is dormant. That is a piece of an annex if possible, and otherwise a heap block. It is
 * freed when the pool frees the memory, or hands it out again.
 *
 * Some pools take single blocks back, and find them by their addresses. Each function that does so is given the pool's own block
 * in place of its stand-in. Such stand-ins are too slow for a dormant server, so only an armed one makes them. */
#include "checks.h"
#include "cordon_copy.h"
#include "cordon_undo.h"

enum { HEADER_BYTES_MAX = 64, SMALLEST_CLASS_MAX = 32, STAND_IN_SIGN = 0x5a };

/* The lists are by the page of the original block, from the highest address down, as a pool mostly counts up. */
struct stand_in {
    struct stand_in *next;
    char *start, *end;
    char *block;
    /* A returnable one is in a second list too, by its own address. */
    bool is_returnable;
    struct stand_in *next_returnable;
};

cordon_lock cordon_pools_lock;
struct stand_in *cordon_stand_ins[BUCKET_COUNT];
static struct stand_in *returnables[BUCKET_COUNT];
static size_t stand_in_count, returnable_count;

/* Neighbouring pages have neighbouring buckets, so little of the table is touched and the lists seldom mix. */
static struct stand_in **bucket_of(uintptr_t page) {
    return &cordon_stand_ins[(page + page / BUCKET_COUNT * 0x9e3779b1) % BUCKET_COUNT];
}

/* The link that leads to the returnable stand-in at `block`, or else to the end of its list. */
static struct stand_in **returnable_at(const char *block) {
    struct stand_in **link = &returnables[((uintptr_t)block / 32 + ((uintptr_t)block >> REGION_SHIFT) * 0x9e3779b1) % BUCKET_COUNT];
    while (*link && (*link)->block != block) link = &(*link)->next_returnable;
    return link;
}

static void add_returnable(struct stand_in *added) {
    struct stand_in **link = returnable_at(added->block);
    added->next_returnable = *link;
    *link = added;
    returnable_count++;
}

static void remove_returnable(struct stand_in *dead) {
    struct stand_in **link = returnable_at(dead->block);
    while (*link != dead) link = &(*link)->next_returnable;
    *link = dead->next_returnable;
    returnable_count--;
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
        if (dead->is_returnable) remove_returnable(dead);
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
    lock(&cordon_pools_lock);
    if (stand_in->is_returnable) remove_returnable(stand_in);
    stand_in->is_returnable = false;
    stand_in->block = NULL;
    unlock(&cordon_pools_lock);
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
        if (added->is_returnable) add_returnable(added);
    }
    unlock(&cordon_pools_lock);
    if (removed) release_all(removed);
}

void cordon_pools_release(const char *start, size_t bytes) {
    if (stand_in_count && bytes) replace_range(start, bytes, NULL);
}

static char *add_heap_block(char *block, size_t kept, size_t bytes, uint32_t origin, bool is_returnable) {
    struct slot record = take_slot(PLAIN_REGIONS + class_for(sizeof(struct stand_in) - 1));
    if (!record.index) return NULL;
    char *copy = cordon_allocate(bytes, stand_in_alignment(block, bytes), origin);
    if (!copy) {
        recycle_slot(record);
        return NULL;
    }
    *last_byte(slot_at(copy)) = STAND_IN_SIGN;
    struct stand_in *stand_in = (struct stand_in *)slot_start(record);
    *stand_in = (struct stand_in){.start = block, .end = block + kept, .block = copy, .is_returnable = is_returnable};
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
                                                         unsigned traits) {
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
        if (!(traits & CORDON_RETURNABLE)) cordon_annex_prepare(slot, block, kept, wants_room);
        if (wants_room) copy = cordon_annex_add(block, bytes, origin);
    }
    if (UNLIKELY(!copy) && !(kept && (copy = add_heap_block(block, kept, bytes, origin, traits & CORDON_RETURNABLE)))) return block;
    if (!(traits & CORDON_UNINITIALISED)) cordon_copy(copy, block, kept);
    return copy;
}

/* A listed allocator returns this function's result in place of `block`. */
FLAT void *cordon_pool_block(char *block, size_t bytes, uint32_t origin) {
    const unsigned traits = origin & (CORDON_UNINITIALISED | CORDON_RETURNABLE);
    origin -= traits;
    if (cordon_mode) {
        size_t added = cordon_undo_enlargement(origin_key(origin));
        if (UNLIKELY(added == CORDON_UNDO_REFUSED)) return NULL;
        if (added || cordon_mode & WATCHES_EVERYTHING || *origin_roles(origin) || traits & CORDON_RETURNABLE)
            return stand_in_for(block, bytes, origin, false, traits);
    }
    if (traits & CORDON_RETURNABLE) return block;
    char *copy = cordon_annex_add(block, bytes, origin);
    if (UNLIKELY(!copy)) return stand_in_for(block, bytes, origin, true, traits);
    if (!(traits & CORDON_UNINITIALISED) && copy != block) cordon_copy(copy, block, bytes);
    return copy;
}

/* The pool would put a freed stand-in on its list, and hand it to other clients. So this may not run on. The call has no site, and
 * is named after the block's origin. */
static void judge_second_free(const char *block) {
    struct object freed;
    if (!cordon_is_armed() || !cordon_find_block(block, &freed) || freed.start != block || freed.state == BLOCK_LIVE || !freed.key) return;
    cordon_raise((struct cordon_fault){.kind = CORDON_FREED, .site = freed.key, .object = freed.key, .write = true}, false);
}

static __attribute__((noinline)) char *take_back(char *block, bool frees) {
    lock(&cordon_pools_lock);
    const struct stand_in *found = *returnable_at(block);
    char *own = found ? found->start : NULL;
    const size_t bytes = found ? found->end - own : 0;
    unlock(&cordon_pools_lock);
    if (!own) return frees ? judge_second_free(block) : (void)0, block;
    /* The pool may copy the block, or count on its fields when it hands it out again. */
    cordon_undo_save(own, bytes);
    cordon_copy(own, block, bytes);
    if (frees) replace_range(own, bytes, NULL);
    return own;
}

/* A listed function that is given a block works on this function's result. */
void *cordon_pool_take(char *block, int frees) { return LIKELY(!returnable_count && !cordon_mode) ? block : take_back(block, frees); }
