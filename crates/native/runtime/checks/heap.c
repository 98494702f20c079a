/* The slots that no thread has cached: growing a region, finding its lowest free slots, and giving idle pages
 * back to the kernel. Nothing is stored inside a free slot, so a stray write cannot steer the allocator. */
#include "heap.h"

#include <string.h>
#include <unistd.h>

#include "checks.h"

enum {
    GROWTH_BYTES = 256 << 10,
    AHEAD_BYTES = 1 << 20,
    BIN_BYTES = 64 << 10,
    /* Pages are given back each time that this much more has been freed than allocated. */
    IDLE_BYTES_MAX = 8 << 20,
    /* A group is the slots that one word of the summary stands for. */
    GROUP_SLOTS = 64 * 64,
};

struct group {
    uint64_t summary; /* Which words of `free` are not zero. */
    uint64_t free[64];
};

struct supply {
    cordon_lock lock;
    uint32_t free_count;
    uint32_t first_group; /* No earlier group has a free slot. */
    uint32_t usable;      /* How many slots, and their tags, are mapped. */
    struct group *groups;
    size_t group_bytes;
    size_t idle_bytes; /* An estimate of the free slots' resident memory. */
};

struct region cordon_regions[REGION_COUNT];
uintptr_t cordon_heap_start, cordon_heap_bytes;
static struct supply supplies[REGION_COUNT];
static cordon_lock start_lock;
static long idle_since_trim;

static uint64_t class_bytes(unsigned size_class) {
    if (size_class < SMALL_SLOT_MAX / 16) return 16 * (size_class + 1);
    unsigned step = size_class - SMALL_SLOT_MAX / 16;
    return (9UL + step % 8) << (step / 8 + 7);
}

static void lay_out(unsigned number, uintptr_t heap) {
    bool is_one_way = number >= ONE_WAY_REGIONS;
    unsigned size_class = (number < WATCHED_REGIONS ? number : number - WATCHED_REGIONS) % CLASS_COUNT;
    uint64_t bytes = is_one_way ? (uint64_t)ONE_WAY_SLOT_MIN << size_class : class_bytes(size_class);
    /* The stagger keeps the regions' first lines and pages, and their shadows, out of each other's sets in the
     * processor's caches. The first quarter is for the tags. */
    uintptr_t stagger = number * (CORDON_GRANULE + 1UL) * PAGE_BYTES + number % 64 * 64UL;
    uintptr_t slots = heap + ((uint64_t)number << REGION_SHIFT) + (1UL << (REGION_SHIFT - 2)) + stagger;
    cordon_regions[number] = (struct region){
        .slots = (char *)round_up(slots, is_one_way ? 1UL << 32 : bytes & -bytes),
        .slot_bytes = bytes,
        .reciprocal = UINT64_MAX / bytes + 1,
        .tag_words = bytes <= SMALL_SLOT_MAX ? 1 : 2,
        .bin_limit = smaller(BIN_BYTES / bytes, BIN_SLOTS),
    };
}

void cordon_heap_start_once(void) {
    if (LIKELY(__atomic_load_n(&cordon_heap_bytes, __ATOMIC_ACQUIRE))) return;
    lock(&start_lock);
    if (!cordon_heap_bytes) {
        size_t bytes = (size_t)REGION_COUNT << REGION_SHIFT;
        void *heap = reserve(bytes, PROT_NONE);
        if (!heap) cordon_give_up("cordon: cannot reserve addresses for the heap. Lift `ulimit -v` or LimitAS.\n");
        madvise(heap, bytes, MADV_DONTDUMP);
        for (unsigned number = 0; number < REGION_COUNT; number++) lay_out(number, (uintptr_t)heap);
        cordon_heap_start = (uintptr_t)heap;
        __atomic_store_n(&cordon_heap_bytes, bytes, __ATOMIC_RELEASE);
    }
    unlock(&start_lock);
}

static bool map_pages(uintptr_t start, uintptr_t end) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED;
    return start >= end || mmap((void *)start, end - start, PROT_READ | PROT_WRITE, flags, -1, 0) != MAP_FAILED;
}

static bool has_annexes(const struct region *region) {
    return (size_t)(region - &cordon_regions[ANNEX_REGIONS]) < ANNEX_COUNT;
}

static bool takes_huge_pages(const struct region *region, uint64_t usable) {
    return has_annexes(region) && usable * region->slot_bytes >= HUGE_PAGE_BYTES;
}

static uintptr_t mapped_end(const struct region *region, uint64_t usable) {
    uintptr_t end = (uintptr_t)region->slots + usable * region->slot_bytes;
    return round_up(end, takes_huge_pages(region, usable) ? HUGE_PAGE_BYTES : PAGE_BYTES);
}

