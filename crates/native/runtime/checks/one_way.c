/* Addresses for the blocks of origins that a signature names in a use after free.
 *
 * Any quarantine can be flushed by freeing enough blocks. These regions instead hand out their slots in order, and
 * come back to one only after 16 GB of others. Once all the blocks in a chunk have left quarantine, the chunk is
 * retired: its memory and tags go back to the kernel, and its shadow becomes a view of one shared run of marks.
 *
 * A long-lived block keeps its whole chunk. If those come to RESIDENT_BYTES_MAX, new blocks get ordinary slots
 * until some are freed. The caller holds `cordon_quarantine_lock`. */
#include <string.h>

#include "checks.h"

enum {
    /* A chunk's shadow is whole pages. A larger slot is a chunk by itself. */
    CHUNK_BYTES_MIN = PAGE_BYTES * CORDON_GRANULE,
    RESIDENT_BYTES_MAX = 16 << 20,
    MARKS_BYTES = 2 << 20,
    PAGE_TABLE_SPAN = 2 << 20,
};
#define CYCLE_BYTES (16UL << 30)

/* These bits of a chunk's word are 0 while it is retired or unused. */
enum { UNFINISHED_MASK = (1 << CORDON_ORIGIN_SHIFT) - 1 };

static struct cycle {
    uint32_t *chunks; /* How many of its slots have yet to leave quarantine, and the origin of one. */
    uint32_t next_slot;
} cycles[ONE_WAY_COUNT];
static size_t resident_bytes;
static char *marks;

static struct cycle *cycle_of(const struct region *region) { return &cycles[region - &cordon_regions[ONE_WAY_REGIONS]]; }
static size_t chunk_bytes(const struct region *region) {
    return region->slot_bytes > CHUNK_BYTES_MIN ? region->slot_bytes : CHUNK_BYTES_MIN;
}
static size_t chunk_of(struct slot slot) { return slot.index * slot.region->slot_bytes >> __builtin_ctzl(chunk_bytes(slot.region)); }
static void *tag_page(struct slot slot) { return (void *)round_down((uintptr_t)slot_tag(slot), PAGE_BYTES); }

static bool map_afresh(void *start, size_t bytes, int protection, int flags) {
    flags |= MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED;
    return mmap(start, bytes, protection, flags, -1, 0) != MAP_FAILED;
}

static bool start_cycle(struct region *region, struct cycle *cycle) {
    if (!marks) {
        void *shared = mmap(NULL, MARKS_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
        if (shared == MAP_FAILED) return false;
        marks = memset(shared, SHADOW_MARK, MARKS_BYTES);
    }
    /* The first chunk is never used, but a stray address may lead to its tags. */
    if (mprotect(tag_page((struct slot){region, 0}), PAGE_BYTES, PROT_READ)) return false;
    cycle->chunks = reserve(CYCLE_BYTES / CHUNK_BYTES_MIN * sizeof *cycle->chunks, PROT_READ | PROT_WRITE);
    return cycle->chunks;
}

/* Opens the next chunk that has no block left from the last time round. */
static bool open_chunk(struct region *region, struct cycle *cycle) {
    size_t bytes = chunk_bytes(region), slots = bytes / region->slot_bytes;
    if (resident_bytes + bytes > RESIDENT_BYTES_MAX || (!cycle->chunks && !start_cycle(region, cycle))) return false;
    size_t chunk = cycle->next_slot / slots;
    while (!chunk || chunk == CYCLE_BYTES / bytes || cycle->chunks[chunk] & UNFINISHED_MASK) {
        chunk = chunk % (CYCLE_BYTES / bytes) + 1;
    }
    struct slot first = {region, chunk * slots};
    char *start = slot_start(first);
    if (!map_afresh(start, bytes, PROT_READ | PROT_WRITE, slots > 1 ? MAP_POPULATE : 0) ||
        !map_afresh(shadow_of(start), bytes / CORDON_GRANULE, PROT_READ | PROT_WRITE, MAP_POPULATE) ||
        mprotect(tag_page(first), PAGE_BYTES, PROT_READ | PROT_WRITE)) {
        return false;
    }
    memset(shadow_of(start), SHADOW_MARK, bytes / CORDON_GRANULE);
    cycle->chunks[chunk] = slots;
    cycle->next_slot = first.index;
    resident_bytes += bytes;
    if (region->used < first.index + slots) region->used = first.index + slots;
    return true;
}

struct slot cordon_one_way_take(size_t padded_bytes) {
    unsigned power = padded_bytes <= ONE_WAY_SLOT_MIN ? 0 : 64 - __builtin_clzl((padded_bytes - 1) / ONE_WAY_SLOT_MIN);
    if (power >= ONE_WAY_COUNT) return (struct slot){NULL, 0};
    cordon_heap_start_once();
    struct region *region = &cordon_regions[ONE_WAY_REGIONS + power];
    struct cycle *cycle = cycle_of(region);
    bool is_at_boundary = !(cycle->next_slot * region->slot_bytes & (chunk_bytes(region) - 1));
    if (is_at_boundary && !open_chunk(region, cycle)) return (struct slot){NULL, 0};
    return (struct slot){region, cycle->next_slot++};
}

/* Whether every chunk is retired in the aligned run of `bytes` around this slot. */
static bool all_retired(struct slot slot, size_t bytes) {
    size_t count = bytes / chunk_bytes(slot.region) ?: 1, first = chunk_of(slot) / count * count;
    while (count && !(cycle_of(slot.region)->chunks[first + count - 1] & UNFINISHED_MASK)) count--;
    return !count;
}

/* Retired memory reads as zeros, because a check of a string reads it before it judges. */
void cordon_one_way_finish(struct slot slot) {
    uint32_t *chunk = &cycle_of(slot.region)->chunks[chunk_of(slot)];
    set_state(slot, BLOCK_FREE);
    *chunk = slot_origin(slot) | ((*chunk & UNFINISHED_MASK) - 1);
    if (*chunk & UNFINISHED_MASK) return;

    size_t bytes = chunk_bytes(slot.region), shadow_bytes = bytes / CORDON_GRANULE;
    uintptr_t start = round_down((uintptr_t)slot_start(slot), bytes);
    resident_bytes -= bytes;
    /* A length of zero asks for a second view. Neighbouring views have neighbouring offsets, and so merge. */
    mremap(marks + start / CORDON_GRANULE % MARKS_BYTES, 0, shadow_bytes, MREMAP_MAYMOVE | MREMAP_FIXED,
           shadow_of((void *)start));
    /* The kernel frees a page table only if one call covers all of it. */
    if (bytes < PAGE_TABLE_SPAN && all_retired(slot, PAGE_TABLE_SPAN)) bytes = PAGE_TABLE_SPAN;
    map_afresh((void *)round_down(start, bytes), bytes, PROT_READ, 0);
    size_t slots_in_page = PAGE_BYTES / sizeof(uint32_t) / slot.region->tag_words;
    if (all_retired(slot, slots_in_page * slot.region->slot_bytes)) map_afresh(tag_page(slot), PAGE_BYTES, PROT_READ, 0);
}

uint32_t cordon_one_way_origin(struct slot slot) {
    return round_down(cycle_of(slot.region)->chunks[chunk_of(slot)], 1 << CORDON_ORIGIN_SHIFT);
}
