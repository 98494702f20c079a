/* Cases that need a test of their own. */
// NOLINTBEGIN
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <string.h>

#include "probe.h"

CASE(under_read_by_index) { number(((char *)opaque(malloc(16)))[number(-1)]); }
CASE(under_read_by_stored_pointer) { number(*(char *)opaque((char *)opaque(malloc(16)) - 1)); }

APART static char *finished_call(void) { return opaque((char[32]){0}); }
static void *use(void *bytes) { return opaque((void *)number(*(char *)bytes)); }
CASE(returned) { use(finished_call()); }
CASE(returned_and_used_by_another_thread) {
    pthread_t thread;
    EXPECT(!pthread_create(&thread, NULL, use, finished_call()) && !pthread_join(thread, NULL));
}

/* Fails unless it can look up its caller's name, as a crash report does. */
APART static void name_caller(void) {
    Dl_info found;
    EXPECT(dladdr(__builtin_return_address(0), &found));
    EXPECT(found.dli_sname && !strncmp(found.dli_sname, "exported", 8));
}
APART void exported(void) { name_caller(), number(0); }
CASE(naming_a_caller) { exported(); }
// NOLINTEND
