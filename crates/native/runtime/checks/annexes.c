#include "checks.h"
#include "cordon_undo.h"

enum { PARENT_BYTES_MIN = 128, PARENT_BYTES_MAX = 48 << 10, PARENTS_MAX = (1UL << REGION_SHIFT) / PARENT_BYTES_MIN };
/* A large parent mostly has large pieces, which need little room for their padding and records. */
enum { SPARE_BYTES = 1000 };

/* The pieces follow this, and their records grow downwards from `bytes`. */
struct annex {
    uint16_t bytes, used, count, parent_bytes;
    uint16_t carved; /* No piece reaches beyond this offset in the parent. */
    bool is_busy, has_marks;
};

/* By the parent's region and index. */
static struct annex **annexes;
/* The slot that this thread last carved. It may have had other blocks since. */
static __thread struct {
    const char *parent;
    struct annex **link;
    size_t sought; /* The number of the piece that it last searched for, in any annex. */
} latest;

static struct piece *piece_at(struct annex *annex, size_t number) {
    return (struct piece *)((char *)annex + annex->bytes) - 1 - number;
}

static __attribute__((noinline)) COLD_ENTRY void reserve_annexes(void) {
    size_t bytes = (size_t)ONE_WAY_REGIONS * PARENTS_MAX * sizeof(void *);
    lock(&cordon_pools_lock);
    if (!annexes && (annexes = (struct annex **)reserve(bytes, PROT_READ | PROT_WRITE))) {
        madvise((void *)annexes, bytes, MADV_DONTDUMP);
        madvise((void *)annexes, bytes, MADV_NOHUGEPAGE);
    }
    unlock(&cordon_pools_lock);
}

static struct annex **link_of(struct slot parent) {
    bool fits = parent.region->slot_bytes >= PARENT_BYTES_MIN && parent.region->slot_bytes <= PARENT_BYTES_MAX;
    if (!annexes || !fits || is_one_way(parent)) return NULL;
    return &annexes[(parent.region - cordon_regions) * PARENTS_MAX + parent.index];
}

static __attribute__((noinline)) void open_annex(struct slot parent, struct annex **link) {
    size_t spare = smaller(block_bytes(parent) / 4 + 64, block_bytes(parent) / 16 + SPARE_BYTES);
    size_t bytes = round_down(block_bytes(parent) + spare, 16);
    struct annex *annex = cordon_allocate_annex(bytes), *none = NULL;
    if (!annex) return;
    *annex = (struct annex){.bytes = bytes, .used = sizeof *annex, .parent_bytes = block_bytes(parent)};
    clear_margin((char *)(annex + 1));
    cordon_undo_save((void *)link, sizeof(void *));
    if (__libc_single_threaded) {
        *link = annex;
    } else if (!__atomic_compare_exchange_n(link, &none, annex, false, __ATOMIC_RELEASE, __ATOMIC_RELAXED)) {
        cordon_release(slot_at(annex));
    }
}

/* The last piece that starts at or before `offset`, or else the first. */
static inline size_t search(struct annex *annex, size_t offset, bool in_parent) {
    size_t number = 0;
    for (size_t left = __atomic_load_n(&annex->count, __ATOMIC_ACQUIRE); left > 1; left -= left / 2) {
        const struct piece *middle = piece_at(annex, number + left / 2);
        number += (in_parent ? middle->offset_in_parent : middle->offset) <= offset ? left / 2 : 0;
    }
    return number;
}

static void watch(struct annex *annex, const struct piece *piece) {
    const char *start = (char *)annex + piece->offset, *end = start + piece->bytes;
    bool is_named = piece->is_freed ? is_held_long(piece->origin) : *origin_roles(piece->origin) & NAMED_FOR_BOUNDS;
    if (!is_named && !(cordon_mode & WATCHES_EVERYTHING)) return;
    cordon_shadow_mark(start - PIECE_PADDING, PIECE_PADDING);
    cordon_shadow_mark_after(piece->is_freed ? start : end, end + PIECE_PADDING);
    annex->has_marks = true;
}

