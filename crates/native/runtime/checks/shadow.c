/* The shadow: one byte for each granule of memory. Nearly all of it is the kernel's page of zeros. */
#include <string.h>

#include "checks.h"
#include "cordon_copy.h"

enum { CHUNK_SHIFT = 20, CLEAR_BY_KERNEL_BYTES = 64 << 10 };
#define SHADOW_BYTES ((CORDON_ADDRESS_MASK + 1) / CORDON_GRANULE)

/* The shadow becomes writable a chunk at a time, because some crash handlers write to every writable page. */
static uint8_t *writable_chunks;

static bool is_writable(uintptr_t chunk) {
    return __atomic_load_n(&writable_chunks[chunk / 8], __ATOMIC_ACQUIRE) >> chunk % 8 & 1;
}

static uintptr_t chunk_of(const int8_t *shadow) { return ((uintptr_t)shadow - CORDON_SHADOW_OFFSET) >> CHUNK_SHIFT; }

static __attribute__((noinline)) bool unprotect(uintptr_t first, uintptr_t last) {
    while (first <= last && is_writable(first)) first++;
    if (first > last) return true;
    void *start = (void *)(CORDON_SHADOW_OFFSET + (first << CHUNK_SHIFT));
    if (mprotect(start, (last - first + 1) << CHUNK_SHIFT, PROT_READ | PROT_WRITE)) return false;
    for (; first <= last; first++) __atomic_or_fetch(&writable_chunks[first / 8], 1 << first % 8, __ATOMIC_RELEASE);
    return true;
}

static inline bool make_writable(const int8_t *shadow, size_t count) {
    uintptr_t first = chunk_of(shadow), last = chunk_of(shadow + count - 1);
    return LIKELY(first == last && is_writable(first)) || unprotect(first, last);
}

/* Most runs are a few bytes, for which a call of `memset` would cost more than the work. */
static inline void fill(int8_t *shadow, int8_t value, size_t count) {
    if (count > 16) {
        memset(shadow, value, count);
    } else if (count >= 8) {
        __builtin_memset(shadow, value, 8);
        __builtin_memset(shadow + count - 8, value, 8);
    } else if (count >= 4) {
        __builtin_memset(shadow, value, 4);
        __builtin_memset(shadow + count - 4, value, 4);
    } else {
        shadow[0] = shadow[count / 2] = shadow[count - 1] = value;
    }
}

static size_t granules(size_t bytes) { return (bytes + CORDON_GRANULE - 1) / CORDON_GRANULE; }

bool cordon_shadow_map(const char *start, size_t bytes) { return make_writable(shadow_of(start), granules(bytes)); }

void cordon_shadow_mark(const char *start, size_t bytes) {
    if (bytes && make_writable(shadow_of(start), granules(bytes))) fill(shadow_of(start), SHADOW_MARK, granules(bytes));
}

void cordon_shadow_mark_after(const char *end, const char *limit) {
    size_t partial = (uintptr_t)end % CORDON_GRANULE, count = granules(limit - end + partial);
    int8_t *shadow = shadow_of(end);
    if (!make_writable(shadow, count)) return;
    fill(shadow, SHADOW_MARK, count);
    if (partial) *shadow = (int8_t)partial;
}

static __attribute__((noinline)) void clear_by_kernel(int8_t *shadow, size_t count) {
    int8_t *from = (int8_t *)round_up((uintptr_t)shadow, PAGE_BYTES);
    int8_t *to = (int8_t *)round_down((uintptr_t)shadow + count, PAGE_BYTES);
    if (madvise(from, to - from, MADV_DONTNEED)) to = from;
    memset(to, 0, shadow + count - to);
    memset(shadow, 0, from - shadow);
}

static inline void clear(int8_t *shadow, size_t count) {
    if (UNLIKELY(count >= CLEAR_BY_KERNEL_BYTES)) return clear_by_kernel(shadow, count);
    fill(shadow, 0, count);
}

void cordon_shadow_clear(const char *start, size_t bytes) {
    if (bytes && make_writable(shadow_of(start), granules(bytes))) clear(shadow_of(start), granules(bytes));
}

void cordon_shadow_fit(const char *start, size_t bytes, size_t padded_bytes) {
    int8_t *shadow = shadow_of(start);
    size_t whole = bytes / CORDON_GRANULE, count = granules(padded_bytes);
    if (!make_writable(shadow, count)) return;
    enum { SIDE = CORDON_SHORT_COPY_BYTES };
    static const char edge[2 * SIDE] = {[SIDE ... 2 * SIDE - 1] = SHADOW_MARK};
    if (LIKELY(count <= SIDE)) {
        cordon_copy((char *)shadow, edge + SIDE - whole, count);
    } else {
        if (whole) clear(shadow, whole);
        fill(shadow + whole, SHADOW_MARK, count - whole);
    }
    shadow[whole] = (int8_t)(bytes % CORDON_GRANULE ?: SHADOW_MARK);
}

void cordon_shadow_start(void) {
    /* Checks read a little way on each side of a pointer's own shadow. */
    enum { MARGIN = PAGE_BYTES };
    _Static_assert(CORDON_SHARED_OFFSET_MAX / CORDON_GRANULE < MARGIN, "a check could read outside the shadow");
    char *start = (char *)CORDON_SHADOW_OFFSET - MARGIN;
    size_t bytes = SHADOW_BYTES + 2 * MARGIN, null_bytes = MARGIN + NULL_BYTES / CORDON_GRANULE;
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE;
    writable_chunks = reserve(SHADOW_BYTES >> CHUNK_SHIFT >> 3, PROT_READ | PROT_WRITE);
    if (!writable_chunks || mmap(start, bytes, PROT_READ, flags, -1, 0) != start ||
        mprotect(start, null_bytes, PROT_READ | PROT_WRITE)) {
        cordon_give_up("cordon: cannot reserve addresses for the checks. Lift `ulimit -v` or LimitAS.\n");
    }
    madvise(start, bytes, MADV_DONTDUMP);
    madvise(start, bytes, MADV_NOHUGEPAGE);
    memset(start, SHADOW_MARK, null_bytes);
}
