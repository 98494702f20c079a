/* The C library's allocator. While the program is dormant, a block only gets its tag. */
#include <dlfcn.h>
#include <errno.h>
#include <link.h>
#include <malloc.h>
#include <stdlib.h>
#include <string.h>

#include "../base/next.h"
#include "checks.h"
#include "cordon_undo.h"

enum { MALLOC_ALIGNMENT = 16 };

__thread uint32_t cordon_origin;
/* What checked code is about to release, if that is no live block. */
static __thread struct {
    const void *block;
    const struct cordon_site *site;
} suspect;

static inline void *allocate(size_t bytes) {
    if (UNLIKELY(cordon_mode || !has_cached_slot(bytes))) return cordon_allocate(bytes, MALLOC_ALIGNMENT, cordon_origin);
    return take_cached_block(bytes, cordon_origin);
}

/* A program that defines `malloc` takes its other blocks from the C library, and gives them all back there. */
static bool has_own_malloc;

void cordon_malloc_start(void) { has_own_malloc = !is_runtimes(dlsym(RTLD_DEFAULT, "malloc")); }

static inline bool is_live_block(struct slot slot, const void *block) {
    return slot.index && slot_start(slot) == block && is_live(slot_state(slot));
}

/* Returns whether the release is to be skipped. `realloc` cannot be, since it would pass a freed block's bytes on. */
static __attribute__((noinline, cold)) bool judge_release(const char *block) {
    const struct cordon_site *site = suspect.site;
    struct object object;
    suspect.block = NULL;
    /* An unknown address may have come from an allocator that the program links for itself. */
    if (!cordon_find_object(block, &object)) return false;
    /* The program's own function may have kept the address, and the slot may have been given out since. */
    if (in_heap(block) && is_live_block(slot_at(block), block)) return false;
    bool again = object.state != BLOCK_LIVE && in_heap(block);
    struct cordon_fault fault = {.kind = again ? CORDON_FREED : CORDON_BAD_FREE,
                                 .site = again ? cordon_site_of_use(named_site(site), block) : named_site(site)->key,
                                 .object = object.key,
                                 .write = true};
    const bool is_skipped = again && !(site->flags & CORDON_SITE_MOVES);
    cordon_misused = NULL;
    cordon_released = is_skipped ? object.start : NULL;
    cordon_raise(fault, is_skipped);
    return is_skipped;
}

static inline bool is_refused(const void *block) {
    return UNLIKELY(cordon_mode && block == suspect.block) && block && judge_release(block);
}

/* Anything but a live block is ignored. */
static inline void release(void *block) {
    if (!in_heap(block)) return cordon_huge_release(block);
    struct slot slot = slot_at(block);
    if (UNLIKELY(!slot.index || slot_start(slot) != block)) return;
    if (LIKELY(slot_state(slot) == BLOCK_LIVE && !cordon_mode)) {
        recycle_slot(slot);
    } else if (is_live_block(slot, block)) {
        cordon_release(slot);
    }
}

/* The loader runs with no call that the pass could see, to bind a symbol or to make a module's thread-local variables.
 * It keeps what it allocates, so no rewind may undo that. */
static uintptr_t loader_start, loader_bytes;

__attribute__((constructor(101))) static void find_loader(void) {
    const Elf64_Ehdr *header = (const Elf64_Ehdr *)(loader_start = _r_debug.r_ldbase);
    for (int at = 0; header && at < header->e_phnum; at++) {
        const Elf64_Phdr *segment = (const Elf64_Phdr *)(loader_start + header->e_phoff) + at;
        if (segment->p_type == PT_LOAD) loader_bytes = segment->p_vaddr + segment->p_memsz;
    }
}

static inline bool pause_for(const void *caller) {
    return UNLIKELY((uintptr_t)caller - loader_start < loader_bytes) && (cordon_undo_pause(), true);
}

static inline void unpause(const bool *is_paused) {
    if (UNLIKELY(*is_paused)) cordon_undo_unpause();
}

#define UNLOGGED_FOR_LOADER const bool is_paused __attribute__((cleanup(unpause), unused)) = pause_for(__builtin_return_address(0))

REPLACES_LIBC void *malloc(size_t bytes) {
    UNLOGGED_FOR_LOADER;
    return allocate(bytes);
}

REPLACES_LIBC void free(void *block) {
    if (UNLIKELY(has_own_malloc) && !in_heap(block)) return NEXT(free)(block);
    UNLOGGED_FOR_LOADER;
    if (!is_refused(block)) release(block);
}