static __attribute__((noinline)) COLD_ENTRY void free_pieces(struct annex *annex, size_t from, size_t to) {
    for (size_t number = search(annex, from, true); number < annex->count; number++) {
        struct piece *piece = piece_at(annex, number);
        if (piece->offset_in_parent >= to) break;
        if (piece->is_freed || piece->offset_in_parent + piece->bytes <= from) continue;
        cordon_undo_save(&piece->is_freed, sizeof piece->is_freed);
        if (is_held_long(piece->origin)) cordon_levels_note_freed(piece->origin);
        piece->is_freed = true;
        watch(annex, piece);
    }
}

/* Threads may share a pool. None waits here, since a stand-in can be had elsewhere. */
static bool enter(struct annex *annex) {
    return __libc_single_threaded || !__atomic_exchange_n(&annex->is_busy, true, __ATOMIC_ACQUIRE);
}
static void leave(struct annex *annex) { __atomic_store_n(&annex->is_busy, false, __ATOMIC_RELEASE); }

/* A request often takes turns between a few pools, or between the parents of one. */
static struct annex *turn_to_parent_of(const char *block) {
    const struct slot parent = in_heap(block) ? slot_at(block) : (struct slot){0};
    struct annex **link = parent.index ? link_of(parent) : NULL, *annex = link ? __atomic_load_n(link, __ATOMIC_ACQUIRE) : NULL;
    if (annex) latest.parent = slot_start(parent), latest.link = link;
    return annex && (size_t)(block - latest.parent) < annex->parent_bytes ? annex : NULL;
}

/* The block lies at `from` in the annex's parent, beyond all that has been carved. Returns null if the annex is full. */
static inline char *add_piece(struct annex *annex, size_t from, const char *block, size_t bytes, uint32_t origin) {
    const size_t count = annex->count;
    char *margin = (char *)annex + annex->used, *room = (char *)round_up((uintptr_t)margin + PIECE_PADDING, stand_in_alignment(block, bytes));
    struct piece *piece = piece_at(annex, count);
    if (UNLIKELY(room + bytes + PIECE_PADDING > (char *)piece)) return NULL;
    annex->carved = from + bytes;
    *piece = (struct piece){room - (char *)annex, bytes, from, false, origin};
    /* The margin before it is often that of the previous piece, where a tolerated write may have stored something. */
    margin += PIECE_PADDING;
    clear_margin(room - PIECE_PADDING > margin ? room - PIECE_PADDING : margin);
    clear_margin(room + bytes);
    annex->used = room + bytes - (char *)annex;
    __atomic_store_n(&annex->count, count + 1, __ATOMIC_RELEASE);
    return room;
}

char *cordon_annex_add(char *block, size_t bytes, uint32_t origin) {
    struct annex *annex = latest.link ? __atomic_load_n(latest.link, __ATOMIC_ACQUIRE) : NULL;
    if (UNLIKELY(!annex || (size_t)(block - latest.parent) >= annex->parent_bytes)) {
        /* One listed allocator often calls another. */
        const struct piece *last = annex && annex->count ? piece_at(annex, annex->count - 1) : NULL;
        if (last && block == (char *)annex + last->offset) return bytes == last->bytes && origin == last->origin ? block : NULL;
        if (!(annex = turn_to_parent_of(block))) return NULL;
    }
    size_t from = block - latest.parent;
    if (UNLIKELY(bytes - 1 >= annex->parent_bytes - from || !enter(annex))) return NULL;
    char *room = LIKELY(from >= annex->carved) ? add_piece(annex, from, block, bytes, origin) : NULL;
    if (annex->carved < from + bytes) annex->carved = from + bytes;
    leave(annex);
    return room;
}

