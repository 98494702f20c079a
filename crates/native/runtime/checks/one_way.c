/* Addresses for the blocks of origins that a signature names in a use after free.
 *
 * Any quarantine can be flushed by freeing enough blocks. These regions instead hand out their slots in order, and
 * come back to one only after 16 GB of others. Once all the blocks in a chunk have left quarantine, the chunk is
 * retired: its memory and tags go back to the kernel, and its shadow becomes a view of one shared run of marks.
 *
 * A long-lived block keeps its whole chunk. If those come to RESIDENT_BYTES_MAX, new blocks get ordinary slots
 * until some are freed, and sweep.c looks after those. `cordon_quarantine_lock` guards all this. */
#include <string.h>

#include "checks.h"

enum {
    /* A chunk's shadow is whole pages. A larger slot is a chunk by itself. */
    CHUNK_BYTES_MIN = PAGE_BYTES * CORDON_GRANULE,
    /* Chunks are opened and retired in runs, each of which costs system calls and empties the TLB. The size that has
     * used the most addresses gets long runs, once it has used BUSY_BYTES. */
    RUN_BYTES = 256 << 10,
    LONG_RUN_BYTES = 2 << 20,
    BUSY_BYTES = 16 << 20,
    /* The busiest size may have this much whatever the others have, so that its blocks go on leaving quarantine. */
    BUSIEST_BYTES_MIN = 3 << 20,
    RESIDENT_BYTES_MAX = 6 << 20,
    PREFETCHED_BYTES_MAX = 2 << 10,
    MARKS_BYTES = 1 << 20,
    PAGE_TABLE_SPAN = 2 << 20,
};
#define CYCLE_BYTES (16UL << 30)

/* These bits of a chunk's word are 0 while it is retired or unused. */
enum { UNFINISHED_MASK = (1 << CORDON_ORIGIN_SHIFT) - 1 };

static struct cycle {
    uint32_t *chunks; /* How many of its slots have yet to leave quarantine, and the origin of one. */
    uint32_t next_slot, open_end;
    size_t retiring_first, retiring_count, resident_bytes, opened_bytes;
    size_t ready_bytes; /* The size of the next run, if that is mapped already. */
} cycles[ONE_WAY_COUNT], *busiest = cycles;
/* It leaves out the chunks that only wait for the rest of their run. */
static size_t resident_bytes;
/* It is filled only as it is needed, because all at once would hold up a request for milliseconds. */
static char *marks;
static size_t marks_filled;

static size_t run_bytes(const struct cycle *cycle) {
    return cycle == busiest && cycle->opened_bytes >= BUSY_BYTES ? LONG_RUN_BYTES : RUN_BYTES;
}
static struct cycle *cycle_of(const struct region *region) {
    return &cycles[region - &cordon_regions[ONE_WAY_REGIONS]];
}
static size_t chunk_bytes(const struct region *region) {
    return region->slot_bytes > CHUNK_BYTES_MIN ? region->slot_bytes : CHUNK_BYTES_MIN;
}
static size_t chunk_of(struct slot slot) {
    return slot.index * slot.region->slot_bytes >> __builtin_ctzl(chunk_bytes(slot.region));
}
static void *tag_page(struct slot slot) { return (void *)round_down((uintptr_t)slot_tag(slot), PAGE_BYTES); }

static bool map_afresh(void *start, size_t bytes, int protection, int flags) {
    flags |= MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED;
    return mmap(start, bytes, protection, flags, -1, 0) != MAP_FAILED;
}

/* This spares the kernel from freeing, finding and zeroing pages. Their old place reads as zeros. */
static bool move_pages(void *from, size_t bytes, void *to) {
    return mremap(from, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, to) == to;
}

static bool mark_afresh(const char *start, size_t bytes) {
    if (!map_afresh(shadow_of(start), bytes / CORDON_GRANULE, PROT_READ | PROT_WRITE, MAP_POPULATE)) return false;
    memset(shadow_of(start), SHADOW_MARK, bytes / CORDON_GRANULE);
    return true;
}