REPLACES_LIBC void *calloc(size_t count, size_t size) {
    if (UNLIKELY(has_own_malloc)) return NEXT(calloc)(count, size);
    UNLOGGED_FOR_LOADER;
    size_t bytes;
    if (__builtin_mul_overflow(count, size, &bytes)) bytes = SIZE_MAX;
    void *block = allocate(bytes);
    if (!block) return NULL;
    if (bytes >= ZERO_BY_KERNEL_BYTES && madvise(block, bytes, MADV_DONTNEED) == 0) return block;
    return memset(block, 0, bytes);
}

bool cordon_is_on_heap(const void *address) { return in_heap(address); }

REPLACES_LIBC size_t malloc_usable_size(void *block) {
    if (!in_heap(block)) return has_own_malloc ? NEXT(malloc_usable_size)(block) : cordon_huge_bytes(block);
    struct slot slot = slot_at(block);
    cordon_forget_loan(block);
    return slot.index ? block_bytes(slot) : 0;
}

static inline void *move(void *block, size_t old_bytes, size_t bytes) {
    void *moved = allocate(bytes);
    if (!moved) return NULL;
    memcpy(moved, block, smaller(bytes, old_bytes));
    release(block);
    return moved;
}

REPLACES_LIBC void *realloc(void *block, size_t bytes) {
    UNLOGGED_FOR_LOADER;
    if (UNLIKELY(has_own_malloc) && !in_heap(block)) return NEXT(realloc)(block, bytes);
    if (!block) return allocate(bytes);
    if (is_refused(block)) return NULL;
    if (!bytes) {
        release(block);
        return NULL;
    }
    const size_t huge_bytes = in_heap(block) ? 0 : cordon_huge_bytes(block);
    if (UNLIKELY(huge_bytes)) return bytes <= huge_bytes && bytes >= huge_bytes / 2 ? block : move(block, huge_bytes, bytes);
    struct slot slot = in_heap(block) ? slot_at(block) : (struct slot){NULL, 0};
    if (slot.index && slot_state(slot) == BLOCK_HELD) block = slot_start(slot);
    if (!slot.index || slot_start(slot) != block) cordon_give_up("realloc(): invalid pointer\n");
    if (UNLIKELY(!slot.region->has_shrunk) && bytes < block_bytes(slot) && !cordon_harness) slot.region->has_shrunk = true;
    bool fits = bytes <= BLOCK_BYTES_MAX && slot.region == &cordon_regions[PLAIN_REGIONS + class_for(last_plain_byte(bytes))];
    if (fits && slot_state(slot) == BLOCK_LIVE && !cordon_mode) {
        move_margin(slot, bytes);
        set_tag(slot, bytes, cordon_origin, BLOCK_LIVE);
        return block;
    }
    if (cordon_resize_in_place(slot, bytes, cordon_origin)) return block;
    return move(block, block_bytes(slot), bytes);
}

REPLACES_LIBC struct mallinfo2 mallinfo2(void) {
    const size_t bytes = cordon_heap_in_use();
    return (struct mallinfo2){.arena = bytes, .uordblks = bytes};
}

REPLACES_LIBC struct mallinfo mallinfo(void) {
    const int bytes = (int)cordon_heap_in_use();
    return (struct mallinfo){.arena = bytes, .uordblks = bytes};
}

REPLACES_LIBC void *memalign(size_t alignment, size_t bytes) {
    if (UNLIKELY(has_own_malloc)) return NEXT(memalign)(alignment, bytes);
    size_t power = MALLOC_ALIGNMENT;
    while (power < alignment && power <= BLOCK_BYTES_MAX) power *= 2;
    return cordon_allocate(bytes, power, cordon_origin);
}

REPLACES_LIBC void *aligned_alloc(size_t alignment, size_t bytes) { return memalign(alignment, bytes); }
REPLACES_LIBC void *valloc(size_t bytes) { return memalign(PAGE_BYTES, bytes); }
REPLACES_LIBC void *pvalloc(size_t bytes) {
    return memalign(PAGE_BYTES, bytes > BLOCK_BYTES_MAX ? bytes : round_up(bytes, PAGE_BYTES));
}

REPLACES_LIBC int posix_memalign(void **result, size_t alignment, size_t bytes) {
    if (alignment < sizeof(void *) || alignment & (alignment - 1)) return EINVAL;
    void *block = memalign(alignment, bytes);
    if (!block) return ENOMEM;
    *result = block;
    return 0;
}

/* Checked code calls this before `free`, `realloc` and `delete`. The program may define those itself, and give out any
 * address, so the release is judged only if the same address reaches this allocator. The outermost call is to blame. */
void cordon_check_release(const struct cordon_site *site, const char *block) {
    if (block == suspect.block) return;
    suspect.block = in_heap(block) && is_live_block(slot_at(block), block) ? NULL : block;
    suspect.site = site;
}
