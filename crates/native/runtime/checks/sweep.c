/* Freed blocks of a named origin that have ordinary slots: those that are older than the signature, and those that
 * came once long-lived blocks had taken all the one-way memory.
 *
 * Such a slot is used again only after a sweep of the live heap and the program's globals has found no pointer to it.
 * So freeing more blocks cannot flush it. Each release pays for a little of the sweep, and the server never pauses.
 * The caller holds `cordon_quarantine_lock`. */
#include <string.h>

#include "checks.h"

enum {
    /* A block waits for this much to be freed after it, and for longer if the heap is large. */
    WAITING_BYTES_MIN = 4 << 20,
    SWEPT_FOR_EACH_BYTE_MAX = 16,
    STEP_BYTES = 32 << 10,
    /* Beyond either of these, the oldest block is used again whatever points to it. */
    WAITING_BLOCKS_MAX = 1 << 26,
    KEPT_BYTES_MAX = 64 << 20,
};

struct waiting {
    uint32_t index;
    uint16_t region;
    bool was_kept;
};

/* A ring, with positions that only grow. The blocks before `judged` were waiting when the last whole sweep began. */
static struct waiting *ring;
static size_t first, judged, next_judged, end;
static size_t waiting_bytes, kept_bytes;

/* For the present sweep and the last, a bit for each slot that something points to. */
static struct bits {
    uint8_t *bytes;
    size_t count;
} pointed_to[2][ONE_WAY_REGIONS];
static bool has_waiting[ONE_WAY_REGIONS];

/* The region after the last stands for the globals. */
static struct {
    unsigned turn, region;
    uint32_t index;
    size_t offset, bytes, last_bytes;
    long credit;
} sweep;

extern char __data_start[], _end[];

static void sweep_words(const char *start, size_t bytes) {
    const uintptr_t heap = cordon_heap_start;
    const struct bits *all = pointed_to[sweep.turn];
    for (const uintptr_t *word = (uintptr_t *)start, *last = word + bytes / sizeof *word; word < last; word++) {
        uintptr_t address = __atomic_load_n(word, __ATOMIC_RELAXED), region = (address - heap) >> REGION_SHIFT;
        if (LIKELY(region >= ONE_WAY_REGIONS) || !all[region].count) continue;
        uint32_t index = slot_at((void *)address).index;
        if (index < all[region].count) all[region].bytes[index / 8] |= 1 << index % 8;
    }
}

/* Sweeps the next part of the present object, and returns how much that was. */
static size_t sweep_part(const char *start, size_t bytes) {
    size_t part = smaller(bytes - smaller(sweep.offset, bytes), STEP_BYTES);
    start += sweep.offset;
    uintptr_t page = round_down((uintptr_t)start, PAGE_BYTES);
    /* The program may have made some pages of a large block unreadable. */
    if (bytes < PAGE_BYTES || !madvise((void *)page, (uintptr_t)start + part - page, MADV_POPULATE_READ)) {
        sweep_words(start, part);
    }
    sweep.offset = sweep.offset + part < bytes ? sweep.offset + part : 0;
    return part;
}

static __attribute__((noinline)) void begin_sweep(void) {
    judged = next_judged;
    next_judged = end;
    sweep = (__typeof__(sweep)){.turn = !sweep.turn, .last_bytes = sweep.bytes, .credit = sweep.credit};
    for (unsigned region = 0; region < ONE_WAY_REGIONS; region++) {
        struct bits *bits = &pointed_to[sweep.turn][region];
        if (!has_waiting[region]) continue;
        size_t count = round_up(cordon_regions[region].used, 8UL * PAGE_BYTES);
        if (count == bits->count) {
            memset(bits->bytes, 0, count / 8);
            continue;
        }
        if (bits->bytes) munmap(bits->bytes, bits->count / 8);
        bits->bytes = reserve(count / 8, PROT_READ | PROT_WRITE);
        bits->count = bits->bytes ? count : 0;
    }
}

/* The runtime's own tables are most of the globals. */
static void skip_table(const char *globals, const void *table, size_t bytes) {
    size_t offset = (const char *)table - globals;
    if (sweep.offset - offset < bytes) sweep.offset = offset + bytes;
}

