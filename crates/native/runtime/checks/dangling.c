/* Containment may let a program use a freed block, which keeps its old bytes. Those often point to other blocks that
 * were freed with it, whose slots may have new owners by then. Such pointers are turned to stand-ins: freed blocks that
 * the program may write to and free again, but not read.
 *
 * The signature that has stopped one use of the block must stop all that follow, in it and in the blocks that it leads to. If it
 * names only the site, those blocks get an *heir*: an origin whose faults are judged as if they were at that site. */
#include <string.h>

#include "checks.h"
#include "cordon_undo.h"

enum { WORDS_MAX = 64, STAND_IN_BYTES_MAX = 1 << 20, RECENT_BYTES = BRIEF_QUARANTINE_BYTES / 2 };

/* This lies in a freed block's padding. */
struct note {
    uint64_t dangling; /* A bit for each word that pointed to a freed block already. */
    uint32_t quarantined_bytes, seal;
};

static size_t words_of(struct slot slot) { return smaller(block_bytes(slot) / sizeof(char *), WORDS_MAX); }
static uint32_t seal_of(const struct note *note) { return ((uintptr_t)note ^ note->dangling) * 0x9e3779b97f4a7c15 >> 32; }

/* Null if the block is older than its signature, and has too little padding. */
static struct note *note_of(struct slot slot) {
    bool fits = block_bytes(slot) + sizeof(struct note) <= slot.region->slot_bytes;
    return fits ? (struct note *)(slot_start(slot) + slot.region->slot_bytes) - 1 : NULL;
}

/* Whether the pointer leads to a block that has been freed, and whose slot will not be kept out of use. */
static bool is_dangling(const char *pointer) {
    struct slot target = in_heap(pointer) ? slot_at(pointer) : (struct slot){NULL, 0};
    if (!target.index || is_one_way(target) || is_live(slot_state(target))) return false;
    return slot_state(target) == BLOCK_FREE || !is_held_long(slot_origin(target));
}

void cordon_note_dangling(struct slot slot) {
    struct note *note = note_of(slot);
    if (!note) return;
    char *const *words = (char **)slot_start(slot);
    *note = (struct note){.quarantined_bytes = cordon_quarantined_bytes};
    uint64_t pointers = 0;
    for (size_t left = words_of(slot); left--;) pointers = 2 * pointers + in_ordinary_slot(words[left]);
    for (; pointers; pointers &= pointers - 1)
        if (is_dangling(words[__builtin_ctzl(pointers)])) note->dangling |= pointers & -pointers;
    note->seal = seal_of(note);
}

/* A stand-in's note has its seal inverted. */
bool cordon_is_stand_in(struct slot slot) {
    const struct note *note = is_annex(slot) ? NULL : note_of(slot);
    return note && note->seal == ~seal_of(note);
}

static uint64_t heirs_sites[HEIRS_MAX];
static unsigned heir_count;

uint64_t cordon_site_of_use(const struct cordon_site *site, const char *block) {
    const unsigned heir = in_heap(block) ? (allocation_at(slot_at(block), block).origin >> CORDON_ORIGIN_SHIFT) - FIRST_HEIR : HEIRS_MAX;
    return heir < HEIRS_MAX && roles_of(heirs_sites[heir]) & SITE_OF_FREED ? heirs_sites[heir] : site->key;
}

/* Returns an origin whose blocks the fault's signature covers, or else the block's own. */
static uint32_t covered_origin(const struct cordon_fault *fault, uint32_t own) {
    if (!(roles_of(fault->site) & SITE_OF_FREED)) return own;
    unsigned heir = 0;
    while (heir < HEIRS_MAX && (heirs_sites[heir] != fault->site || cordon_origin_keys[FIRST_HEIR + heir] != fault->object)) heir++;
    if (heir == HEIRS_MAX) {
        if (heir_count >= HEIRS_MAX || (heir = __atomic_fetch_add(&heir_count, 1, __ATOMIC_RELAXED)) >= HEIRS_MAX) return own;
        cordon_origin_keys[FIRST_HEIR + heir] = fault->object;
        cordon_origin_roles[FIRST_HEIR + heir] = NAMED_FOR_FREED;
        __atomic_store_n(&heirs_sites[heir], fault->site, __ATOMIC_RELEASE);
    }
    cordon_levels_note_freed((FIRST_HEIR + heir) << CORDON_ORIGIN_SHIFT);
    return (FIRST_HEIR + heir) << CORDON_ORIGIN_SHIFT;
}

