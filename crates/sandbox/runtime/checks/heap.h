/* The heap. A block's slot is never reused, so a stale pointer fails its check even after the
 * block's memory has been reused. */

/* As under AddressSanitizer, only the first FILLED_BYTES of a new block are set to 0xbe. */
enum { LINK_BYTES = 4, FILLED_BYTES = 4096 };
static u32 free_lists[96];
static u32 heap_floor; /* The address at which the blocks of this request, or of start-up, begin. */
static u64 rezeroed_bytes;

/* There are four size classes for each power of two. Each block has a link for the free list just
 * before it. */
static INLINE u32 step_shift(u64 size) { return 61 - __builtin_clzll((size + LINK_BYTES - 1) | 64); }
static INLINE u32 steps(u64 size) { return (size + LINK_BYTES - 1) >> step_shift(size); }
static INLINE u32 class_of(u64 size) { return (step_shift(size) - 4) * 4 + steps(size); }
static INLINE u64 capacity(u64 size) { return (u64)(steps(size) + 1) << step_shift(size); }

/* Returns how far the heap must have grown before freed memory is reused. It is larger after a
 * fault, since the program may then hold a stale pointer, which should go on finding the freed
 * bytes. */
static INLINE u64 quarantine(void) {
    return cordon_thorough && cordon_state.redirects ? QUARANTINE_AFTER_FAULT_BYTES : QUARANTINE_BYTES;
}

/* Clears a block's link. While the block is in use, the link lists the pool blocks inside it (see
 * pools.h). */
static INLINE u32 unlinked(u32 address) { return ((u32 *)address_of(address))[-1] = 0, address; }

static u32 take_memory(u64 size, u64 alignment) {
    u32 *list = &free_lists[class_of(size)], address = *list;
    if (address && alignment <= 16 && cordon_state.heap_top > heap_floor + quarantine()) {
        *list = ((u32 *)address_of(address))[-1];
        return unlinked(address);
    }
    u64 start = (cordon_state.heap_top + alignment - 1) & -alignment;
    u64 top = start + capacity(size);
    if (top >= HEAP_END) cordon_exhausted();
    cordon_state.heap_top = top;
    return unlinked(start);
}

/* Returns the most memory that a new block may be given. The limit halves with each 24th of the
 * heap that is filled, down to 1 KB, so that a series of huge allocations cannot end the replay. It
 * also drops once calloc has zeroed 64 MB of reused blocks, so that doing so cannot use up the
 * budget. */
static u64 allowance(u64 size, int zeroed) {
    int reusable = free_lists[class_of(size)];
    if (reusable && zeroed && size > 64 << 10 && (rezeroed_bytes += size) > REZEROED_BYTES_MAX) return 64 << 10;
    u64 bytes = 1024ull << 24 * (HEAP_END - cordon_state.heap_top) / (HEAP_END - heap_floor);
    return reusable || bytes > BACKED_BYTES ? BACKED_BYTES : bytes;
}

static INLINE int leaves_room_for_requests(u64 size) {
    return cordon_state.heap_top + size + REQUEST_ROOM + 2 * BACKED_BYTES <= HEAP_END;
}

static INLINE u64 *true_size(struct object *partial) { return address_of(partial->start + partial->size); }

INLINE void cordon_suppress_reports(int calls) { if (cordon_thorough) cordon_state.suppressed += calls; }

INLINE size_t cordon_usable(const void *block) {
    struct object *object = object_of((u64)block);
    return (object->label & (HUGE_BLOCK | DEAD)) == HUGE_BLOCK ? *true_size(object) : cordon_room(block);
}

INLINE size_t cordon_valued_bytes(const void *pointer) {
    struct object *object = object_of((u64)pointer);
    u64 offset = (u64)pointer - object->start;
    int plain = offset <= object->size && !(object->label & (HUGE_BLOCK | DEAD));
    if (LIKELY(plain && !(cordon_thorough && cordon_state.redirects))) return object->size - offset;
    return give_up_if_quick(), cordon_host_valued_bytes((u64)pointer);
}