static bool start_cycle(struct region *region, struct cycle *cycle) {
    if (!marks) {
        void *shared = cordon_map_unnoted(NULL, MARKS_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
        if (shared == MAP_FAILED) return false;
        marks = shared;
    }
    /* The first chunk is never used, but a stray address may lead to its tags. */
    if (mprotect(tag_page((struct slot){region, 0}), PAGE_BYTES, PROT_READ)) return false;
    /* A read just before the first block must be judged as one before any other is. */
    char *before_first = region->slots + chunk_bytes(region) - PAGE_BYTES;
    if (mprotect(before_first, PAGE_BYTES, PROT_READ | PROT_WRITE)) return false;
    cordon_shadow_mark(before_first, PAGE_BYTES);
    cycle->chunks = reserve(CYCLE_BYTES / CHUNK_BYTES_MIN * sizeof *cycle->chunks, PROT_READ | PROT_WRITE);
    return cycle->chunks;
}

static struct slot first_slot(struct region *region, size_t chunk) {
    return (struct slot){region, chunk * chunk_bytes(region) / region->slot_bytes};
}

/* Whether no chunk is in use in the aligned stretch of `bytes` that has this one. */
static bool all_retired(const struct region *region, size_t chunk, size_t bytes) {
    size_t count = bytes / chunk_bytes(region) ?: 1, first = round_down(chunk, count);
    while (count && !(cycle_of(region)->chunks[first + count - 1] & UNFINISHED_MASK)) count--;
    return !count;
}

/* Makes the next run of a whole one that is being retired. */
static void hand_on(struct region *region, struct cycle *cycle, char *start, size_t bytes) {
    struct slot next = {region, cycle->open_end};
    size_t offset = next.index * region->slot_bytes;
    if (cycle->ready_bytes || bytes != run_bytes(cycle) || offset % bytes || offset == CYCLE_BYTES) return;
    if (slot_start(next) == start || !all_retired(region, chunk_of(next), bytes)) return;
    if (!move_pages(start, bytes, slot_start(next))) return;
    /* Another thread would find the old run unmarked for a moment. */
    bool has_marks = __libc_single_threaded && move_pages(shadow_of(start), bytes / CORDON_GRANULE, shadow_of(slot_start(next)));
    if (has_marks || mark_afresh(slot_start(next), bytes)) cycle->ready_bytes = bytes;
}

/* The run lies within one aligned stretch of LONG_RUN_BYTES, or is one chunk. Retired memory reads as zeros, because the
 * check of a string reads it before it judges. */
static __attribute__((noinline)) void retire_run(struct region *region, struct cycle *cycle) {
    size_t first = cycle->retiring_first, count = cycle->retiring_count, bytes = count * chunk_bytes(region);
    if (!count) return;
    cycle->retiring_count = 0;
    uintptr_t start = (uintptr_t)slot_start(first_slot(region, first));
    size_t offset = start / CORDON_GRANULE % MARKS_BYTES;
    for (; marks_filled < offset + bytes / CORDON_GRANULE; marks_filled += PAGE_BYTES)
        memset(marks + marks_filled, SHADOW_MARK, PAGE_BYTES);
    hand_on(region, cycle, (char *)start, bytes);
    /* A length of zero asks for a second view. Neighbouring views have neighbouring offsets, and so merge. */
    void *view = mremap(marks + offset, 0, bytes / CORDON_GRANULE, MREMAP_MAYMOVE | MREMAP_FIXED, shadow_of((void *)start));
    if (view == MAP_FAILED) mark_afresh((char *)start, bytes);
    /* The kernel frees a page table only if one call covers all of it. */
    if (bytes < PAGE_TABLE_SPAN && all_retired(region, first, PAGE_TABLE_SPAN)) {
        char *span = (char *)round_down(start, PAGE_TABLE_SPAN);
        map_afresh(span, PAGE_TABLE_SPAN, PROT_READ, 0);
        if ((size_t)(slot_start((struct slot){region, cycle->open_end}) - span) < PAGE_TABLE_SPAN) cycle->ready_bytes = 0;
    } else {
        map_afresh((void *)start, bytes, PROT_READ, 0);
    }
    size_t tag_page_span = PAGE_BYTES / sizeof(uint32_t) / region->tag_words * region->slot_bytes;
    for (size_t chunk = first; chunk < first + count; chunk++) {
        void *page = tag_page(first_slot(region, chunk));
        bool is_new_page = chunk == first || page != tag_page(first_slot(region, chunk - 1));
        if (is_new_page && all_retired(region, chunk, tag_page_span)) map_afresh(page, PAGE_BYTES, PROT_READ, 0);
    }
}

/* Maps the run, and marks it all over. */
static bool map_run(const struct region *region, char *start, size_t bytes) {
    struct cycle *cycle = cycle_of(region);
    bool is_ready = cycle->ready_bytes == bytes;
    bool will_fill = region->slot_bytes <= PAGE_BYTES && cycle->opened_bytes >= LONG_RUN_BYTES;
    cycle->ready_bytes = 0;
    return is_ready ||
           (map_afresh(start, bytes, PROT_READ | PROT_WRITE, will_fill ? MAP_POPULATE : 0) && mark_afresh(start, bytes));
}

static bool is_full(const struct region *region) {
    if (cycle_of(region) == busiest && busiest->resident_bytes + chunk_bytes(region) <= BUSIEST_BYTES_MIN) return false;
    return resident_bytes + chunk_bytes(region) > RESIDENT_BYTES_MAX + 2 * (run_bytes(busiest) - RUN_BYTES);
}

/* Opens the next chunks that have no block left from the last time round. */
static __attribute__((noinline)) bool open_run(struct region *region, struct cycle *cycle) {
    size_t each = chunk_bytes(region), total = CYCLE_BYTES >> __builtin_ctzl(each), count = 1;
    if (is_full(region) || (!cycle->chunks && !start_cycle(region, cycle))) return false;
    size_t first = chunk_of((struct slot){region, cycle->next_slot});
    while (!first || first == total || cycle->chunks[first] & UNFINISHED_MASK) first = first % total + 1;
    /* A size's first runs are short, as there are many sizes and most are seldom asked for. */
    while (count < first && (first + count) * each % run_bytes(cycle) && !(cycle->chunks[first + count] & UNFINISHED_MASK))
        count++;
    /* The addresses may have come round to chunks that are still to be retired. */
    if (cycle->retiring_first + cycle->retiring_count > first) retire_run(region, cycle);
    struct slot begin = first_slot(region, first), end = first_slot(region, first + count);
    char *start = slot_start(begin), *tags = tag_page((struct slot){region, end.index - 1});
    if (!map_run(region, start, count * each) ||
        mprotect(tags, (char *)tag_page(begin) + PAGE_BYTES - tags, PROT_READ | PROT_WRITE)) {
        return false;
    }
    for (size_t chunk = first; chunk < first + count; chunk++) cycle->chunks[chunk] = each / region->slot_bytes;
    cycle->next_slot = begin.index;
    cycle->open_end = end.index;
    cycle->opened_bytes += count * each;
    if (cycle->opened_bytes > busiest->opened_bytes) busiest = cycle;
    cycle->resident_bytes += count * each;
    resident_bytes += count * each;
    if (region->used < end.index) region->used = end.index;
    return true;
}

static unsigned power_for(size_t padded_bytes) { return 63 - __builtin_clzl((padded_bytes - 1) / (ONE_WAY_SLOT_MIN / 2) | 1); }

bool cordon_one_way_is_full(size_t padded_bytes) {
    unsigned power = power_for(padded_bytes);
    return power >= ONE_WAY_COUNT ||
           (cycles[power].next_slot == cycles[power].open_end && is_full(&cordon_regions[ONE_WAY_REGIONS + power]));
}

struct slot cordon_one_way_take(size_t padded_bytes) {
    if (cordon_one_way_is_full(padded_bytes)) return (struct slot){NULL, 0};
    struct region *region = &cordon_regions[ONE_WAY_REGIONS + power_for(padded_bytes)];
    struct cycle *cycle = cycle_of(region);
    struct slot slot = {region, 0};
    lock(&cordon_quarantine_lock);
    if (cycle->next_slot != cycle->open_end || open_run(region, cycle)) slot.index = cycle->next_slot++;
    unlock(&cordon_quarantine_lock);
    /* The next slot is not in the processor's cache, and its block will probably be like this one. */
    struct slot next = {region, slot.index + 1};
    size_t fetched = smaller(padded_bytes, PREFETCHED_BYTES_MAX);
    for (size_t at = 0; at < fetched; at += 64) __builtin_prefetch(slot_start(next) + at);
    __builtin_prefetch(slot_start(next) + region->slot_bytes - 1);
    __builtin_prefetch(slot_tag(next));
    for (size_t at = 0; at < fetched; at += 64UL * CORDON_GRANULE) __builtin_prefetch(shadow_of(slot_start(next) + at));
    return slot;
}

void cordon_one_way_finish(struct slot slot) {
    struct cycle *cycle = cycle_of(slot.region);
    size_t chunk = chunk_of(slot), unfinished = (cycle->chunks[chunk] & UNFINISHED_MASK) - 1;
    set_state(slot, BLOCK_FREE);
    cycle->chunks[chunk] = slot_origin(slot) | unfinished;
    if (unfinished) return;
    cycle->resident_bytes -= chunk_bytes(slot.region);
    resident_bytes -= chunk_bytes(slot.region);
    if (chunk != cycle->retiring_first + cycle->retiring_count) retire_run(slot.region, cycle);
    if (!cycle->retiring_count++) cycle->retiring_first = chunk;
    if ((chunk + 1) * chunk_bytes(slot.region) % run_bytes(cycle) == 0) retire_run(slot.region, cycle);
}

uint32_t cordon_one_way_skip(struct slot slot) {
    enum { SKIPPED_MAX = 16 };
    size_t first = chunk_of(slot), chunk = first, end = round_down(first, SKIPPED_MAX) + SKIPPED_MAX;
    while (chunk < end && !(cycle_of(slot.region)->chunks[chunk] & UNFINISHED_MASK)) chunk++;
    return chunk == first ? slot.index : first_slot(slot.region, chunk).index;
}

uint32_t cordon_one_way_origin(struct slot slot) {
    return round_down(cycle_of(slot.region)->chunks[chunk_of(slot)], 1 << CORDON_ORIGIN_SHIFT);
}