size_t cordon_heap_in_use(void) {
    size_t bytes = 0;
    for (unsigned number = 0; number < ONE_WAY_REGIONS; number++) {
        long taken = (long)cordon_regions[number].used - 1 - supplies[number].free_count;
        if (taken > 0) bytes += taken * cordon_regions[number].slot_bytes;
    }
    return bytes;
}

/* A region is mapped only as it fills, because some crash handlers write to every writable page. */
static bool grow(struct region *region, struct supply *supply) {
    if (!cordon_limits_allow(region->slot_bytes)) return false;
    uint64_t usable = supply->usable + GROWTH_BYTES / region->slot_bytes + (supply->usable ? 1 : 2);
    uintptr_t slots = (uintptr_t)region->slots, tag_bytes = region->tag_words * sizeof(uint32_t);
    uintptr_t end = mapped_end(region, usable);
    if ((end - 1 - cordon_heap_start) >> REGION_SHIFT != (uintptr_t)(region - cordon_regions)) return false;

    size_t group_bytes = round_up((usable / GROUP_SLOTS + 1) * sizeof(struct group), PAGE_BYTES);
    if (supply->groups && group_bytes > supply->group_bytes) {
        void *moved = mremap(supply->groups, supply->group_bytes, 2 * group_bytes, MREMAP_MAYMOVE);
        if (moved == MAP_FAILED) return false;
        supply->groups = moved;
        supply->group_bytes = 2 * group_bytes;
    } else if (!supply->groups) {
        if (!(supply->groups = reserve(group_bytes, PROT_READ | PROT_WRITE))) return false;
        supply->group_bytes = group_bytes;
    }

    uintptr_t old_start = round_down(slots - supply->usable * tag_bytes, PAGE_BYTES);
    uintptr_t old_end = supply->usable ? mapped_end(region, supply->usable) : old_start;
    if (!map_pages(round_down(slots - usable * tag_bytes, PAGE_BYTES), old_start) || !map_pages(old_end, end)) {
        return false;
    }
    if (takes_huge_pages(region, usable)) madvise((void *)old_end, end - old_end, MADV_HUGEPAGE);
    supply->usable = usable;
    if (!region->used) region->used = 1;
    return true;
}

static uint32_t take_lowest_free(struct supply *supply) {
    while (!supply->groups[supply->first_group].summary) supply->first_group++;
    struct group *group = &supply->groups[supply->first_group];
    unsigned word = __builtin_ctzl(group->summary), bit = __builtin_ctzl(group->free[word]);
    if (!(group->free[word] &= group->free[word] - 1)) group->summary &= group->summary - 1;
    supply->free_count--;
    return supply->first_group * GROUP_SLOTS + word * 64 + bit;
}

static void put_free(struct supply *supply, uint32_t index) {
    struct group *group = &supply->groups[index / GROUP_SLOTS];
    group->summary |= 1UL << (index / 64 % 64);
    group->free[index / 64 % 64] |= 1UL << (index % 64);
    if (!supply->free_count++ || index / GROUP_SLOTS < supply->first_group) supply->first_group = index / GROUP_SLOTS;
}

/* An index that strays well past a watched block's padding must not pass because nothing has been there yet. So
 * this marks the new slots, a page beyond them, and a page before the region's first. */
static void mark_unused(const struct region *region, uint32_t first_new) {
    const char *start = region->slots + first_new * region->slot_bytes;
    const char *end = region->slots + region->used * region->slot_bytes;
    if (first_new == 1) cordon_shadow_mark(start - PAGE_BYTES, PAGE_BYTES);
    start += region->slot_bytes;
    cordon_shadow_mark(start, end + PAGE_BYTES - start);
}

uint32_t cordon_heap_refill(unsigned number) {
    cordon_heap_start_once();
    cordon_thread_attach();
    struct region *region = &cordon_regions[number];
    struct supply *supply = &supplies[number];
    struct bin *bin = cordon_bins ? &cordon_bins[number] : NULL;
    uint32_t taken[BIN_SLOTS], count = 0, wanted = 1 + (bin && !bin->count ? region->bin_limit / 2 : 0);

    lock(&supply->lock);
    while (count < wanted && supply->free_count) taken[count++] = take_lowest_free(supply);
    size_t reused = smaller(count * region->slot_bytes, supply->idle_bytes);
    supply->idle_bytes -= reused;
    uint32_t first_new = region->used ?: 1;
    while (count < wanted && (region->used < supply->usable || grow(region, supply))) taken[count++] = region->used++;
    if (number >= WATCHED_REGIONS && region->used > first_new) mark_unused(region, first_new);
    unlock(&supply->lock);

    if (reused) __atomic_sub_fetch(&idle_since_trim, reused, __ATOMIC_RELAXED);
    while (bin && count > 1) bin->slots[bin->count++] = taken[--count];
    return count ? taken[0] : 0;
}

