/* Faults that AddressSanitizer reports, and the checks miss. */
// NOLINTBEGIN
#include <sys/uio.h>
#include <unistd.h>

#include "allocators.h"
#include "probe.h"

APART static void poke(char *bytes, long at) { ((volatile char *)bytes)[at] = 1; }

CASE(null_pointer) { poke(opaque(NULL), 0); }
CASE(unmapped_address) { poke(opaque((char *)(1L << 30)), 0); }

CASE(variable_overrun) {
    char name[32];
    poke(name, 32);
}
CASE(variable_out_of_scope) {
    char *kept;
    {
        char name[32];
        kept = opaque(name);
    }
    poke(kept, 0);
}

static void overrun_pool_block(bool is_older) {
    struct pool pool = {malloc(64), 0};
    if (!is_older) probe_arm();
    char *block = pool_alloc(&pool, 8);
    probe_arm();
    poke(block, 8);
}
LATE_CASE(newer_pool_block) { overrun_pool_block(false); }
LATE_CASE(older_pool_block) { overrun_pool_block(true); }

static int filled_pipe(void) {
    int ends[2];
    EXPECT(pipe(ends) == 0 && write(ends[1], "0123456789", 10) == 10);
    return ends[0];
}
CASE(overrun_in_read) { number(read(filled_pipe(), opaque(malloc(8)), 10)); }
CASE(overrun_in_readv) { number(readv(filled_pipe(), &(struct iovec){malloc(8), 10}, 1)); }
// NOLINTEND
