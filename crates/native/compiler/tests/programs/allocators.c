#include "allocators.h"

#include <stdlib.h>
#include <string.h>

void *pool_alloc(struct pool *pool, size_t bytes) {
    pool->used += bytes;
    return pool->start + pool->used - bytes;
}

void *pool_raw(struct pool *pool, size_t bytes) { return pool->start + (pool->used += bytes) - bytes; }

void *pool_zeroed(struct pool *pool, size_t bytes) { return memset(pool_alloc(pool, bytes), 0, bytes); }

void *checked_malloc(size_t bytes) {
    void *block = malloc(bytes);
    if (!block) abort();
    return block;
}

void *counted_malloc(size_t bytes) {
    size_t *header = checked_malloc(bytes + sizeof *header);
    *header = bytes;
    return header + 1;
}

void *rounded_malloc(size_t bytes) { return counted_malloc((bytes + 63) / 64 * 64); }

/* This fills its block in, so it is no wrapper. */
char *new_greeting(size_t bytes) {
    char *text = checked_malloc(bytes);
    text[0] = 'h';
    return text;
}