void cordon_annex_prepare(struct slot parent, const char *block, size_t bytes, bool wants_room) {
    bool may_open = !(cordon_mode & WATCHES_EVERYTHING) && !is_annex(parent);
    if (UNLIKELY(!annexes && may_open)) reserve_annexes();
    struct annex **link = link_of(parent);
    if (!link) return;
    if (!*link && may_open) open_annex(parent, link);
    latest.parent = slot_start(parent);
    latest.link = link;
    struct annex *annex = __atomic_load_n(link, __ATOMIC_ACQUIRE);
    size_t from = block - latest.parent;
    if (annex && UNLIKELY(from < annex->carved)) free_pieces(annex, from, from + bytes);
    if (annex && !wants_room && enter(annex)) {
        if (annex->carved < from + bytes) annex->carved = from + bytes;
        leave(annex);
    }
}

void cordon_annex_release(struct slot parent) {
    struct annex **link = link_of(parent), *annex = link ? *link : NULL;
    if (!annex) return;
    struct slot slot = slot_at(annex);
    cordon_undo_save((void *)link, sizeof(void *));
    *link = NULL;
    bool is_held = false;
    for (size_t left = cordon_mode & MAY_HOLD_LONG ? annex->count : 0; left--;) {
        const uint32_t origin = piece_at(annex, left)->origin;
        if (is_held_long(origin)) is_held = true, cordon_levels_note_freed(origin);
    }
    if (UNLIKELY(is_held || annex->has_marks)) {
        cordon_undo_save(slot_tag(slot), sizeof(uint32_t));
        set_tag(slot, block_bytes(slot), (is_held ? HELD_ANNEX_ORIGIN : ANNEX_ORIGIN) << CORDON_ORIGIN_SHIFT, BLOCK_MARKED);
        cordon_shadow_clear((char *)annex, annex->bytes);
    }
    cordon_release(slot);
}

/* Another thread may have taken the slot, and not yet have written this header. */
static struct annex *annex_in(struct slot slot) {
    struct annex *annex = (struct annex *)slot_start(slot);
    bool is_whole = annex->bytes < slot.region->slot_bytes && annex->count * sizeof(struct piece) < annex->bytes;
    return is_whole && annex->count ? annex : NULL;
}

struct piece *cordon_annex_find(struct slot slot, const char *address) {
    struct annex *annex = annex_in(slot);
    if (!annex) return NULL;
    size_t offset = address - (char *)annex, last = annex->count - 1, number = latest.sought;
    if (offset >= piece_at(annex, last)->offset) return piece_at(annex, last);
    if (number >= last || offset < piece_at(annex, number)->offset || offset >= piece_at(annex, number + 1)->offset) {
        latest.sought = number = search(annex, offset, false);
    }
    return piece_at(annex, number);
}

void cordon_annex_watch(struct slot slot) {
    struct annex *annex = annex_in(slot);
    bool everything = cordon_mode & WATCHES_EVERYTHING;
    for (size_t left = annex ? annex->count : 0; left--;) {
        if (UNLIKELY(everything || *origin_roles(piece_at(annex, left)->origin))) watch(annex, piece_at(annex, left));
    }
}

void cordon_annex_adopt(struct slot slot, const char *address, uint32_t origin) {
    struct piece *piece = cordon_annex_find(slot, address);
    if (!piece || allocation_at(slot, address).state != BLOCK_HELD) return;
    if (!(*origin_roles(origin) & NAMED_FOR_FREED) || *origin_roles(piece->origin) & NAMED_FOR_FREED) return;
    cordon_undo_save(&piece->origin, sizeof piece->origin);
    piece->origin = origin;
    if (is_live(slot_state(slot))) watch((struct annex *)slot_start(slot), piece);
    else cordon_shadow_mark(slot_start(slot), block_bytes(slot));
}

uint64_t cordon_annex_named_key(struct slot slot) {
    struct annex *annex = annex_in(slot);
    for (size_t left = annex ? annex->count : 0; left--;) {
        const uint32_t origin = piece_at(annex, left)->origin;
        if (*origin_roles(origin) & NAMED_FOR_BOUNDS) return origin_key(origin);
    }
    return 0;
}
