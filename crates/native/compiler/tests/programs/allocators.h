/* A pool and some wrappers of `malloc`, in a file of their own as in a real server. */
#ifndef ALLOCATORS_H
#define ALLOCATORS_H

#include <stddef.h>

struct pool {
    char *start;
    size_t used;
};

void *pool_alloc(struct pool *pool, size_t bytes);
void *pool_raw(struct pool *pool, size_t bytes);
void *pool_zeroed(struct pool *pool, size_t bytes);
void *checked_malloc(size_t bytes);
void *counted_malloc(size_t bytes);
void *rounded_malloc(size_t bytes);
char *new_greeting(size_t bytes);

#endif