/* Returns whether an allocation looks like the harness's copy of the whole request. That block gets
 * a fixed address, so that no later address depends on the request's size, and a session can resume
 * from a savepoint after the copy. */
static INLINE int is_for_a_copy(u64 size, u64 alignment) {
    return request && heap_slot - (request >> SLOT_SHIFT) <= 4 && !cordon_state.has_copy && alignment <= 16
        && size - request_size <= 64 && request_size <= 7 << 20;
}

/* Allocates a block. As under AddressSanitizer, an empty block has one byte, and a new block starts
 * with 0xbe bytes.
 *
 * A block that is larger than its allowance is a HUGE_BLOCK: only its start has memory, and its
 * true size is stored after that. The first `kept` bytes get memory whatever the allowance. A
 * snapshot cannot hold a huge block, so during start-up every block that fits gets memory. */
static INLINE void *allocate(u64 size, u64 alignment, int zeroed, u64 kept) {
    if (size > BLOCK_BYTES_MAX || alignment > BACKED_BYTES) return 0;
    u32 label = cordon_thorough ? cordon_state.call_site : 0;
    cordon_trace(size);
    u64 backed = size ? size : 1;
    if (!LIKELY(size <= FILLED_BYTES) && is_for_a_copy(size, alignment)) {
        cordon_state.has_copy = 1;
        if (!zeroed) fill(address_of(request + COPY_OFFSET), 0xbe, FILLED_BYTES);
        return add_object(request + COPY_OFFSET, size, label);
    }
    if (!LIKELY(size <= 1024) && (request || !leaves_room_for_requests(capacity(size)))) {
        u64 most = allowance(size > BACKED_BYTES ? BACKED_BYTES - 16 : size, zeroed);
        u64 part = (most < kept + 16 ? capacity(kept + 16) : most) - 16;
        if (size > most && size > part) backed = part, label |= HUGE_BLOCK;
    }
    u32 untouched = cordon_state.heap_top, address = take_memory(backed, alignment < 16 ? 16 : alignment);
    if (!zeroed) fill(address_of(address), 0xbe, backed < FILLED_BYTES ? backed : FILLED_BYTES);
    else if (address < untouched) fill(address_of(address), 0, backed);
    if (address < untouched) cordon_marks_clear(address_of(address), zeroed ? backed : least(backed, FILLED_BYTES));
    void *block = add_object(address, backed, label);
    if (label & HUGE_BLOCK) *true_size(object_of((u64)block)) = size;
    return block;
}

void *cordon_allocate(size_t size, size_t alignment) { return allocate(size, alignment, 0, 0); }
void *cordon_allocate_zeroed(size_t size) { return allocate(size, 0, 1, 0); }

/* Checks the pointer that `free` or `realloc` was given. Returns its block, after ending any pool
 * blocks inside it, or reports a bad free and returns null. A pool block at the very start of its
 * pool stands for the pool, since its allocator may merely have rounded up the size for malloc. */
static struct object *block_to_free(u64 pointer) {
    struct object *object = object_of(pointer), *block = pool_of(pointer);
    int is_start = object->start == pointer && (u32)block->start == (u32)pointer;
    if (is_start && object->size && is_heap_slot(block->start >> SLOT_SHIFT)) return end_pool_blocks(block), block;
    cordon_misuse(BAD_FREE, pointer);
    return 0;
}

void cordon_release(void *block) {
    struct object *object = block_to_free((u64)block);
    if (!object) return;
    u32 *list = &free_lists[class_of(object->size)];
    *link_of(object) = *list;
    *list = object->start;
    end_lifetime(object);
}

/* A block can lose pages at either end, or all of them. Its link moves with its start. Its memory
 * is never reused, since what is left of it may be less than its size class holds. */
