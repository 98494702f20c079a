/* Pool blocks that have no stand-in, because no signature called for one when they were allocated.
 *
 * Each heap block that a pool carves up has a ledger of the pieces, in order of address. A pool may let its latest
 * piece grow in place, as nginx does its arrays. So a piece is overrun only once an access reaches the next one.
 *
 * A ledger lies at a quarter of its block's offset in a second range of addresses. Threads that share a pool may
 * lose an entry, which only makes the piece before it seem larger. */
#include "checks.h"
#include "cordon_undo.h"

enum { LEDGER_SCALE = 4, CARVED_BYTES_MIN = 128, CARVED_BYTES_MAX = UINT16_MAX };

struct ledger {
    uint16_t count;
    bool has_marks;
    struct piece {
        uint16_t offset, bytes;
        uint32_t origin;
    } pieces[];
};

static char *ledgers;

static bool may_have_ledger(struct slot slot) {
    return slot.region->slot_bytes >= CARVED_BYTES_MIN && slot.region->slot_bytes <= CARVED_BYTES_MAX &&
           slot.region < &cordon_regions[ONE_WAY_REGIONS];
}

static struct ledger *ledger_at(const char *start) {
    return (struct ledger *)(ledgers + ((uintptr_t)start - cordon_heap_start) / LEDGER_SCALE);
}

static struct ledger *used_ledger(struct slot slot) {
    struct ledger *ledger = ledgers && may_have_ledger(slot) ? ledger_at(slot_start(slot)) : NULL;
    return ledger && ledger->count ? ledger : NULL;
}

static __attribute__((noinline)) COLD_ENTRY void reserve_ledgers(void) {
    lock(&cordon_pools_lock);
    size_t bytes = cordon_heap_bytes / LEDGER_SCALE;
    if (!ledgers && (ledgers = reserve(bytes, PROT_READ | PROT_WRITE))) {
        madvise(ledgers, bytes, MADV_DONTDUMP);
        madvise(ledgers, bytes, MADV_NOHUGEPAGE);
    }
    unlock(&cordon_pools_lock);
}

void cordon_ledger_add(struct slot parent, const char *block, size_t bytes, uint32_t origin, bool has_stand_in) {
    if (UNLIKELY(!ledgers && !has_stand_in)) reserve_ledgers();
    if (!ledgers || !may_have_ledger(parent)) return;
    struct ledger *ledger = ledger_at(slot_start(parent));
    size_t count = ledger->count, offset = block - slot_start(parent);
    if (has_stand_in && !count) return;
    /* The pool is using its memory again. */
    while (count && UNLIKELY(ledger->pieces[count - 1].offset + ledger->pieces[count - 1].bytes > offset)) count--;
    if ((count + 2) * sizeof(struct piece) * LEDGER_SCALE <= parent.region->slot_bytes) {
        ledger->pieces[count++] = (struct piece){offset, bytes, origin};
    }
    if (cordon_undo_open()) cordon_undo_save(&ledger->count, sizeof ledger->count);
    ledger->count = count;
}

uint32_t cordon_ledger_close(struct slot parent) {
    struct ledger *ledger = used_ledger(parent);
    if (!ledger) return 0;
    uint32_t named = 0;
    for (size_t at = 0; cordon_mode && at < ledger->count; at++) {
        if (*origin_roles(ledger->pieces[at].origin) & NAMED_FOR_FREED) named = ledger->pieces[at].origin;
    }
    if (ledger->has_marks) cordon_shadow_clear(slot_start(parent), round_down(block_bytes(parent), CORDON_GRANULE));
    cordon_undo_save(ledger, sizeof *ledger);
    *ledger = (struct ledger){0};
    return named;
}

void cordon_ledger_watch(struct slot parent) {
    struct ledger *ledger = used_ledger(parent);
    for (size_t next = 1; ledger && next < ledger->count; next++) {
        if (!(*origin_roles(ledger->pieces[next - 1].origin) & NAMED_FOR_BOUNDS)) continue;
        cordon_shadow_mark(slot_start(parent) + round_down(ledger->pieces[next].offset, CORDON_GRANULE), 1);
        ledger->has_marks = true;
    }
}

bool cordon_has_ledger(struct slot slot) { return slot_state(slot) == BLOCK_MARKED && used_ledger(slot); }

bool cordon_ledger_overrun(const char *base, const char *end, struct object *overrun) {
    struct slot parent = slot_at(base);
    if (!parent.index || !cordon_has_ledger(parent)) return false;
    const struct ledger *ledger = ledger_at(slot_start(parent));
    const char *start = slot_start(parent);
    const struct piece *piece = ledger->pieces, *last = piece + ledger->count - 1;
    for (size_t left = last - piece + 1; left > 1; left -= left / 2)
        piece += start + piece[left / 2].offset <= base ? left / 2 : 0;
    if (piece >= last || (size_t)(base - start - piece->offset) >= piece->bytes || end <= start + piece[1].offset)
        return false;
    *overrun = (struct object){start + piece->offset, piece->bytes, origin_key(piece->origin), BLOCK_LIVE};
    return true;
}
