/* A pool allocator, in the shapes that servers have. The request is a letter and a number. */
struct pool { char *next, *end; void *spare, *large; };
static char arena[4096];

static struct pool *pool_new(void) {
    struct pool *pool = malloc(1024);
    *pool = (struct pool){(char *)(pool + 1), (char *)pool + 1024};
    return pool;
}
void *pool_alloc(struct pool *pool, size_t size) {
    char *block = pool->spare;
    if (block) return pool->spare = 0, block;
    if (size > 256) return pool->large = malloc(size);
    if (size > pool->end - pool->next) return 0;
    block = pool->next;
    pool->next += (size + 31) & -32;
    return block;
}
void *pool_filled(int size, int byte, struct pool *pool) { return memset(pool_alloc(pool, size), byte, size); }
void *pool_tagged(struct pool *pool, size_t size) { return (char *)pool_alloc(pool, size + 8) + 8; }
void *rounded(size_t size) { return malloc((size + 15) & -16); }

static void first(struct pool *pool, int at) { ((char *)pool_filled(10, 0, pool))[at] = 1; }
static void second(struct pool *pool, int at) { ((char *)pool_filled(10, 0, pool))[at] = 1; }

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    if (size < 2) return 0;
    struct pool *pool = pool_new(), fixed = {arena, arena + sizeof arena};
    volatile int at = (int8_t)data[1];
    char *block;
    switch (data[0]) {
    case 'a': first(pool, at); break;
    case 'b': second(pool, at); break;
    case 's': first(&fixed, at); break;
    case 't': ((char *)pool_tagged(pool, 10))[at] = 1; break;
    case 'k': return data[((char *)pool_filled(10, at, pool))[9]];
    case 'l': return block = pool_alloc(pool, 300), block[290 + at] = 1, data[block == pool->large ? 0 : 2];
    case 'r': pool->spare = pool_alloc(pool, 4), first(pool, at); break;
    case 'm': block = rounded(10), block[at] = 1, free(realloc(block, 100)), free(rounded(3)); break;
    case 'n': return data[pool_alloc(&(struct pool){0}, 8) ? 2 : 0];
    case 'f':
        block = pool_tagged(pool, 10), pool_alloc(pool, 10);
        if (at) free(pool);
        return *block;
    case 'c':
        for (int round = 0; round < 1000; round++) free(pool), pool = pool_new(), first(pool, 0), second(pool, at);
    }
    free(pool);
    return 0;
}
