/* Lets a stopped `memcpy` that cannot be undone copy zeros, in place of the bytes that it may not read. */
#include <string.h>

#include "checks.h"
#include "cordon_undo.h"

/* The copy whose source is being checked. */
static __thread struct copy {
    uint64_t site; /* Zero once the check has ended, or a rewind may end it. */
    const char *to, *to_base, *from;
    size_t bytes, readable_bytes;
    bool is_rest;
} copy;

/* Programs copy a long range in pieces, and a later piece may start inside some other object. So if the thread's
 * next copy starts where a shortened one ended, it has the same fault. */
__thread const char *cordon_copy_rest;
static __thread struct cordon_fault shortening_fault;

static size_t bytes_left(const char *address) {
    struct object object;
    if (!cordon_find_object(address, &object) || object.state != BLOCK_LIVE) return 0;
    return object.bytes - smaller(address - object.start, object.bytes);
}

bool cordon_shorten_copy(const struct cordon_fault *fault, bool intact) {
    bool is_own = copy.site && fault->site == copy.site && !fault->write;
    copy.site = 0;
    /* Only the stop would keep a false length from overrunning a destination that nothing watches. */
    if (!is_own || intact || bytes_left(copy.to) < copy.bytes) return false;
    if (copy.to_base + bytes_left(copy.to_base) != copy.to + bytes_left(copy.to)) return false;
    copy.readable_bytes = fault->far || copy.is_rest ? 0 : bytes_left(copy.from);
    shortening_fault = *fault;
    return copy.readable_bytes < copy.bytes;
}

__attribute__((noinline)) const char *cordon_check_source(const struct cordon_site *site, const char *to,
                                                          const char *from, size_t bytes, const char *to_base,
                                                          const char *from_base) {
    if (!bytes) return from;
    const struct copy interrupted = copy;
    bool is_rest = cordon_copy_rest && from == cordon_copy_rest;
    cordon_copy_rest = NULL;
    copy = (struct copy){is_rest ? shortening_fault.site : named_site(site)->key, to, to_base, from, bytes, bytes, is_rest};
    if (is_rest) {
        cordon_raise(shortening_fault, false);
    } else {
        cordon_check_read(site, from, bytes, from_base);
    }
    size_t readable_bytes = copy.readable_bytes;
    copy = interrupted;
    if (LIKELY(readable_bytes >= bytes)) return from;
    cordon_copy_rest = from + bytes;
    cordon_undo_save(to, bytes);
    memmove((char *)to, from, readable_bytes);
    memset((char *)to + readable_bytes, 0, bytes - readable_bytes);
    return to;
}
