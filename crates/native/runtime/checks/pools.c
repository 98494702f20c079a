/* Blocks from the program's own pool allocators. They have no room for padding, so the caller gets a heap block in
 * place of each. That stand-in is freed when the pool frees the memory, or hands it out again. */
#include <string.h>

#include "checks.h"
#include "cordon_undo.h"

enum { BUCKET_COUNT = 1 << 20, ALIGNMENT_MAX = 64, HEADER_BYTES_MAX = 64 };

/* The lists are by the page of the original block, from the highest address down, as a pool mostly counts up. */
struct stand_in {
    struct stand_in *next;
    const char *start, *end;
    char *block;
};

cordon_lock cordon_pools_lock;
static struct stand_in *buckets[BUCKET_COUNT];
static size_t stand_in_count;

/* Neighbouring pages have neighbouring buckets, so little of the table is touched and the lists seldom mix. */
static struct stand_in **bucket_of(uintptr_t page) {
    return &buckets[(page + page / BUCKET_COUNT * 0x9e3779b1) % BUCKET_COUNT];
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

static void recycle_record(void *record) { recycle_slot(slot_at(record)); }

/* A rewind undoes a removal with this, and an addition with the next. The allocator sees to the blocks. */
static void put_back(void *record) {
    struct stand_in *stand_in = record;
    replace_range(stand_in->start, stand_in->end - stand_in->start, stand_in);
}

static void take_out(void *record) {
    struct stand_in *stand_in = record;
    stand_in->block = NULL;
    replace_range(stand_in->start, stand_in->end - stand_in->start, NULL);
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
    while (removed) {
        struct stand_in *dead = removed;
        removed = dead->next;
        /* The program may have passed the stand-in to `free` itself. */
        enum block_state state = dead->block ? slot_state(slot_at(dead->block)) : BLOCK_FREE;
        if (state == BLOCK_LIVE || state == BLOCK_MARKED) cordon_release(slot_at(dead->block));
        cordon_undo_at_rewind(put_back, dead);
        if (!cordon_undo_at_commit(recycle_record, dead, 0)) recycle_record(dead);
    }
}

void cordon_pools_release(const char *start, size_t bytes) {
    if (stand_in_count && bytes) replace_range(start, bytes, NULL);
}

/* A listed allocator returns this function's result in place of `block`. */
void *cordon_pool_block(char *block, size_t bytes, uint32_t origin) {
    if (cordon_undo_enlargement(origin_key(origin)) == CORDON_UNDO_REFUSED) return NULL;
    bool wanted = cordon_mode & (WATCHES_EVERYTHING | BOUNDS_EVERYTHING) || *origin_roles(origin);
    if (!wanted || (uintptr_t)block < NULL_BYTES || !bytes || bytes > BLOCK_BYTES_MAX) return block;
    if (in_heap(block)) {
        struct slot parent = slot_at(block);
        enum block_state state = parent.index ? slot_state(parent) : BLOCK_FREE;
        if (state != BLOCK_LIVE && state != BLOCK_MARKED) return block;
        /* The allocator passed this request on to `malloc`, perhaps rounded up and with a header. The program may
         * well free such a block by its address, and it has bounds already. */
        if (slot_origin(parent) == origin && block_bytes(parent) <= 2 * bytes + HEADER_BYTES_MAX) return block;
        if (state == BLOCK_LIVE) set_state(parent, BLOCK_MARKED);
    }
    struct slot record = take_slot(PLAIN_REGIONS + class_for(sizeof(struct stand_in) - 1));
    if (!record.index) return block;
    size_t alignment = smaller((uintptr_t)block & -(uintptr_t)block, bytes % ALIGNMENT_MAX ? 16 : ALIGNMENT_MAX);
    char *copy = cordon_allocate(bytes, alignment, origin);
    if (!copy) {
        recycle_slot(record);
        return block;
    }
    struct stand_in *stand_in = (struct stand_in *)slot_start(record);
    *stand_in = (struct stand_in){.start = block, .end = block + bytes, .block = memcpy(copy, block, bytes)};
    replace_range(block, bytes, stand_in);
    cordon_undo_at_rewind(take_out, stand_in);
    return copy;
}
