/* The heap's layout. Each size of slot has a region of addresses, so any address leads to its slot by arithmetic.
 * Each slot has a tag, kept apart from the program's bytes, with the block's state, exact size and origin. The last
 * byte of a slot never belongs to its block. The zeroed state is valid, because `malloc` runs before start-up. */
#ifndef CORDON_CHECKS_HEAP_H
#define CORDON_CHECKS_HEAP_H

#include "cordon_formats.h"
#include "cordon_units.h"
#include "platform.h"

#pragma GCC visibility push(hidden)

enum {
    REGION_SHIFT = 36,
    /* Slots grow by 16 bytes up to this size, and by an eighth of a power of two after it. */
    SMALL_SLOT_MAX = 1024,
    CLASS_COUNT = 256,
    PLAIN_REGIONS = 0,
    /* Annexes fill up, and their parents stay almost untouched. Kept apart, they need half the shadow, and waste no
     * huge page. These are the classes up to 64 KB. */
    ANNEX_REGIONS = CLASS_COUNT,
    ANNEX_COUNT = 112,
    /* Watched blocks have regions of their own, so that their neighbours are padded too. */
    WATCHED_REGIONS = ANNEX_REGIONS + ANNEX_COUNT,
    /* one_way.c manages these. Their slots are powers of two, and no thread caches them. */
    ONE_WAY_REGIONS = WATCHED_REGIONS + CLASS_COUNT,
    ONE_WAY_COUNT = 18,
    ONE_WAY_SLOT_MIN = 32,
    REGION_COUNT = ONE_WAY_REGIONS + ONE_WAY_COUNT,
    BIN_SLOTS = 63,
    /* A slot of this size is whole pages. The kernel clears them, so that those that the program never touches cost nothing. */
    ZERO_BY_KERNEL_BYTES = 1 << 20,
};
#define BLOCK_BYTES_MAX ((1UL << 34) - 1)

enum block_state {
    BLOCK_FREE, /* The rest of the tag describes the last block. A slot that was never used has a tag of zero. */
    BLOCK_LIVE,
    BLOCK_MARKED, /* Live, with marks in the shadow or with pool blocks that its release must deal with. */
    BLOCK_HELD,   /* Freed, and in quarantine with its bytes intact. */
};
enum { STATE_MASK = 3, SLACK_SHIFT = 2, SLACK_MASK = SMALL_SLOT_MAX - 1 };

struct region {
    char *slots;
    uint64_t slot_bytes;
    uint64_t reciprocal;
    uint32_t used;      /* Slots from here on were never handed out. Slot 0 never is. */
    uint8_t tag_words;  /* A large slot keeps its slack in a second word. */
    bool has_parents;   /* A pool has carved up one of its blocks. */
    bool has_shrunk;    /* `realloc` has shrunk one of its blocks in place. */
    uint8_t bin_limit;
};

/* Free slots that one thread may use without a lock. */
struct bin {
    uint32_t count;
    uint32_t slots[BIN_SLOTS];
};

struct slot {
    struct region *region;
    uint32_t index;
};

extern struct region cordon_regions[REGION_COUNT];
extern uintptr_t cordon_heap_start, cordon_heap_bytes;
extern bool cordon_is_mapped_ahead;
extern __thread struct bin *cordon_bins;

/* Returns a slot of `region`, or 0 if there is no memory. */
__attribute__((noinline)) uint32_t cordon_heap_refill(unsigned region);
__attribute__((noinline)) void cordon_heap_spill(struct slot slot);
__attribute__((noinline)) void cordon_heap_start_once(void);
/* Returns `block`, which is the start of a slot. */
__attribute__((noinline)) char *cordon_clear_slot(const struct region *region, char *block);
/* This is only an estimate while other threads allocate. */
size_t cordon_heap_in_use(void);
void cordon_heap_lock_all(void);
void cordon_heap_unlock_all(void);

/* The smallest class whose slots are larger than `bytes`. */
static inline unsigned class_for(size_t bytes) {
    if (LIKELY(bytes < SMALL_SLOT_MAX)) return bytes / 16;
    unsigned power = 63 - __builtin_clzl(bytes);
    return SMALL_SLOT_MAX / 16 + (power - 10) * 8 + (bytes >> (power - 3) & 7);
}

/* A slot that has this byte has all that the C library's allocator would let a block use. Programs overrun their blocks that far unawares, and
 * `benign/` tolerates it, so an unwatched block must have no less room. */
static inline size_t last_plain_byte(size_t bytes) { return bytes < 16 ? 23 : bytes + 7; }

/* A short read goes ahead on every server and can get no signature, so it must find nothing that an earlier block left in
 * the slot. The margin before a block needs no clearing, since no block has the last bytes of a slot. */
static inline void clear_margin(char *start) { __builtin_memset(start, 0, CORDON_SHORT_READ_BYTES); }

static inline bool in_heap(const void *address) { return (uintptr_t)address - cordon_heap_start < cordon_heap_bytes; }

static inline bool in_ordinary_slot(const void *address) {
    return (uintptr_t)address - cordon_heap_start < (uintptr_t)ONE_WAY_REGIONS << REGION_SHIFT;
}

