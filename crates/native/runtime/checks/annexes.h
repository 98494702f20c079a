/* An annex is a heap block that holds the stand-ins for many pieces of one parent, the heap block that a pool carves
 * up. It is filled in order, with padding between the pieces, and is freed with its parent. That is cheap enough for
 * a dormant server. No room in it is used twice, so a rewind need not take a piece back. */
#ifndef CORDON_CHECKS_ANNEXES_H
#define CORDON_CHECKS_ANNEXES_H

#include "heap.h"

#pragma GCC visibility push(hidden)

/* An annex has the second origin once it has been freed with a piece that a use after free names. */
enum { ANNEX_ORIGIN = 2, HELD_ANNEX_ORIGIN = 3, FIRST_HEIR = 4 };
/* dangling.c gives these origins to freed blocks. */
enum { HEIRS_MAX = 252, RESERVED_ORIGINS = FIRST_HEIR + HEIRS_MAX };
enum { PIECE_PADDING = CORDON_GRANULE };

struct piece {
    uint16_t offset, bytes, offset_in_parent;
    bool is_freed; /* The pool has handed its memory out again. */
    uint32_t origin;
};

static inline bool is_annex(struct slot slot) { return (*slot_tag(slot) >> CORDON_ORIGIN_SHIFT | 1) == HELD_ANNEX_ORIGIN; }

/* A stand-in is as well aligned as its block could need to be. */
static inline size_t stand_in_alignment(const char *block, size_t bytes) {
    const uintptr_t bits = (uintptr_t)block | (bytes % 16 ? 16 : bytes | PAGE_BYTES);
    return (((bits - 1) & ~bits) | (CORDON_GRANULE - 1)) + 1;
}

/* Turns the thread to the annex of `parent`, and frees the pieces whose memory the pool is handing out as `block`. */
void cordon_annex_prepare(struct slot parent, const char *block, size_t bytes, bool wants_room);
/* Returns room for the block's stand-in in that annex, or null. If the block is its latest piece, it returns that. */
char *cordon_annex_add(char *block, size_t bytes, uint32_t origin);
void cordon_annex_release(struct slot parent);
/* The piece whose bytes or padding include `address`, or null if the annex has none. */
struct piece *cordon_annex_find(struct slot slot, const char *address);
/* Marks the surroundings of the pieces that have become watched. */
void cordon_annex_watch(struct slot slot);
/* If the piece at `address` has been freed and no signature names its origin, gives it this named one. */
void cordon_annex_adopt(struct slot slot, const char *address, uint32_t origin);
/* The key of any of its pieces whose origin an overrun names, or 0. */
uint64_t cordon_annex_named_key(struct slot slot);
static inline void cordon_annex_prefetch(struct slot slot) {
    __builtin_prefetch(slot_start(slot));
    for (size_t back = 1; back < 512; back += 64) __builtin_prefetch(slot_start(slot) + block_bytes(slot) - back);
}

/* What the program takes for one allocation: a slot's block, or a piece of an annex. */
struct allocation {
    char *start;
    size_t bytes;
    uint32_t origin;
    enum block_state state;
};

static inline struct allocation whole_block(struct slot slot) {
    return (struct allocation){slot_start(slot), block_bytes(slot), slot_origin(slot), slot_state(slot)};
}

static inline struct allocation allocation_at(struct slot slot, const char *address) {
    const struct piece *piece = is_annex(slot) ? cordon_annex_find(slot, address) : NULL;
    if (!piece) return whole_block(slot);
    enum block_state state = piece->is_freed && is_live(slot_state(slot)) ? BLOCK_HELD : slot_state(slot);
    return (struct allocation){slot_start(slot) + piece->offset, piece->bytes, piece->origin, state};
}

#pragma GCC visibility pop
#endif
