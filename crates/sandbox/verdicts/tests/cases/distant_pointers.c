/* Cases with 64-bit offsets. A request is a line number of this file, and the offset. */
static volatile long sink;
static char table[32], one[32], other[32];
struct reader { const uint8_t *at, *end; };
struct pair { long first, second; };

#define KEEP __attribute__((noinline)) static
KEEP void set(struct pair *pair) { pair->second = 1; }
KEEP int sum(const uint8_t *p, size_t n) { int total = 0; while (n--) total += *p++; return total; }
KEEP int until(const uint8_t *p, const uint8_t *end) { int total = 0; while (p < end) total += *p++; return total; }
KEEP void skip(struct reader *reader, size_t n) { reader->at += n; }
KEEP int next(struct reader *reader) { return reader->at == reader->end ? 0 : *reader->at++; }
KEEP int within(char *p, char *end, size_t n) { return p + n <= end; }
KEEP int below(char *p, char *end) { return (uintptr_t)p < (uintptr_t)end; }
KEEP char *same(char *p) { sink = *p; return p; }
/* Two variables that use the same slot in turn. Only the first has its address exposed. */
KEEP long look(void) { char seen[32] = ""; return (long)same(seen); }
KEEP long fill(size_t n) { char unseen[32] = ""; return within(unseen, unseen + 32, n) && memset(unseen, 0, n); }

#define CASE(...) case __LINE__: { __VA_ARGS__; } break;
/* Marks a case that is one bug, however large the offset is. */
#define BUG CASE
/* Marks a bounds check that a large offset can wrap around. */
#define WRAPS CASE
/* Marks a case that has no fault, whatever the offset is. */
#define CLEAN CASE

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char *before = calloc(1, 32), *block = calloc(1, 32), *after = calloc(1, 32), local[32] = "", beside[32] = "";
    size_t n;
    if (size < 32) return 0;
    memcpy(&n, data + 8, 8);
    same(local), same(beside), same(table), same(other);
    switch (*data) {
    BUG(block[n] = 1)
    BUG(memcpy(block + n, data, 4))
    BUG(char *p = block + n; *p = 1)
    BUG(sink = *same(local + n))
    BUG(sink = strlen(table + n))
    BUG(set((struct pair *)(block + n)))
    BUG(char *p = block; for (int i = 0; i < 4; i++) p += n / 4; sink = p[n % 4])
    BUG(char *p = block + n / 2; sink = p[n - n / 2])
    BUG(sink = *(char *)((uintptr_t)block + n))
    BUG(uintptr_t at = (uintptr_t)same(local); at += n; sink = *same((char *)at))
    BUG(sink = sum(data + n, 4))
    BUG(sink = until(data + n, data + n + 4))
    BUG(struct reader reader = {data, data + size}; skip(&reader, n); sink = next(&reader))
    BUG(char *p = block + n; sink = p - block + (uintptr_t)p % 8; *p = 1)
    WRAPS(if (within(same(block), block + 32, n)) memset(block, 0, n))
    WRAPS(if (within(same(local), local + 32, n)) memset(local, 0, n))
    WRAPS(if (within(same(table), table + 32, n)) memset(table, 0, n))
    WRAPS(char *end = same(local) + 32; if (end - n >= same(local)) memset(local, 0, n))
    WRAPS(sink = look(); sink = fill(n))
    CLEAN(size_t k = (1ull << 33) - (uintptr_t)block % (1ull << 32) - 4; char *p = block + k; p += 8; p -= k; strcpy(p, "home"))
    CLEAN(for (size_t i = 0; i < 5 * size; i++) sink = within(block, block, i << 35); char *p = block + (0x5cull << 56); p -= 0x5cull << 56; strcpy(p, "home"))
    CLEAN(char *p = block + n; if (block + 24 <= p && p < block + 32) *p = 1)
    CLEAN(char *p = same(local) + n; if (p >= local && below(p, local + 32)) *p = 1)
    CLEAN(char *end = same(local) + 32; if (n <= (uintptr_t)end && end - n >= local) memset(local, 0, n))
    CLEAN(if (n <= UINTPTR_MAX - (uintptr_t)block && within(block, block + 32, n)) memset(block, 0, n))
    CLEAN(char *end = same(local) + n; if (end < local) end = (char *)-1; if (end < local || end > (char *)-1) block[32] = 1)
    CLEAN(char *p = (char *)(long)*before - (sink = 8); if (p + 8) block[32] = 1)
    CLEAN(union { char *p; long n; } from = {block}, to = {after}; strcpy(block + (to.n - from.n), "over"))
    CLEAN(char *p = block + n; if (p >= block && p < block + 32) *p = 1)
    CLEAN(char *p = local + n; if (p - local != n || p != local + n || p == local + n + 1) block[32] = 1)
    CLEAN(char *p = block + n; p -= n; strcpy(p, "home"))
    CLEAN(char *p = block + n; p[-n] = 1; if (!*block) block[32] = 1)
    CLEAN(char *p = block + n; strcpy(p + (after - p), "over"); if (!*after) block[32] = 1)
    CLEAN(long gap = one - other; strcpy(other + gap, "over"); same(other)[gap] = 0)
    CLEAN(static const uintptr_t where = (uintptr_t)one; *same(block + (where - (uintptr_t)block)) = 0)
    CLEAN(char *p = block + 4 - (uintptr_t)block; p += (uintptr_t)local; strcpy(p, "over"))
    CLEAN(char *p = block - 1; p += after - block; strcpy(p + 1, "over"))
    CLEAN(for (int i = 0; i < 4 * size + 1; i++) sink = within(block, block, n) + within(local, local, n + i))
    CLEAN(uintptr_t left = (uintptr_t)(block + 32) - (sink = (uintptr_t)block); if (n <= left) memset(block, 0, n))
    }
    free(before), free(block), free(after);
    return 0;
}
