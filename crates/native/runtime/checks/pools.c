/* Blocks from the program's own pool allocators. They have no room for padding, so while their bounds matter, the
 * caller gets a heap block in place of each. That stand-in is freed when the pool frees the memory, or hands it out
 * again. */
#include "checks.h"
#include "cordon_copy.h"
#include "cordon_undo.h"

enum { ALIGNMENT_MAX = 64, HEADER_BYTES_MAX = 64 };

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

static FLAT __attribute__((noinline)) void release_all(struct stand_in *removed) {
    for (const struct stand_in *dead = removed; dead; dead = dead->next) {
        /* The program may have passed the stand-in to `free` itself. */
        if (dead->block && is_live(slot_state(slot_at(dead->block)))) cordon_release(slot_at(dead->block));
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

static void *stand_in_for(char *block, size_t bytes, uint32_t origin) {
    struct slot record = take_slot(PLAIN_REGIONS + class_for(sizeof(struct stand_in) - 1));
    if (!record.index) return block;
    size_t alignment = smaller((uintptr_t)block & -(uintptr_t)block, bytes % ALIGNMENT_MAX ? 16 : ALIGNMENT_MAX);
    char *copy = cordon_allocate(bytes, alignment, origin);
    if (!copy) {
        recycle_slot(record);
        return block;
    }
    struct stand_in *stand_in = (struct stand_in *)slot_start(record);
    *stand_in = (struct stand_in){.start = block, .end = block + bytes, .block = copy};
    cordon_copy(copy, block, bytes);
    replace_range(block, bytes, stand_in);
    cordon_undo_at_rewind(take_out, stand_in);
    return copy;
}

/* Returns false if the block is to be left alone. */
static inline __attribute__((always_inline)) bool note_block(const char *block, size_t bytes, uint32_t origin,
                                                             bool has_stand_in) {
    if (!bytes || bytes > BLOCK_BYTES_MAX) return false;
    if (!in_heap(block)) return (uintptr_t)block >= NULL_BYTES;
    struct slot parent = slot_at(block);
    enum block_state state = parent.index ? slot_state(parent) : BLOCK_FREE;
    if (!is_live(state)) return false;
    /* The allocator passed this request on to `malloc`, perhaps rounded up and with a header. The program may well
     * free such a block by its address, and it has bounds already. */
    if (slot_origin(parent) == origin && block_bytes(parent) <= 2 * bytes + HEADER_BYTES_MAX) {
        if (cordon_harness && block == slot_start(parent)) cordon_shrink(parent, bytes);
        return false;
    }
    if (state == BLOCK_LIVE) set_state(parent, BLOCK_MARKED);
    cordon_ledger_add(parent, block, bytes, origin, has_stand_in);
    return true;
}

/* A listed allocator calls this while it is dormant. */
FLAT void cordon_pool_piece(const char *block, size_t bytes, uint32_t origin) { note_block(block, bytes, origin, false); }

/* Its checked copy returns this function's result in place of `block`. */
FLAT void *cordon_pool_block(char *block, size_t bytes, uint32_t origin) {
    if (cordon_undo_enlargement(origin_key(origin)) == CORDON_UNDO_REFUSED) return NULL;
    bool wanted = cordon_mode & (WATCHES_EVERYTHING | BOUNDS_EVERYTHING) || *origin_roles(origin);
    return note_block(block, bytes, origin, wanted) && wanted ? stand_in_for(block, bytes, origin) : block;
}
