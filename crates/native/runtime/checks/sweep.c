/* Freed blocks of a named origin that have ordinary slots: those that are older than the signature, and those that
 * came once long-lived blocks had taken all the one-way memory.
 *
 * Such a slot is used again only after a sweep of the live heap and the program's globals has found no pointer to it.
 * So freeing more blocks cannot flush it. Each release pays for a little of the sweep, and the server never pauses.
 * The caller holds `cordon_quarantine_lock`. */
#include <emmintrin.h>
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

/* A bit for each of up to 64 words whose upper half is like that of an address in the heap. */
static uint64_t likely_pointers(const uintptr_t *words, size_t count) {
    const __m128i lowest = _mm_set1_epi32((int)(cordon_heap_start >> 32 | 1U << 31));
    const __m128i limit = _mm_set1_epi32(INT32_MIN + (ONE_WAY_REGIONS << (REGION_SHIFT - 32)) + 1);
    uint64_t likely = (1U << count % 8) - 1;
    for (const uintptr_t *line = words + round_down(count, 8); line > words;) {
        __builtin_prefetch((const char *)line + BATCH_BYTES);
        for (int half = 0; half < 2; half++) {
            line -= 4;
            __m128i upper = (__m128i)_mm_shuffle_ps(_mm_loadu_ps((float *)line), _mm_loadu_ps((float *)(line + 2)), 0xdd);
            likely = likely << 4 | _mm_movemask_ps((__m128)_mm_cmplt_epi32(_mm_sub_epi32(upper, lowest), limit));
        }
    }
    return likely;
}

/* Sweeps at most a batch. Its slots have this reciprocal, and a bit each in `live`. */
static void note_pointers(const char *start, size_t bytes, uint64_t reciprocal, uint64_t live) {
    const struct bits *all = pointed_to[sweep.turn];
    const uintptr_t *words = (uintptr_t *)start, heap = cordon_heap_start;
    size_t wanted = 0;
    for (size_t done = 0, count = bytes / sizeof *words; done < count; done += 64) {
        for (uint64_t likely = likely_pointers(words + done, smaller(count - done, 64)); likely; likely &= likely - 1) {
            size_t at = done + __builtin_ctzl(likely), holder = (unsigned __int128)(at * sizeof *words) * reciprocal >> 64;
            uintptr_t offset = found[wanted] = __atomic_load_n(&words[at], __ATOMIC_RELAXED) - heap;
            if (LIKELY(offset >> REGION_SHIFT < ONE_WAY_REGIONS)) wanted += live >> holder & (all[offset >> REGION_SHIFT].count != 0);
        }
    }
    for (size_t at = 0; at < wanted; at++) {
        const struct bits *bits = &all[found[at] >> REGION_SHIFT];
        uint32_t index = slot_at((void *)(heap + found[at])).index;
        if (index < bits->count) bits->bytes[index / 8] |= 1 << index % 8;
    }
}

/* Takes a slot that is smaller than a batch. A batch ends within its one-way chunk. */
static size_t sweep_batch(struct slot slot) {
    size_t each = slot.region->slot_bytes, slots = smaller(BATCH_BYTES / each, BATCH_SLOTS);
    uint64_t live = 0;
    sweep.index = smaller((slot.index / slots + 1) * slots, slot.region->used);
    for (size_t at = 0; at < slots; at += 16) __builtin_prefetch(slot_tag(slot) - 2UL * BATCH_SLOTS - at);
    for (uint32_t index = sweep.index; index-- > slot.index;) live = 2 * live + is_live(slot_state((struct slot){slot.region, index}));
    if (live) {
        slot.index += __builtin_ctzl(live);
        live >>= __builtin_ctzl(live);
        note_pointers(slot_start(slot), (64 - __builtin_clzl(live)) * each, slot.region->reciprocal, live);
    }
    return __builtin_popcountl(live) * each + slots * sizeof(uint32_t);
}

/* Sweeps the next part of the present object, and returns how much that was. */
static size_t sweep_part(const char *start, size_t bytes) {
    size_t part = smaller(bytes - smaller(sweep.offset, bytes), STEP_BYTES);
    start += sweep.offset;
    uintptr_t page = round_down((uintptr_t)start, PAGE_BYTES);
    /* The program may have made some pages of a large block unreadable. */
    if (bytes < PAGE_BYTES || !madvise((void *)page, (uintptr_t)start + part - page, MADV_POPULATE_READ)) {
        for (size_t done = 0; done < part; done += BATCH_BYTES) note_pointers(start + done, smaller(part - done, BATCH_BYTES), 0, 1);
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
    __builtin_prefetch((char *)((uintptr_t)pointed_to[!sweep.turn][soon.region].bytes + soon.index / 8));
    __builtin_prefetch(&ring[(first + 3UL * PREFETCH_BLOCKS) % WAITING_BLOCKS_MAX]);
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
