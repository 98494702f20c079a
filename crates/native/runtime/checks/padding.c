/* Lets a stopped overrun that cannot be undone end in its object's own padding, which nothing else uses.
 *
 * The variable keeps its bounds, so the next attack is stopped too. But a global outlasts the request, and other
 * clients may be led to read what was stored past its end. Such a read is no fault. */
#include "checks.h"

enum { SPILLS_MAX = 256 };

/* A global, and how far past its end a stopped request has stored. Entries are taken in order, and never freed. */
static struct spill {
    const char *start;
    size_t extent;
} spills[SPILLS_MAX];

static bool note_spill(const char *start, size_t extent) {
    for (struct spill *spill = spills; spill < spills + SPILLS_MAX; spill++) {
        const char *owner = __sync_val_compare_and_swap(&spill->start, NULL, start);
        if (owner && owner != start) continue;
        __atomic_fetch_max(&spill->extent, extent, __ATOMIC_SEQ_CST);
        return true;
    }
    return false;
}

bool cordon_has_spilled(const char *start, size_t extent) {
    for (const struct spill *spill = spills; spill < spills + SPILLS_MAX; spill++) {
        const char *owner = __atomic_load_n(&spill->start, __ATOMIC_SEQ_CST);
        if (!owner) break;
        if (owner == start) return extent <= __atomic_load_n(&spill->extent, __ATOMIC_SEQ_CST);
    }
    return false;
}

/* The last byte of the padding is never given away, so text in a global's still ends. */
static bool ends_in_padding(bool find(const char *, struct object *), size_t extent) {
    struct object meant, reached;
    return find(cordon_misused, &meant) && meant.start == cordon_misused && meant.state == BLOCK_LIVE &&
           find(meant.start + meant.bytes + extent, &reached) && reached.start == meant.start;
}

bool cordon_padding_absorbs(const struct cordon_fault *fault, bool is_last_resort) {
    if (fault->kind != CORDON_BOUNDS || !cordon_misused || !fault->extent) return false;
    if (!is_last_resort && (!fault->write || in_heap(cordon_misused))) return false;
    if (in_heap(cordon_misused) && is_annex(slot_at(cordon_misused)) && fault->extent >= PIECE_PADDING) return false;
    if (ends_in_padding(cordon_find_global, fault->extent))
        return !fault->write || note_spill(cordon_misused, fault->extent);
    /* Other padding holds what earlier users left there, which must not reach anyone. */
    return fault->write && ends_in_padding(in_heap(cordon_misused) ? cordon_find_block : cordon_find_variable, fault->extent);
}
