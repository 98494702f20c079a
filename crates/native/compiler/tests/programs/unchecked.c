/* Faults that AddressSanitizer reports, and the checks miss. */
// NOLINTBEGIN
#include "allocators.h"
#include "probe.h"

APART static void poke(char *bytes, long at) { ((volatile char *)bytes)[at] = 1; }

APART static char *finished_call(void) {
    char name[32];
    return opaque(name);
}
CASE(variable_of_a_finished_call) { poke(finished_call(), 0); }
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
// NOLINTEND
