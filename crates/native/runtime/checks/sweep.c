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
    /* A sweep answers only for the blocks that were waiting when it began. So it begins late, and runs this fast. */
    PACE = 64,
    STEP_BYTES = 32 << 10,
    BATCH_BYTES = 4 << 10,
    BATCH_SLOTS = 64,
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
    size_t offset, bytes, freed_bytes;
    size_t rest_bytes; /* It begins once this much more has been freed. */
    long credit;
} sweep;

extern char __data_start[], _end[];

/* No processor can foresee which words are pointers, or which slots are live. So the loops below do not branch on
 * either, and this list lies between them. It has offsets into the heap, which a sweep does not take for pointers. */
static uintptr_t found[BATCH_BYTES / sizeof(uintptr_t)];

static void prefetch_batch_after(const char *start) {
    for (size_t at = 0; at < BATCH_BYTES; at += 64) __builtin_prefetch(start + BATCH_BYTES + at);
}

static size_t find_pointers(const char *start, size_t bytes, size_t count) {
    const uintptr_t heap = cordon_heap_start;
    for (const uintptr_t *word = (uintptr_t *)start, *last = word + bytes / sizeof *word; word < last; word++) {
        uintptr_t offset = found[count] = __atomic_load_n(word, __ATOMIC_RELAXED) - heap;
        count += offset < (uintptr_t)ONE_WAY_REGIONS << REGION_SHIFT;
    }
    return count;
}

static void note_pointers(size_t count) {
    const struct bits *all = pointed_to[sweep.turn];
    size_t wanted = 0;
    for (size_t at = 0; at < count; at++) {
        uintptr_t offset = found[wanted] = found[at];
        wanted += all[offset >> REGION_SHIFT].count != 0;
    }
    for (size_t at = 0; at < wanted; at++) {
        const struct bits *bits = &all[found[at] >> REGION_SHIFT];
        uint32_t index = slot_at((void *)(cordon_heap_start + found[at])).index;
        if (index < bits->count) bits->bytes[index / 8] |= 1 << index % 8;
    }
}

/* Takes a slot that is smaller than a batch. A batch ends within its one-way chunk. */
static size_t sweep_batch(struct slot slot) {
    size_t each = slot.region->slot_bytes, slots = smaller(BATCH_BYTES / each, BATCH_SLOTS), live_count = 0, count = 0;
    const char *live[BATCH_SLOTS];
    for (sweep.index = smaller((slot.index / slots + 1) * slots, slot.region->used); slot.index < sweep.index; slot.index++) {
        live[live_count] = slot_start(slot);
        live_count += is_live(slot_state(slot));
    }
    if (live_count) prefetch_batch_after(live[0]);
    for (size_t at = 0; at < live_count; at++) count = find_pointers(live[at], each, count);
    note_pointers(count);
    return live_count * each + slots * sizeof(uint32_t);
}

/* Sweeps the next part of the present object, and returns how much that was. */
static size_t sweep_part(const char *start, size_t bytes) {
    size_t part = smaller(bytes - smaller(sweep.offset, bytes), STEP_BYTES);
    start += sweep.offset;
    uintptr_t page = round_down((uintptr_t)start, PAGE_BYTES);
    /* The program may have made some pages of a large block unreadable. */
    if (bytes < PAGE_BYTES || !madvise((void *)page, (uintptr_t)start + part - page, MADV_POPULATE_READ)) {
        for (size_t done = 0; done < part; done += BATCH_BYTES) {
            prefetch_batch_after(start + done);
            note_pointers(find_pointers(start + done, smaller(part - done, BATCH_BYTES), 0));
        }
    }
    sweep.offset = sweep.offset + part < bytes ? sweep.offset + part : 0;
    return part;
}

static void end_sweep(void) {
    /* The next should end just as the blocks that this one has judged run out. */
    size_t period = WAITING_BYTES_MIN - smaller(sweep.freed_bytes, WAITING_BYTES_MIN);
    if (period < sweep.bytes / SWEPT_FOR_EACH_BYTE_MAX) period = sweep.bytes / SWEPT_FOR_EACH_BYTE_MAX;
    judged = next_judged;
    sweep = (__typeof__(sweep)){.turn = !sweep.turn, .rest_bytes = period - smaller(sweep.freed_bytes, period)};
}

static void begin_sweep(void) {
    next_judged = end;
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
        skip_table(globals, cordon_origin_roles, sizeof cordon_origin_roles);
        skip_table(globals, (const void *)cordon_stand_ins, sizeof cordon_stand_ins);
        bytes = sweep_part(globals, _end - globals);
        sweep.region += !sweep.offset;
        return bytes + STEP_COST;
    }
    struct slot slot = {&cordon_regions[sweep.region], sweep.index};
    if (slot.index >= slot.region->used) {
        sweep.region++;
        sweep.index = 0;
    } else if (sweep.region >= ONE_WAY_REGIONS && (sweep.index = cordon_one_way_skip(slot)) != slot.index) {
        sweep.offset = 0;
    } else if (slot.region->slot_bytes < BATCH_BYTES) {
        bytes = sweep_batch(slot);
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

static FLAT __attribute__((noinline)) void sweep_for(size_t freed_bytes) {
    if (!sweep.freed_bytes) begin_sweep();
    sweep.freed_bytes += freed_bytes;
    sweep.credit += (long)freed_bytes * (freed_bytes < STEP_BYTES ? PACE : SWEPT_FOR_EACH_BYTE_MAX);
    for (bool is_due = sweep.credit >= STEP_BYTES; is_due && sweep.credit > 0;) {
        size_t bytes = advance();
        sweep.bytes += bytes;
        sweep.credit -= (long)bytes;
        if (sweep.region > REGION_COUNT) end_sweep();
    }
}

void cordon_sweep_hold(struct slot slot) {
    if (UNLIKELY(!ring)) ring = reserve(WAITING_BLOCKS_MAX * sizeof *ring, PROT_READ | PROT_WRITE);
    if (UNLIKELY(!ring)) return cordon_reuse(slot);
    has_waiting[slot.region - cordon_regions] = true;
    push((struct waiting){slot.index, slot.region - cordon_regions, false});
    sweep.rest_bytes -= smaller(sweep.rest_bytes, slot.region->slot_bytes);
    if (UNLIKELY(!sweep.rest_bytes)) sweep_for(slot.region->slot_bytes);
    while ((first < judged && waiting_bytes > WAITING_BYTES_MIN) || is_crowded()) judge_oldest();
}
