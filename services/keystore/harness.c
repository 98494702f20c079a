/* A key-value store that runs a batch of commands, one a line. It has four planted bugs, each
 * marked BUG. Two of them overrun in the same routine, in blocks from the same allocator. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

struct store { char *value, *owner, *lease; };

static volatile size_t result;

static void *allocate(size_t size) {
    void *block = malloc(size);
    if (!block) abort();
    return block;
}

/* BUG long-value: the size wraps at 256. */
static void set(struct store *store, const char *value, size_t n) {
    free(store->value);
    store->value = allocate((uint8_t)n + 1);
    memcpy(store->value, value, n + 1);
}

/* BUG long-owner: an owner is assumed to fit. */
static void own(struct store *store, const char *owner, size_t n) {
    free(store->owner);
    store->owner = allocate(32);
    memcpy(store->owner, owner, n + 1);
}

/* BUG long-miss: the reply repeats a key of any length. */
static void get(const char *key) {
    char reply[96];
    result = sprintf(reply, "MISS %s\r\n", key) + reply[5];
}

static void lease(struct store *store, const char *name) {
    free(store->lease);
    store->lease = strdup(name);
}

/* BUG expired-lease: the lease is freed but not forgotten, so it is freed again. */
static void expire(struct store *store, const char *when) {
    free(store->lease);
    if (strcmp(when, "now")) store->lease = NULL;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    struct store store = {0};
    char *batch = allocate(size + 1), *line = batch, *end;
    memcpy(batch, data, size);
    batch[size] = 0;
    for (; (end = memchr(line, '\n', batch + size - line)); line = end + 1) {
        *end = 0;
        if (!strncmp(line, "SET ", 4)) set(&store, line + 4, end - line - 4);
        else if (!strncmp(line, "OWN ", 4)) own(&store, line + 4, end - line - 4);
        else if (!strncmp(line, "GET ", 4)) get(line + 4);
        else if (!strncmp(line, "LEASE ", 6)) lease(&store, line + 6);
        else if (!strncmp(line, "EXPIRE ", 7)) expire(&store, line + 7);
    }
    free(store.value), free(store.owner), free(store.lease), free(batch);
    return 0;
}