/* `address` must be in the heap. Outside the slots that are in use, the index is 0. */
static inline struct slot slot_at(const void *address) {
    struct region *region = &cordon_regions[((uintptr_t)address - cordon_heap_start) >> REGION_SHIFT];
    uint64_t offset = (uintptr_t)address - (uintptr_t)region->slots;
    uint64_t index = (unsigned __int128)offset * region->reciprocal >> 64;
    return (struct slot){region, index < region->used ? index : 0};
}

static inline bool is_one_way(struct slot slot) { return slot.region >= &cordon_regions[ONE_WAY_REGIONS]; }
static inline bool in_watched_region(struct slot slot) { return slot.region >= &cordon_regions[WATCHED_REGIONS]; }

static inline char *slot_start(struct slot slot) { return slot.region->slots + slot.index * slot.region->slot_bytes; }

/* Tags grow downwards from the first slot, so that a small region needs only one page table. */
static inline uint32_t *slot_tag(struct slot slot) {
    return (uint32_t *)slot.region->slots - ((uint64_t)slot.index + 1) * slot.region->tag_words;
}

static inline bool is_live(enum block_state state) { return state == BLOCK_LIVE || state == BLOCK_MARKED; }
static inline enum block_state slot_state(struct slot slot) { return *slot_tag(slot) & STATE_MASK; }
static inline uint32_t slot_origin(struct slot slot) { return round_down(*slot_tag(slot), 1 << CORDON_ORIGIN_SHIFT); }

static inline size_t block_bytes(struct slot slot) {
    const uint32_t *tag = slot_tag(slot);
    return slot.region->slot_bytes - 1 - (slot.region->tag_words == 1 ? *tag >> SLACK_SHIFT & SLACK_MASK : tag[1]);
}

static inline void set_state(struct slot slot, enum block_state state) {
    *slot_tag(slot) = (*slot_tag(slot) & ~STATE_MASK) | state;
}

static inline void set_tag(struct slot slot, size_t bytes, uint32_t origin, enum block_state state) {
    uint32_t *tag = slot_tag(slot), slack = slot.region->slot_bytes - 1 - bytes;
    if (LIKELY(slot.region->tag_words == 1)) {
        *tag = origin | slack << SLACK_SHIFT | state;
    } else {
        tag[1] = slack;
        *tag = origin | state;
    }
}

/* The index is 0 if there is no memory. */
static inline struct slot take_slot(unsigned region) {
    struct bin *bins = cordon_bins;
    bool cached = bins && bins[region].count;
    uint32_t index = LIKELY(cached) ? bins[region].slots[--bins[region].count] : cordon_heap_refill(region);
    return (struct slot){&cordon_regions[region], index};
}

static inline bool has_cached_slot(size_t bytes) {
    return bytes < SMALL_SLOT_MAX - 7 && cordon_bins && cordon_bins[PLAIN_REGIONS + last_plain_byte(bytes) / 16].count;
}

/* A block that shrinks has no margin, since programs read the bytes that it gave up. So in a region where blocks shrink, a slot
 * is cleared before it is used again, and a short read finds only zeros or what the block's own owner wrote. */
static inline char *clear_if_blocks_shrink(const struct region *region, char *block) {
    return UNLIKELY(region->has_shrunk) ? cordon_clear_slot(region, block) : block;
}

/* This is `take_slot` and `set_tag`, with what is known of a small plain slot worked in. */
static inline void *take_cached_block(size_t bytes, uint32_t origin) {
    size_t size_class = last_plain_byte(bytes) / 16;
    struct bin *bin = &cordon_bins[PLAIN_REGIONS + size_class];
    size_t index = bin->slots[--bin->count];
    char *slots = cordon_regions[PLAIN_REGIONS + size_class].slots;
    ((uint32_t *)slots)[~index] = origin | (size_class * 16 + 15 - bytes) << SLACK_SHIFT | BLOCK_LIVE;
    char *block = slots + index * (size_class + 1) * 16;
    clear_margin(block + bytes);
    return clear_if_blocks_shrink(&cordon_regions[PLAIN_REGIONS + size_class], block);
}

/* Comes before a block changes its size in its slot. What it had, and its old margin, keep their bytes as they would in the C
 * library's heap, since a tolerated access may use them. */
static inline void move_margin(struct slot slot, size_t bytes) {
    const size_t kept = block_bytes(slot) + CORDON_SHORT_READ_BYTES;
    char *block = slot_start(slot);
    if (bytes >= kept) return clear_margin(block + bytes);
    for (size_t at = kept; at < bytes + CORDON_SHORT_READ_BYTES; at++) block[at] = 0;
}

static inline void recycle_slot(struct slot slot) {
    set_state(slot, BLOCK_FREE);
    struct bin *bins = cordon_bins;
    size_t region = slot.region - cordon_regions;
    if (LIKELY(bins && bins[region].count < slot.region->bin_limit)) {
        bins[region].slots[bins[region].count++] = slot.index;
    } else {
        cordon_heap_spill(slot);
    }
}

#pragma GCC visibility pop
#endif