int cordon_unmap(void *start, size_t size) {
    struct object *object = object_of((u64)start);
    u64 from = (u64)start - object->start, room = cordon_usable((void *)object->start);
    if (!is_address((u64)start) || !is_heap_slot((u64)start >> SLOT_SHIFT)) return 0;
    if (from >= room) return object->label & DEAD || from == room;
    if (!from && size >= room) {
        if ((object = block_to_free((u64)start))) end_lifetime(object);
        return 1;
    }
    if (object->label & HUGE_BLOCK || (from && size < room - from)) return 0;
    if (from) return object->size = from, 1;
    u32 link = *link_of(object);
    object->start += size, object->size -= size;
    return *link_of(object) = link, 1;
}

/* An access that the protection forbids ends the replay. It is not a fault, since a program that
 * protects pages may also handle the signal. */
int cordon_protect(void *start, size_t size, int may_read, int may_write) {
    struct object *object = object_of((u64)start);
    int is_whole = (u64)start == object->start && size >= cordon_usable(start);
    if (may_read && !may_write && !is_heap_slot((u64)start >> SLOT_SHIFT)) return !writable((u64)start);
    if (!may_read && !cordon_poisons) return 0;
    if (!may_read || has_protected_pages) has_protected_pages = 1, cordon_poison(start, size, !may_read);
    if (may_read && !may_write) object->label |= READ_ONLY;
    else if (is_whole && object->label & READ_ONLY) object->label &= ~READ_ONLY;
    return 1;
}

/* Reallocates a block. It always gets a new slot, because it always moves under AddressSanitizer.
 * It keeps its label, so that the number of times that a buffer has grown does not change the name
 * of its bug. */
static INLINE void *resize(void *block, size_t size) {
    struct object *old = block_to_free((u64)block);
    if (!old) return cordon_allocate(size, 0);
    u32 label = (old->label & ~HUGE_BLOCK) | NAME_FINAL, kept = old->size < size ? old->size : size;
    if (old->label & HUGE_BLOCK && size > old->size && size <= BLOCK_BYTES_MAX) {
        *true_size(old) = size;
        end_lifetime(old);
        return add_object(old->start, kept, label | HUGE_BLOCK);
    }
    if (size <= BACKED_BYTES && class_of(size) == class_of(old->size)) {
        u64 filled = size < FILLED_BYTES ? size : FILLED_BYTES;
        if (kept < filled) __builtin_memset(address_of(old->start + kept), 0xbe, filled - kept), cordon_marks_clear((char *)block + kept, filled - kept);
        end_lifetime(old);
        return add_object(old->start, size, label);
    }
    void *moved = allocate(size, 0, 0, kept);
    if (!moved) return 0;
    object_of((u64)moved)->label = label | (object_of((u64)moved)->label & HUGE_BLOCK);
    __builtin_memcpy(address_of((u64)moved), address_of((u64)block), kept), cordon_marks_copy(moved, block, kept);
    cordon_release((void *)old->start);
    return moved;
}

/* Reallocates a block, and has the host move the block's bytes in the out-of-bounds store too. */
void *cordon_resize(void *block, size_t size) {
    int live = cordon_thorough && cordon_state.redirects && cordon_room(block);
    void *moved = resize(block, size);
    if (live && !cordon_room(block)) cordon_reallocated(block, moved);
    return moved;
}

/* A wrapper around malloc takes a mark on entry, which holds the next slot and the caller's site.
 * Before it returns, it uses the mark to name its new block after that caller. */
INLINE u64 cordon_allocation_mark(void) { return (u64)heap_slot << 32 | cordon_state.call_site; }

INLINE void cordon_name_wrapped_block(void *block, u64 mark) {
    u64 slot = (u64)block >> SLOT_SHIFT;
    if (!cordon_thorough || slot < mark >> 32 || slot >= heap_slot || in_slot(slot)->label & NAME_FINAL) return;
    in_slot(slot)->label = (in_slot(slot)->label & ~(SITE_MASK | CONSTANT_SIZE)) | (u32)mark;
}

/* Names the block that a factory has made since `mark` after the factory's caller. */
INLINE void cordon_name_factory_block(u64 mark, u32 site) {
    struct object *made = in_slot(mark >> 32);
    if (cordon_thorough && mark >> 32 < heap_slot && !(made->label & NAME_FINAL)) made->label = (made->label & ~SITE_MASK) | site;
}
