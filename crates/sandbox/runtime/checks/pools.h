/* Blocks that one of the service's declared allocators cuts out of a pool. Such a piece stays where
 * it is, with its contents, and gets a slot of its own so that accesses are checked against it alone.
 *
 * The slot after a piece's holds no object. Its `start` is the pool's, and its `label` is the slot of
 * the pool's previous piece. A pool on the heap keeps the slot of its latest piece in the word that
 * links it into a free list later, so that freeing the pool can free them all. */

static INLINE u32 *link_of(struct object *block) { return (u32 *)address_of(block->start) - 1; }
static INLINE int is_heap_slot(u64 slot) { return slot >= cordon_static_slots && slot < heap_slot; }

/* The object that a pointer's memory really belongs to: its own, or its pool. */
static INLINE struct object *pool_of(u64 pointer) {
    u64 next = (pointer >> SLOT_SHIFT) + 1;
    if (!is_heap_slot(next - 1) || !is_heap_slot(next)) return object_of(pointer);
    return in_slot(next)->start >> SLOT_SHIFT == next ? object_of(pointer) : object_of(in_slot(next)->start);
}

static INLINE void end_pieces(struct object *pool) {
    for (u32 slot = *link_of(pool); slot; slot = in_slot(slot + 1)->label) end(in_slot(slot));
    *link_of(pool) = 0;
}

static INLINE void *enrol(u32 address, u64 size, u32 label);

/* Takes what an allocator is about to return. `origin` is from `cordon_origin`, on its entry. */
void *cordon_piece(void *block, u64 size, u64 origin) {
    struct object *object = object_of((u64)block), *pool = pool_of((u64)block);
    u64 offset = (u64)block - object->start + (u32)object->start - (u32)pool->start;
    if (offset >= pool->size || pool->label & PARTIAL || !writable(pool->start)) return block;
    /* The snapshot has no stack, so nothing that start-up leaves behind may lead there. */
    if (!request && pool->start >> SLOT_SHIFT >= FIRST_STACK_SLOT) return block;
    /* As with malloc, an empty block has one byte. None can reach beyond its pool. */
    size = least(size ? size : 1, pool->size - offset);
    /* If malloc or an inner allocator has just made this very object, it only needs its name. */
    int is_new = (u64)block >> SLOT_SHIFT >= origin >> 32 && is_heap_slot((u64)block >> SLOT_SHIFT);
    if (is_new && (u64)block == object->start && size == object->size) {
        if (cordon_thorough) object->label = (u32)origin;
        return block;
    }
    u32 slot = heap_slot;
    void *piece = enrol((u64)block, size, cordon_thorough ? (u32)origin : 0);
    object_of((u64)enrol(0, 0, 0))->start = pool->start;
    if (is_heap_slot(pool->start >> SLOT_SHIFT)) in_slot(slot + 1)->label = *link_of(pool), *link_of(pool) = slot;
    return piece;
}
