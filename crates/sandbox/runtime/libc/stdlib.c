/* Memory and sorting. */
#include <cordon.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>

static size_t product(size_t count, size_t size) {
    return (count | size) >> 32 && size && count > SIZE_MAX / size ? SIZE_MAX : count * size;
}

static void *or_no_memory(void *block) { return block ? block : (errno = ENOMEM, NULL); }

void *malloc(size_t size) { return or_no_memory(cordon_allocate(size, 0)); }
void *aligned_alloc(size_t alignment, size_t size) {
    if (alignment & (alignment - 1)) cordon_diverge("an alignment that is not a power of two");
    return or_no_memory(cordon_allocate(size, alignment));
}
void *memalign(size_t alignment, size_t size) { return aligned_alloc(alignment, size); }
int posix_memalign(void **to, size_t alignment, size_t size) {
    if (alignment < sizeof *to || alignment & (alignment - 1)) return EINVAL;
    void *block = cordon_allocate(size, alignment);
    return block ? *to = block, 0 : ENOMEM;
}
void *calloc(size_t count, size_t size) { return or_no_memory(cordon_allocate_zeroed(product(count, size))); }
void free(void *block) {
    if (block) cordon_release(block);
}
void *realloc(void *block, size_t size) {
    if (!block) return or_no_memory(cordon_allocate(size, 0));
    return size ? or_no_memory(cordon_resize(block, size)) : (cordon_release(block), NULL);
}
void *reallocarray(void *block, size_t count, size_t size) { return realloc(block, product(count, size)); }

size_t malloc_usable_size(void *block) { return cordon_usable(block); }
void __asan_poison_memory_region(const volatile void *start, size_t size) { cordon_poison(start, size, 1); }
void __asan_unpoison_memory_region(const volatile void *start, size_t size) { cordon_poison(start, size, 0); }

/* A merge sort, as in glibc: stable, and with no input that makes it quadratic. */
static void sort(char *items, char *spare, size_t count, size_t size, __compar_d_fn_t compare, void *context) {
    if (count < 2) return;
    char *left = items, *middle = items + count / 2 * size, *right = middle, *end = items + count * size;
    sort(left, spare, count / 2, size, compare, context);
    sort(right, spare, count - count / 2, size, compare, context);
    char *out = spare;
    for (; left < middle; out += size) {
        if (right == end || compare(left, right, context) <= 0) memcpy(out, left, size), left += size;
        else memcpy(out, right, size), right += size;
    }
    memcpy(items, spare, out - spare);
}

/* An array that has overflowed is sorted in a copy. Otherwise each comparison would be a fault of
 * its own. */
void qsort_r(void *items, size_t count, size_t size, __compar_d_fn_t compare, void *context) {
    if (!size) return;
    cordon_read(items, product(count, size));
    size_t room = cordon_room(items), left = count > room / size ? cordon_valued_bytes(items) : room;
    size_t most = left / size + (left > room && left % size);
    if (count > most) count = most;
    char *spare = cordon_allocate(count * size, 0), *copy = count * size > room ? cordon_allocate(count * size, 0) : 0;
    if (copy) cordon_copy_unchecked(copy, items, count * size);
    sort(copy ? copy : items, spare, count, size, compare, context);
    if (copy) cordon_copy_unchecked(items, copy, count * size), cordon_release(copy);
    cordon_release(spare);
}
static int without_context(const void *a, const void *b, void *compare) { return ((__compar_fn_t)compare)(a, b); }
void qsort(void *items, size_t count, size_t size, __compar_fn_t compare) {
    qsort_r(items, count, size, without_context, compare);
}

void *bsearch(const void *key, const void *items, size_t count, size_t size, __compar_fn_t compare) {
    for (size_t low = 0, high = count; low < high;) {
        size_t middle = (low + high) / 2;
        int order = compare(key, (char *)items + middle * size);
        if (!order) return (char *)items + middle * size;
        if (order < 0) high = middle;
        else low = middle + 1;
    }
    return 0;
}
