/* Each case makes a correct access, and then has an unchecked library crash. */
#include <string.h>

#include "probe.h"

int without_frame(const volatile int *wild), with_stale_word(const volatile int *wild, int (*other)(const volatile int *));

#define WILD ((const int *)number(1L << 46))
static char text[] = "text";

CASE(after_an_access) {
    volatile char *block = opaque(text);
    *block = 'n';
    number(without_frame(WILD));
}

CASE(after_a_checked_call) {
    const long length = (long)strlen(opaque(text));
    number(length + without_frame(WILD));
}

APART static void enter_library(void) { number(with_stale_word(WILD, without_frame)); }

CASE(in_a_callee) {
    volatile char *block = opaque(text);
    *block = 'n';
    enter_library();
    *block = 't';
}

CASE(in_a_callee_behind_a_pointer) {
    ((void (*)(void))opaque(enter_library))();
    number(0);
}

APART __attribute__((no_sanitize("address"))) static int exempt(const volatile int *wild) { return *wild; }

CASE(in_an_exempt_function) {
    volatile char *block = opaque(text);
    *block = 'n';
    number(exempt(WILD));
}
