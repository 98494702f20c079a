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
// NOLINTEND
