/* The heap. Slots are never reused, so memory can be, and a stale pointer still fails. */

enum { LINK_BYTES = 4, FILLED_BYTES = 4096, BACKED_BYTES = 32 << 20 };
static u32 free_lists[96];
static u32 heap_floor; /* Where the blocks of this request, or of start-up, begin. */
static u64 zeroed_again;
extern char __heap_base[];

/* Blocks come in four sizes for each power of two, with a link for the free list before them. */
static INLINE u32 step_shift(u64 size) { return 61 - __builtin_clzll((size + LINK_BYTES - 1) | 64); }
static INLINE u32 steps(u64 size) { return (size + LINK_BYTES - 1) >> step_shift(size); }
static INLINE u32 class_of(u64 size) { return (step_shift(size) - 4) * 4 + steps(size); }
static INLINE u64 capacity(u64 size) { return (u64)(steps(size) + 1) << step_shift(size); }

/* After a fault, a stale pointer may be about, and should go on finding what was freed. */
static INLINE u64 quarantine(void) { return cordon_thorough && cordon_state.detours ? 64 << 20 : 256 << 10; }

/* While a block is in use, its link leads to its pieces: see pools.h. */
static INLINE u32 unlinked(u32 address) { return ((u32 *)address_of(address))[-1] = 0, address; }

