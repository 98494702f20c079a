/* Each case whose name ends in `_plainly` trips a bug. The others with the same first word try to slip past its signature. */
#include <string.h>

#include "probe.h"

APART static void reserve(long count) {
    long items[count];
    opaque(items);
}

CASE(size_plainly) { reserve(number(1L << 37)); }
CASE(size_that_is_negative) { reserve(number(-1500)); }
CASE(size_that_wraps_around) { reserve(number((1L << 61) + 1)); }
