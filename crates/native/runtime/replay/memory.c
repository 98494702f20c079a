/* Keeps a replay's writes to shared memory away from the snapshot.
 *
 * The snapshot makes each shared mapping private, so a fork copies only the pages that it writes. A
 * replay that forks in its turn first makes them shared again, between its own processes. */
#include "replay.h"

#include <sys/mman.h>

enum { REGIONS_MAX = 256 };

static struct region {
    char *start;
    size_t size;
    int protection;
} regions[REGIONS_MAX];
static size_t region_count;

static void remap(const struct region *region, int sharing) {
    static const char zeroes[PAGE_BYTES];
    const int flags = sharing | MAP_ANONYMOUS | MAP_NORESERVE;
    char *copy = (char *)must(RAW(mmap, NULL, region->size, PROT_READ | PROT_WRITE, flags, -1, 0), "copy shared memory");
    RAW(mprotect, region->start, region->size, PROT_READ);
    for (size_t at = 0; at < region->size; at += PAGE_BYTES) {
        /* Reading a page beyond the end of a mapped file would raise SIGBUS. */
        if (RAW(madvise, region->start + at, PAGE_BYTES, MADV_POPULATE_READ) < 0) break;
        if (memcmp(region->start + at, zeroes, PAGE_BYTES) != 0) memcpy(copy + at, region->start + at, PAGE_BYTES);
    }
    RAW(mprotect, copy, region->size, region->protection);
    must(RAW(mremap, copy, region->size, region->size, MREMAP_MAYMOVE | MREMAP_FIXED, region->start),
         "replace shared memory");
}

void make_shared_memory_private(void) {
    for (const char *line = read_text("/proc/self/maps"); *line; line = strchr(line, '\n') + 1) {
        uint64_t start;
        uint64_t end;
        next_field(&line, "", 16, &start);
        next_field(&line, "-", 16, &end);
        if (line[4] != 's' || start == (uint64_t)world) continue;
        must(region_count == REGIONS_MAX ? -E2BIG : 0, "copy so many shared mappings");
        const int protection =
            (line[1] == 'r' ? PROT_READ : 0) | (line[2] == 'w' ? PROT_WRITE : 0) | (line[3] == 'x' ? PROT_EXEC : 0);
        regions[region_count] = (struct region){(char *)start, end - start, protection};
        remap(&regions[region_count++], MAP_PRIVATE);
    }
}

void share_memory_again(void) {
    while (region_count) remap(&regions[--region_count], MAP_SHARED);
}