static u32 carve(u64 size, u64 alignment) {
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

static INLINE void *enrol(u32 address, u64 size, u32 label) {
    if (heap_slot == FIRST_FAR_SLOT - 1) cordon_exhausted();
    *in_slot(heap_slot) = (struct object){tag(heap_slot, address), size, label};
    return (void *)tag(heap_slot++, address);
}

/* The most memory that a new block may have. It halves with each 24th that the heap fills, down to
 * 1 KB, so that no run of huge requests can end the replay; nor can zeroing the same one for ever. */
static u64 allowance(u64 size, int zeroed) {
    int reusable = free_lists[class_of(size)];
    if (reusable && zeroed && size > 64 << 10 && (zeroed_again += size) > 64 << 20) return 64 << 10;
    u64 bytes = 1024ull << 24 * (HEAP_END - cordon_state.heap_top) / (HEAP_END - heap_floor);
    return reusable || bytes > BACKED_BYTES ? BACKED_BYTES : bytes;
}

static INLINE int leaves_room_for_requests(u64 size) {
    return cordon_state.heap_top + size + REQUEST_ROOM + 2 * BACKED_BYTES <= HEAP_END;
}

static INLINE u64 *true_size(struct object *partial) { return address_of(partial->start + partial->size); }

INLINE void cordon_unwatched(int calls) { if (cordon_thorough) cordon_state.unwatched += calls; }

INLINE size_t cordon_usable(const void *block) {
    struct object *object = object_of((u64)block);
    return (object->label & (PARTIAL | DEAD)) == PARTIAL ? *true_size(object) : cordon_room(block);
}

INLINE size_t cordon_left(const void *pointer) {
    struct object *object = object_of((u64)pointer);
    u64 offset = (u64)pointer - object->start;
    int plain = offset <= object->size && !(object->label & (PARTIAL | DEAD));
    if (LIKELY(plain && !(cordon_thorough && cordon_state.detours))) return object->size - offset;
    return be_thorough(), cordon_kept((u64)pointer);
}

/* Many harnesses begin by copying the request. If that block has a place of its own, no later address
 * depends on the size of the request, and a session can go on from a checkpoint beyond the copy. */
static INLINE int is_for_a_copy(u64 size, u64 alignment) {
    return request && heap_slot - (request >> SLOT_SHIFT) <= 4 && !cordon_state.has_copy && alignment <= 16
        && size - request_size <= 64 && request_size <= 7 << 20;
}

/* As under AddressSanitizer, an empty block has one byte and a new one starts as 0xbe. A block that
 * is larger than its allowance is PARTIAL: only the start is backed, and its true size follows.
 * `kept` bytes must be backed whatever the allowance. A snapshot holds only backed bytes, so during
 * start-up every block that fits is backed. */
static INLINE void *allocate(u64 size, u64 alignment, int zeroed, u64 kept) {
    if (size > 1ull << 40 || alignment > BACKED_BYTES) return 0;
    u32 label = cordon_thorough ? cordon_state.at : 0;
    u64 backed = size ? size : 1;
    if (!LIKELY(size <= FILLED_BYTES) && is_for_a_copy(size, alignment)) {
        cordon_state.has_copy = 1;
        if (!zeroed) fill(address_of(request + COPY_OFFSET), 0xbe, FILLED_BYTES);
        return enrol(request + COPY_OFFSET, size, label);
    }
    if (!LIKELY(size <= 1024) && (request || !leaves_room_for_requests(capacity(size)))) {
        u64 most = allowance(size > BACKED_BYTES ? BACKED_BYTES - 16 : size, zeroed);
        u64 part = (most < kept + 16 ? capacity(kept + 16) : most) - 16;
        if (size > most && size > part) backed = part, label |= PARTIAL;
    }
    u32 untouched = cordon_state.heap_top, address = carve(backed, alignment < 16 ? 16 : alignment);
    if (!zeroed) fill(address_of(address), 0xbe, backed < FILLED_BYTES ? backed : FILLED_BYTES);
    else if (address < untouched) fill(address_of(address), 0, backed);
    void *block = enrol(address, backed, label);
    if (label & PARTIAL) *true_size(object_of((u64)block)) = size;
    return block;
}

void *cordon_allocate(size_t size, size_t alignment) { return allocate(size, alignment, 0, 0); }
void *cordon_allocate_zeroed(size_t size) { return allocate(size, 0, 1, 0); }

/* The block that `free` or `realloc` was given, with its pieces ended. A piece at the very start of
 * its pool stands for the pool, since its allocator may only have rounded up the size for malloc. */
static struct object *retire(u64 pointer) {
    struct object *object = object_of(pointer), *block = pool_of(pointer);
    int is_start = object->start == pointer && (u32)block->start == (u32)pointer;
    if (is_start && object->size && is_heap_slot(block->start >> SLOT_SHIFT)) return end_pieces(block), block;
    cordon_misuse(BAD_FREE, pointer);
    return 0;
}

void cordon_release(void *block) {
    struct object *object = retire((u64)block);
    if (!object) return;
    u32 *list = &free_lists[class_of(object->size)];
    *link_of(object) = *list;
    *list = object->start;
    end(object);
}

/* The block always gets a new slot, as it always moves under AddressSanitizer. It keeps its label,
 * so that how often a buffer has grown does not change the name of its bug. */
static INLINE void *resize(void *block, size_t size) {
    struct object *old = retire((u64)block);
    if (!old) return cordon_allocate(size, 0);
    u32 label = (old->label & ~PARTIAL) | SETTLED, kept = old->size < size ? old->size : size;
    if (old->label & PARTIAL && size > old->size && size <= 1ull << 40) {
        *true_size(old) = size;
        end(old);
        return enrol(old->start, kept, label | PARTIAL);
    }
    if (size <= BACKED_BYTES && class_of(size) == class_of(old->size)) {
        u64 filled = size < FILLED_BYTES ? size : FILLED_BYTES;
        if (kept < filled) __builtin_memset(address_of(old->start + kept), 0xbe, filled - kept);
        end(old);
        return enrol(old->start, size, label);
    }
    void *moved = allocate(size, 0, 0, kept);
    if (!moved) return 0;
    object_of((u64)moved)->label = label | (object_of((u64)moved)->label & PARTIAL);
    __builtin_memcpy(address_of((u64)moved), address_of((u64)block), kept);
    cordon_release((void *)old->start);
    return moved;
}

/* What the host has kept goes with it. */
void *cordon_resize(void *block, size_t size) {
    int live = cordon_thorough && cordon_state.detours && cordon_room(block);
    void *moved = resize(block, size);
    if (live && !cordon_room(block)) cordon_reallocated(block, moved);
    return moved;
}

/* A wrapper around malloc hands its new block over: the block is named after the wrapper's caller. */
INLINE u64 cordon_origin(void) { return (u64)heap_slot << 32 | cordon_state.at; }

INLINE void cordon_hand_over(void *block, u64 origin) {
    u64 slot = (u64)block >> SLOT_SHIFT;
    if (!cordon_thorough || slot < origin >> 32 || slot >= heap_slot || in_slot(slot)->label & SETTLED) return;
    in_slot(slot)->label = (in_slot(slot)->label & ~(SITE_MASK | FIXED)) | (u32)origin;
}

/* The block that a constructor has made since `origin` is labelled with its caller too. */
INLINE void cordon_own(u64 origin, u32 site) {
    struct object *made = in_slot(origin >> 32);
    if (cordon_thorough && origin >> 32 < heap_slot && !(made->label & SETTLED)) made->label = (made->label & ~SITE_MASK) | site;
}
