/* Keeps a replay's writes to shared memory away from the snapshot.
 *
 * The snapshot makes each shared mapping private, so a fork copies only the pages that it writes. A replay maps its
 * own copies of the mapped files at once. It shares the other mappings again only if it forks in its turn. */
#include "replay.h"

#include <sys/mman.h>

enum { REGIONS_MAX = 256, VIEWS_MAX = 64, PARTS = 4096 };
/* A region with this much that is empty, and little else, is shared before the input's budget starts. */
enum { EMPTY_BYTES_MIN = 32 << 20, USED_BYTES_MAX = 8 << 20 };

struct mapping {
    char *start;
    size_t size;
    int protection;
    uint64_t inode, offset;
};

static struct region {
    struct mapping mapping;
    int file; /* The descriptor of the file in memory that it shows, or a negative number. */
    bool is_shared;
    /* Which of its equal parts held anything but zeroes when the snapshot was taken, and their size. */
    uint8_t used_parts[PARTS / 8];
    size_t used_bytes;
} regions[REGIONS_MAX];
static size_t region_count;
bool has_mirrored_memory;

/* The latest shared mappings of packed files. They can only be read, so replays may share them. */
static struct mapping views[VIEWS_MAX];
static unsigned views_made;

void *shared_copy(const void *bytes, size_t size) {
    const long address = RAW(mmap, NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    return memcpy((void *)must(address, "share a table"), bytes, size);
}

static bool is_empty_page(const char *page) {
    static const char zeroes[PAGE_BYTES];
    /* Reading a page beyond the end of a mapped file would raise SIGBUS. */
    return RAW(madvise, page, PAGE_BYTES, MADV_POPULATE_READ) < 0 || memcmp(page, zeroes, PAGE_BYTES) == 0;
}

/* If the region `is_as_in_snapshot`, only its used parts need be read. */
static void remap(struct region *region, int sharing, bool is_as_in_snapshot) {
    const struct mapping *it = &region->mapping;
    const size_t part_bytes = (it->size / PAGE_BYTES / PARTS + 1) * PAGE_BYTES;
    const int flags = sharing | MAP_ANONYMOUS | MAP_NORESERVE;
    char *copy = (char *)must(RAW(mmap, NULL, it->size, PROT_READ | PROT_WRITE, flags, -1, 0), "copy shared memory");
    RAW(mprotect, it->start, it->size, PROT_READ);
    for (size_t at = 0; at < it->size; at += PAGE_BYTES) {
        const size_t part = at / part_bytes;
        const bool was_used = region->used_parts[part / 8] >> part % 8 & 1;
        if ((is_as_in_snapshot && !was_used) || is_empty_page(it->start + at)) continue;
        memcpy(copy + at, it->start + at, PAGE_BYTES);
        if (!was_used) region->used_parts[part / 8] |= 1 << part % 8, region->used_bytes += part_bytes;
    }
    RAW(mprotect, copy, it->size, it->protection);
    must(RAW(mremap, copy, it->size, it->size, MREMAP_MAYMOVE | MREMAP_FIXED, it->start), "replace shared memory");
    region->is_shared = sharing == MAP_SHARED;
}

static void map_file(const struct mapping *it, int file) {
    must(RAW(mmap, it->start, it->size, it->protection, MAP_SHARED | MAP_FIXED, file, it->offset), "map a file again");
}

static bool mirror(const struct mapping *one, const struct mapping *other) {
    return one != other && one->inode == other->inode && one->offset < other->offset + other->size &&
           other->offset < one->offset + one->size;
}

/* Memory that is mapped twice, as a ring buffer is, needs a file even if the server has closed its own. */
static void make_file_for(uint64_t inode) {
    const int file = (int)must(hide(copy_file(-1)), "keep so many files");
    for (struct region *region = regions; region < regions + region_count; region++) {
        const struct mapping *it = &region->mapping;
        if (it->inode != inode) continue;
        RAW(pwrite64, file, it->start, it->size, it->offset);
        region->file = file;
    }
}

void make_shared_memory_private(void) {
    /* A session's snapshot finds again whatever it has shared since the first. */
    for (size_t at = region_count; at--;)
        if (regions[at].is_shared) regions[at] = regions[--region_count];
    for (const char *line = read_text("/proc/thread-self/maps"); *line; line = strchr(line, '\n') + 1) {
        uint64_t start, end, offset, device, inode;
        next_field(&line, "", 16, &start);
        next_field(&line, "-", 16, &end);
        if (line[4] != 's' || start == (uint64_t)world) continue;
        const int protection =
            (line[1] == 'r' ? PROT_READ : 0) | (line[2] == 'w' ? PROT_WRITE : 0) | (line[3] == 'x' ? PROT_EXEC : 0);
        next_field(&line, "s", 16, &offset);
        next_field(&line, ":", 16, &device);
        next_field(&line, " ", 10, &inode);
        const char *name = line + strspn(line, " ");
        if (strncmp(name, settings.root, strlen(settings.root)) == 0) continue;
        must(region_count == REGIONS_MAX ? -E2BIG : 0, "copy so many shared mappings");
        const int file = strncmp(name, "/memfd:", strlen("/memfd:")) ? -1 : keep_memory_file(inode);
        regions[region_count++] = (struct region){.mapping = {(char *)start, end - start, protection, inode, offset}, file};
    }
    for (struct region *it = regions; it < regions + region_count; it++) {
        for (const struct region *other = regions; other < it; other++) {
            if (!mirror(&it->mapping, &other->mapping)) continue;
            has_mirrored_memory = true;
            if (it->file < 0) make_file_for(it->mapping.inode);
        }
    }
    for (struct region *it = regions; it < regions + region_count; it++) remap(it, MAP_PRIVATE, false);
}

void renew_shared_memory(void) {
    for (struct region *it = regions; it < regions + region_count; it++) {
        if (it->file >= 0) map_file(&it->mapping, it->file), it->is_shared = true;
        else if (it->used_bytes <= USED_BYTES_MAX && it->mapping.size >= EMPTY_BYTES_MIN) remap(it, MAP_SHARED, true);
    }
}

void share_memory_again(void) {
    for (struct region *it = regions; it < regions + region_count; it++)
        if (!it->is_shared) remap(it, MAP_SHARED, false);
}

/* The library does not see a mapping being removed, so it asks the kernel whether a packed file is still there. */
static bool is_still_mapped(const struct mapping *view) {
    char path[80], target[PATH_BYTES] = "";
    strcat(numbered(path, "/proc/", RAW(gettid)), "/map_files/");
    char *end = write_number(path + strlen(path), (uint64_t)view->start, 16);
    *end = '-';
    write_number(end + 1, (uint64_t)view->start + view->size, 16);
    RAW(readlinkat, AT_FDCWD, path, target, sizeof target - 1);
    return strncmp(target, settings.root, strlen(settings.root)) == 0;
}

void move_mappings(uint64_t inode, int file) {
    for (struct mapping *view = views; view < views + VIEWS_MAX; view++)
        if (view->inode == inode && is_still_mapped(view)) map_file(view, file);
}

static long answer_mmap(const struct call *call) {
    const long *args = call->args, address = pass_on(call);
    struct stat status = {0};
    if (address < 0 || args[3] & MAP_ANONYMOUS || RAW(fstat, args[4], &status) < 0 || !status.st_nlink) return address;
    for (struct mapping *view = views; view < views + VIEWS_MAX; view++)
        if (view->start == (char *)address) view->inode = 0;
    const size_t size = (args[1] + PAGE_BYTES - 1) / PAGE_BYTES * PAGE_BYTES;
    views[__atomic_fetch_add(&views_made, 1, __ATOMIC_RELAXED) % VIEWS_MAX] =
        (struct mapping){(char *)address, size, (int)args[2], status.st_ino, args[5]};
    return address;
}

const struct diversion memory_calls[] = {
    {.number = SYS_mmap, answer_mmap, .argument = 3, .mask = MAP_SHARED},
    {0},
};
