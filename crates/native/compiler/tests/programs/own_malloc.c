/* A correct program with an allocator of its own, which the runtime must never enter. */
#include <pthread.h>
#include <string.h>

#include "probe.h"

static _Alignas(16) char arena[1 << 20];
static size_t used;
static __thread volatile bool is_allocating;

APART static void *carve(size_t bytes) {
    return arena + __atomic_fetch_add(&used, (number((long)bytes) + 15) / 16 * 16, __ATOMIC_RELAXED);
}

static void *(*volatile carver)(size_t) = carve;
static __thread volatile bool arms;

void *malloc(size_t bytes) {
    EXPECT(!is_allocating);
    is_allocating = true;
    if (arms) probe_arm();
    void *block = carver(bytes);
    is_allocating = false;
    return block;
}

void free(void *block) { (void)block; }
void *calloc(size_t count, size_t bytes) { return malloc(count * bytes); }
void *realloc(void *old, size_t bytes) { return old ? memmove(malloc(bytes), old, bytes) : malloc(bytes); }

static void *allocate(void *unused) {
    (void)unused;
    arms = true;
    return malloc(8);
}

LATE_CASE(a_thread_is_armed_inside_its_allocator) {
    pthread_t thread;
    EXPECT(!pthread_create(&thread, NULL, allocate, NULL) && !pthread_join(thread, NULL));
}
