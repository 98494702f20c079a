/* Lets a stopped overrun that cannot be undone end in its object's own padding, which nothing else uses.
 *
 * The object keeps its bounds, so the next attack is stopped too. But a global or a block outlasts the request, and other
 * clients may be led to read what was stored past its end. Such a read is no fault. */
#include <stdatomic.h>
#include <string.h>

#include "checks.h"

enum { SPILLS_MAX = 256 };

/* An object, and the end of what a stopped request has stored past it. */
static struct spill {
    const char *_Atomic start;
    const char *_Atomic end;
} spills[SPILLS_MAX];
/* No later entry has ever been taken. */
static size_t spill_count;

static struct spill *find_spill(const char *start) {
    for (size_t at = __atomic_load_n(&spill_count, __ATOMIC_ACQUIRE); at--;)
        if (spills[at].start == start) return &spills[at];
    return NULL;
}

static bool note_spill(const char *start, const char *end) {
    struct spill *spill = find_spill(start);
    for (size_t at = 0; !spill && at < SPILLS_MAX; at++) {
        if (atomic_compare_exchange_strong(&spills[at].start, &(const char *){NULL}, start)) spill = &spills[at];
        __atomic_fetch_max(&spill_count, at + 1, __ATOMIC_SEQ_CST);
    }
    if (spill && spill->end < end) spill->end = end;
    return spill != NULL;
}

size_t cordon_used_bytes(const char *start, size_t bytes, size_t lent_bytes) {
    size_t used = lent_bytes;
    while (used > bytes && !start[used - 1]) used--;
    return used && start[used - 1] ? smaller(used + 1, lent_bytes) : used;
}

void cordon_keep_spill(const char *start, size_t bytes, size_t lent_bytes) {
    size_t used = cordon_used_bytes(start, bytes, lent_bytes);
    if (used > bytes) note_spill(start, start + used);
}

void cordon_keep_block_spill(const struct object *block, size_t extent) {
    set_state(slot_at(block->start), BLOCK_MARKED); /* So that its release forgets the spill. */
    note_spill(block->start, block->start + block->bytes + extent);
}

bool cordon_has_spilled(const char *start, const char *end) {
    const struct spill *spill = find_spill(start);
    return (spill && end <= spill->end) || cordon_loan_has_spilled(start, end);
}

void cordon_forget_spill(const char *start) {
    for (struct spill *spill; UNLIKELY(spill = find_spill(start)); spill->start = NULL) spill->end = NULL;
}

/* A slot's padding holds what earlier users left there, which must not reach anyone. One more zero ends any text. */
static void wipe_padding(const struct object *block, const char *end) {
    const struct spill *spill = find_spill(block->start);
    const char *from = block->start + block->bytes;
    if (spill && spill->end > from) from = spill->end;
    if (from <= end) memset((char *)from, 0, end + 1 - from);
}

/* The last byte of the padding is never given away, so text in a global's still ends. */
static bool ends_in_padding(bool find(const char *, struct object *), size_t extent, struct object *meant) {
    struct object reached;
    return find(cordon_misused, meant) && meant->start == cordon_misused && meant->state == BLOCK_LIVE &&
           find(meant->start + meant->bytes + extent, &reached) && reached.start == meant->start;
}

bool cordon_padding_absorbs(const struct cordon_fault *fault, bool is_last_resort) {
    if (fault->kind != CORDON_BOUNDS || !cordon_misused || !fault->extent) return false;
    bool is_block = cordon_is_block(cordon_misused);
    if (!is_last_resort && (!fault->write || is_block)) return false;
    struct object meant;
    if (!ends_in_padding(is_block ? cordon_find_block : cordon_find_global, fault->extent, &meant))
        return !is_block && fault->write && ends_in_padding(cordon_find_variable, fault->extent, &meant);
    const char *end = meant.start + meant.bytes + fault->extent;
    if (is_block) {
        if (!fault->write) return false;
        if (is_annex(slot_at(meant.start))) return fault->extent < PIECE_PADDING;
        wipe_padding(&meant, end);
        set_state(slot_at(meant.start), BLOCK_MARKED); /* So that its release forgets the spill. */
    }
    return !fault->write || note_spill(meant.start, end);
}