/* Returns the first slot from `index` on that is free, or with `flip` all ones, the first that is not. */
static uint64_t next_slot(const struct supply *supply, uint64_t index, uint64_t flip) {
    for (; index < supply->usable; index = round_down(index, 64) + 64) {
        uint64_t bits = (supply->groups[index / GROUP_SLOTS].free[index / 64 % 64] ^ flip) >> (index % 64);
        if (bits) return index + __builtin_ctzl(bits);
    }
    return supply->usable;
}

/* A region is searched only once an eighth of it is idle, so that the search costs little for each slot freed. */
static void trim(const struct region *region, struct supply *supply) {
    lock(&supply->lock);
    if (supply->idle_bytes > region->used * region->slot_bytes / 8) {
        supply->idle_bytes = 0;
        /* The kernel would otherwise fill the holes again. */
        uintptr_t start = round_down((uintptr_t)region->slots, PAGE_BYTES);
        if (has_annexes(region)) madvise((void *)start, mapped_end(region, supply->usable) - start, MADV_NOHUGEPAGE);
        for (uint64_t end = 0, first; (first = next_slot(supply, end, 0)) < supply->usable;) {
            end = next_slot(supply, first, UINT64_MAX);
            uintptr_t from = round_up((uintptr_t)region->slots + first * region->slot_bytes, PAGE_BYTES);
            uintptr_t to = round_down((uintptr_t)region->slots + end * region->slot_bytes, PAGE_BYTES);
            if (from < to) madvise((void *)from, to - from, MADV_DONTNEED);
        }
    }
    unlock(&supply->lock);
}

static bool has_advice_for_forks;

/* The heap gives advice of its own before the loader can be asked for the next definition. */
REPLACES_LIBC int madvise(void *start, size_t bytes, int advice) {
    if ((advice == MADV_DONTFORK || advice == MADV_WIPEONFORK) && in_heap(start)) has_advice_for_forks = true;
    return (int)syscall(SYS_madvise, start, bytes, (long)advice);
}

/* The C library unmaps a large block, and such advice goes with it. Here it would hide the slot's next block from a child. */
static void drop_advice(struct slot slot) {
    const uintptr_t from = round_up((uintptr_t)slot_start(slot), PAGE_BYTES);
    const uintptr_t to = round_down((uintptr_t)slot_start(slot) + slot.region->slot_bytes, PAGE_BYTES);
    madvise((void *)from, to - from, MADV_DOFORK);
    madvise((void *)from, to - from, MADV_KEEPONFORK);
}

void cordon_heap_spill(struct slot slot) {
    if (UNLIKELY(has_advice_for_forks) && slot.region->slot_bytes > BIN_BYTES) drop_advice(slot);
    size_t number = slot.region - cordon_regions, count = 1;
    struct supply *supply = &supplies[number];
    struct bin *bin = cordon_bins ? &cordon_bins[number] : NULL;

    lock(&supply->lock);
    put_free(supply, slot.index);
    for (; bin && bin->count > slot.region->bin_limit / 2; count++) put_free(supply, bin->slots[--bin->count]);
    supply->idle_bytes += count * slot.region->slot_bytes;
    unlock(&supply->lock);

    long idle = __atomic_add_fetch(&idle_since_trim, count * slot.region->slot_bytes, __ATOMIC_RELAXED);
    if (idle < IDLE_BYTES_MAX) return;
    __atomic_store_n(&idle_since_trim, 0, __ATOMIC_RELAXED);
    for (number = 0; number < REGION_COUNT; number++) {
        if (supplies[number].idle_bytes) trim(&cordon_regions[number], &supplies[number]);
    }
}

void cordon_heap_lock_all(void) {
    for (unsigned number = 0; number < REGION_COUNT; number++) lock(&supplies[number].lock);
}

void cordon_heap_unlock_all(void) {
    for (unsigned number = 0; number < REGION_COUNT; number++) unlock(&supplies[number].lock);
}

bool cordon_is_mapped_ahead;

void cordon_map_ahead(void) {
    cordon_is_mapped_ahead = true;
    cordon_find_global(NULL, &(struct object){0});
    cordon_thread_attach();
    for (unsigned number = 0; number <= WATCHED_REGIONS + class_for(GROWTH_BYTES); number++) {
        /* Of the plain regions, only that of the records in pools.c is used. */
        if (number < WATCHED_REGIONS && number != PLAIN_REGIONS + class_for(4 * sizeof(void *) - 1)) continue;
        struct region *region = &cordon_regions[number];
        struct supply *supply = &supplies[number];
        while ((supply->usable - region->used) * region->slot_bytes < AHEAD_BYTES && grow(region, supply)) {}
        cordon_shadow_map(region->slots - PAGE_BYTES, PAGE_BYTES + supply->usable * region->slot_bytes);
    }
    cordon_shadow_map((char *)__builtin_frame_address(0) - AHEAD_BYTES, AHEAD_BYTES);
}