/* Returns the work that it did, in bytes. */
static size_t advance(void) {
    enum { STEP_COST = 8 };
    size_t bytes = 0;
    if (UNLIKELY(sweep.region == REGION_COUNT)) {
        const char *globals = (char *)round_up((uintptr_t)__data_start, sizeof(void *));
        skip_table(globals, cordon_origin_keys, sizeof cordon_origin_keys);
        skip_table(globals, (const void *)cordon_stand_ins, sizeof cordon_stand_ins);
        bytes = sweep_part(globals, _end - globals);
        if (!sweep.offset) begin_sweep();
        return bytes + STEP_COST;
    }
    struct slot slot = {&cordon_regions[sweep.region], sweep.index};
    if (slot.index >= slot.region->used) {
        sweep.region++;
        sweep.index = 0;
    } else if (sweep.region >= ONE_WAY_REGIONS && (sweep.index = cordon_one_way_skip(slot)) != slot.index) {
        sweep.offset = 0;
    } else {
        /* Another thread may be changing the tag. */
        size_t live_bytes = is_live(slot_state(slot)) ? smaller(block_bytes(slot), slot.region->slot_bytes) : 0;
        bytes = sweep_part(slot_start(slot), live_bytes);
        sweep.index += !sweep.offset;
    }
    return bytes + STEP_COST;
}

static void push(struct waiting block) {
    ring[end++ % WAITING_BLOCKS_MAX] = block;
    *(block.was_kept ? &kept_bytes : &waiting_bytes) += cordon_regions[block.region].slot_bytes;
}

static struct waiting pop(void) {
    enum { RETURNED_BLOCKS = STEP_BYTES / sizeof *ring };
    struct waiting block = ring[first++ % WAITING_BLOCKS_MAX];
    *(block.was_kept ? &kept_bytes : &waiting_bytes) -= cordon_regions[block.region].slot_bytes;
    if (first % RETURNED_BLOCKS == 0) {
        madvise(&ring[(first - RETURNED_BLOCKS) % WAITING_BLOCKS_MAX], STEP_BYTES, MADV_DONTNEED);
    }
    return block;
}

static bool is_crowded(void) { return end - first > WAITING_BLOCKS_MAX / 2; }

static void judge_oldest(void) {
    struct waiting block = pop(), soon = ring[(first + PREFETCH_BLOCKS) % WAITING_BLOCKS_MAX];
    prefetch_slot((struct slot){&cordon_regions[soon.region], soon.index});
    const struct bits *bits = &pointed_to[!sweep.turn][block.region];
    block.was_kept = block.index < bits->count && bits->bytes[block.index / 8] >> block.index % 8 & 1;
    if (block.was_kept && kept_bytes < KEPT_BYTES_MAX && !is_crowded()) return push(block);
    cordon_reuse((struct slot){&cordon_regions[block.region], block.index});
}

FLAT __attribute__((noinline)) void cordon_sweep_hold(struct slot slot) {
    if (!ring) ring = reserve(WAITING_BLOCKS_MAX * sizeof *ring, PROT_READ | PROT_WRITE);
    if (!ring) return cordon_reuse(slot);
    has_waiting[slot.region - cordon_regions] = true;
    push((struct waiting){slot.index, slot.region - cordon_regions, false});

    /* Two sweeps should take no longer than a block waits anyway. */
    size_t pace = smaller(2 * sweep.last_bytes / WAITING_BYTES_MIN + 1, SWEPT_FOR_EACH_BYTE_MAX);
    if (sweep.bytes > sweep.last_bytes) pace = SWEPT_FOR_EACH_BYTE_MAX;
    sweep.credit += (long)(pace * slot.region->slot_bytes);
    for (bool is_due = sweep.credit >= STEP_BYTES; is_due && sweep.credit > 0;) {
        size_t bytes = advance();
        sweep.bytes += bytes;
        sweep.credit -= (long)bytes;
    }
    while ((first < judged && waiting_bytes > WAITING_BYTES_MIN) || is_crowded()) judge_oldest();
}