/* It has the freed block's origin, so the same signature covers it. Null if nothing would stop a use of it. */
static char *stand_in_for(const char *pointer, uint32_t origin) {
    if (!(*origin_roles(origin) & NAMED_FOR_FREED) && !(cordon_mode & WATCHES_EVERYTHING)) return NULL;
    struct slot target = slot_at(pointer);
    size_t bytes = target.region->slot_bytes;
    char *block = bytes <= STAND_IN_BYTES_MAX ? cordon_allocate(bytes, 16, origin) : NULL;
    if (!block) return NULL;
    cordon_release(slot_at(memset(block, 0, bytes)));
    struct note *note = note_of(slot_at(block));
    if (!note) return NULL;
    note->seal = ~seal_of(note);
    return block + (pointer - slot_start(target));
}

/* A block that is still in quarantine has its old bytes too. It gets a named origin, so that reads of it are stopped
 * like those of the block that leads to it. Returns false if it needs a stand-in. */
static bool adopt(struct slot target, uint32_t origin) {
    uint32_t tag = *slot_tag(target);
    if ((tag & STATE_MASK) != BLOCK_HELD) return false;
    if (!(*origin_roles(origin) & NAMED_FOR_FREED) || *origin_roles(tag) & NAMED_FOR_FREED) return true;
    uint32_t adopted = origin | tag % (1 << CORDON_ORIGIN_SHIFT);
    if (is_annex(target) || !__sync_bool_compare_and_swap(slot_tag(target), tag, adopted)) return false;
    cordon_shadow_mark(slot_start(target), block_bytes(target));
    return true;
}

static void adopt_at(const char *address, uint32_t origin) {
    const struct slot slot = in_heap(address) ? slot_at(address) : (struct slot){NULL, 0};
    if (slot.index) is_annex(slot) ? cordon_annex_adopt(slot, address, origin) : (void)adopt(slot, origin);
}

/* A pool's block has no note, so its pointers get no stand-ins. Most lead to blocks that the pool freed with it. */
static void adopt_piece(struct allocation piece, uint32_t origin) {
    adopt_at(piece.start, origin);
    for (size_t at = 0; at < smaller(piece.bytes / sizeof(char *), WORDS_MAX); at++) adopt_at(((char **)piece.start)[at], origin);
}

bool cordon_cut_dangling(const struct cordon_fault *fault) {
    if (!cordon_misused) return true;
    struct slot slot = slot_at(cordon_misused);
    const struct allocation misused = allocation_at(slot, cordon_misused);
    const uint32_t origin = covered_origin(fault, misused.origin);
    if (is_annex(slot)) return adopt_piece(misused, origin), true;
    adopt(slot, origin);
    struct note none = {.quarantined_bytes = cordon_quarantined_bytes}, *note = note_of(slot);
    if (!note || note->seal != seal_of(note)) note = &none;
    bool is_recent = cordon_quarantined_bytes - note->quarantined_bytes < RECENT_BYTES;
    char **words = (char **)slot_start(slot);
    for (size_t at = 0; at < words_of(slot); at++) {
        uint64_t bit = (uint64_t)1 << at;
        if (!in_heap(words[at]) || !slot_at(words[at]).index) continue;
        struct slot target = slot_at(words[at]);
        /* Clean-up that finds a stand-in's null pointers goes no further, to reads that might be refused. */
        bool empties = (char *)&words[at] == cordon_emptied && slot_state(target) == BLOCK_HELD && !cordon_is_stand_in(target);
        if (!empties && !(note->dangling & bit) && !is_dangling(words[at])) {
            adopt(target, origin);
            continue;
        }
        bool stays = !empties && is_recent && adopt(target, origin);
        if (!stays) {
            char *stand_in = stand_in_for(words[at], origin);
            if (!stand_in) return false;
            cordon_undo_save((void *)&words[at], sizeof *words);
            words[at] = stand_in;
        }
        if (note == &none || stays == !!(note->dangling & bit)) continue;
        cordon_undo_save(note, sizeof *note);
        note->dangling ^= bit;
        note->seal = seal_of(note);
    }
    return true;
}
