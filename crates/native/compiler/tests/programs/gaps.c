/* Cases that need a test of their own. */
// NOLINTBEGIN
#define _GNU_SOURCE
#include <dlfcn.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>

#include "probe.h"

CASE(under_read_by_index) { number(((char *)opaque(malloc(16)))[number(-1)]); }
CASE(under_read_by_stored_pointer) { number(*(char *)opaque((char *)opaque(malloc(16)) - 1)); }

APART static char *finished_call(void) { return opaque((char[32]){0}); }
static void *use(void *bytes) { return opaque((void *)number(*(char *)bytes)); }
CASE(returned) { use(finished_call()); }
/* The thread gets the lock only once this one waits. */
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t done = PTHREAD_COND_INITIALIZER;
static void *use_later(void *bytes) {
    pthread_mutex_lock(&lock), use(bytes), pthread_cond_signal(&done), pthread_mutex_unlock(&lock);
    return NULL;
}
static void hand_over(char *bytes) {
    pthread_t thread;
    EXPECT(!pthread_mutex_lock(&lock) && !pthread_create(&thread, NULL, use_later, bytes));
    EXPECT(!pthread_cond_wait(&done, &lock) && !pthread_mutex_unlock(&lock) && !pthread_join(thread, NULL));
}
CASE(returned_and_used_by_another_thread) { hand_over(finished_call()); }
CASE(lent_to_another_thread_by_a_library) { probe_lend(finished_call(), hand_over); }
/* A stream's callback runs below the call that seems to wait. */
static char *lent;
static ssize_t fill(void *cookie, char *bytes, size_t size) { return probe_lend_to_thread(lent, use), 0; }
CASE(lent_by_a_streams_callback) {
    lent = finished_call();
    EXPECT(fgetc(fopencookie(NULL, "r", (cookie_io_functions_t){.read = fill})) == EOF);
}
APART static char *finished_below_any_signal(void) { return opaque((char[32768]){0}), opaque(finished_call()); }
static void on_alarm(int number) { probe_lend_to_thread(lent, use); }
CASE(lent_by_a_signals_handler) {
    sigset_t all, none;
    sigfillset(&all), sigemptyset(&none), sigprocmask(SIG_BLOCK, &all, NULL);
    lent = finished_below_any_signal();
    signal(SIGALRM, on_alarm), raise(SIGALRM);
    EXPECT(ppoll(NULL, 0, NULL, &none) < 0);
}
/* One wait for a rest is 500 naps. */
static void *use_all(void *bytes) {
    struct rusage usage;
    for (long at = 0; at < 32; at += 8) use((char *)bytes + number(at));
    EXPECT(!getrusage(RUSAGE_THREAD, &usage) && usage.ru_nvcsw < 1000);
    return NULL;
}
CASE(lent_by_a_library_that_waits_itself) { probe_lend_to_thread(finished_call(), use_all); }
APART static char *deep_finished_call(void) { return opaque((char[8192]){0}), opaque(finished_call()); }
APART static void use_below_a_buffer(char *bytes) { opaque((char[65536]){0}), use(bytes); }
CASE(returned_and_covered) { use_below_a_buffer(deep_finished_call()); }

/* Fails unless it can look up its caller's name, as a crash report does. */
APART static void name_caller(void) {
    Dl_info found;
    EXPECT(dladdr(__builtin_return_address(0), &found));
    EXPECT(found.dli_sname && !strncmp(found.dli_sname, "exported", 8));
}
APART void exported(void) { name_caller(), number(0); }
CASE(naming_a_caller) { exported(); }
// NOLINTEND
