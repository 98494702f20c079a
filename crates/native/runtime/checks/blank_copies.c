/* Keeps other objects' bytes out of a `memcpy` that overruns its source, and that goes ahead because no signature has come in time.
 *
 * Its request may be legitimate, so it is not stopped. But no program can count on what lies beside an object, and an attacker wants
 * just that. So the copy gets zeros there. A stopped or tolerated read never does. */
#include <string.h>

#include "checks.h"
#include "cordon_undo.h"

__thread struct object cordon_undecided_source;

/* A block that `realloc` has shrunk has its own old bytes in the rest of its slot. */
static const char *end_of_own_bytes(const struct object *source) {
    if (!cordon_is_block(source->start) || is_annex(slot_at(source->start))) return source->start + source->bytes;
    return source->start + slot_at(source->start).region->slot_bytes;
}

void cordon_copy_own_bytes(char *to, const char *from, size_t bytes, const struct object *source) {
    /* A reply is often copied in parts, and a later part starts in some other object, which then gets the blame. */
    static __thread const char *last_end, *last_source;
    const bool continues = from == last_end && from != source->start && source->start != last_source;
    const char *start = from > source->start ? from : source->start, *end = end_of_own_bytes(source);
    const size_t skipped = smaller(start - from, bytes), own = !continues && start < end ? smaller(end - start, bytes - skipped) : 0;
    last_end = from + bytes;
    if (!continues) last_source = source->start;
    cordon_undo_save(to, bytes);
    if (own) memmove(to + skipped, from + skipped, own);
    memset(to, 0, skipped);
    memset(to + skipped + own, 0, bytes - skipped - own);
}
