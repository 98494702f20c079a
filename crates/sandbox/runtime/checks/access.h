/* Loads, stores and ranges. */

/* `base` is the pointer that was indexed. It names the object even when the index is so large
 * that it changes the slot, and a loop over an array need look the object up only once. */
INLINE void *cordon_check(void *base, void *pointer, u64 size, u32 access) {
    struct object *object = object_of((u64)base);
    if (LIKELY(fits((u64)pointer - object->start, size, size_of((u64)base)) && (!(access & WRITE) || writable((u64)base))))
        return unpoisoned((u64)pointer, size) == size ? address_of((u64)pointer) : touch_poison((u64)pointer, size, access);
    return cordon_fault((u64)base, (u64)pointer, size, access);
}

/* For an access that names its variable. Most of these fold away. */
INLINE void *cordon_within(char *variable, u64 room, u32 label, void *offset, u64 size, u32 access) {
    if (LIKELY(fits((u64)offset, size, room))) return variable + (u64)offset;
    return cordon_overrun(size > 1 ? variable : 0, room, label, (u64)offset, size, access);
}

INLINE void cordon_callee(void *function, u32 access) {
    if (LIKELY((u64)function - 1 < cordon_callees)) return;
    cordon_fault((u64)function, (u64)function, 1, access);
    cordon_exit();
}

INLINE void cordon_divide(_Bool traps, u32 access) {
    if (!LIKELY(!traps)) cordon_misuse(DIVISION, access >> SITE_SHIFT);
}

INLINE size_t cordon_room(const void *pointer) {
    struct object *object = object_of((u64)pointer);
    u64 offset = (u64)pointer - object->start;
    return offset < object->size ? object->size - offset : 0;
}

/* Reports a range that is not wholly inside its object, and returns the part that is. */
static INLINE u64 span(const void *pointer, u64 size, u32 access) {
    u64 room = (access & WRITE) && !writable((u64)pointer) ? 0 : cordon_room(pointer);
    if (LIKELY(size <= room) && unpoisoned((u64)pointer, size) == size) return size;
    access |= RANGE | OBEDIENT;
    if (size <= room) touch_poison((u64)pointer, size, access);
    else cordon_fault((u64)pointer, (u64)pointer, size, access);
    return unpoisoned((u64)pointer, size < room ? size : room);
}

void cordon_read(const void *from, size_t size) { span(from, size, 0); }

/* For a range that is known to be inside its object. */
INLINE void cordon_read_inside(const void *from, size_t size) {
    if (has_shadow((u64)from)) cordon_read(from, size);
}

/* The engine's own fill and copy are calls out of the module, which short ranges cannot repay. */
static INLINE void fill(char *to, int byte, u64 size) {
    if (size - 8 > 56) return (void)__builtin_memset(to, byte, size);
    for (u64 done = 0; done < size - 8; done += 8) __builtin_memset(to + done, byte, 8);
    __builtin_memset(to + size - 8, byte, 8);
}

/* Where `byte` first occurs among `size` bytes that are known to be readable, or `size`. */
INLINE size_t cordon_find(const void *from, int byte, size_t size) {
    const u64 ones = 0x0101010101010101;
    for (u64 done = 0, word; done < size; done += 8) {
        __builtin_memcpy(&word, address_of((u64)from + done), 8);
        word ^= ones * (uint8_t)byte;
        if (!(word = (word - ones) & ~word & ones << 7)) continue;
        done += __builtin_ctzll(word) / 8;
        return done < size ? done : size;
    }
    return size;
}

/* Beyond what is backed, a huge block can only be reached through the host, a byte at a time. */
static INLINE int is_unbacked(const void *pointer, u64 size) {
    return cordon_thorough && object_of((u64)pointer)->label & PARTIAL && size > cordon_room(pointer) && size <= 1 << 16;
}
static char *byte_at(const void *pointer, u64 index, u32 access) {
    return cordon_check((void *)pointer, (char *)pointer + index, 1, access | OBEDIENT);
}
static void copy_bytes(void *to, const void *from, u64 size) {
    for (u64 done = 0; done < size; done++) {
        u64 index = (u64)to < (u64)from ? done : size - 1 - done;
        char byte = *byte_at(from, index, 0);
        *byte_at(to, index, WRITE) = byte;
    }
}

void cordon_fill(void *to, int byte, size_t size) {
    if (is_unbacked(to, size))
        while (size) *byte_at(to, --size, WRITE) = byte;
    u64 room = span(to, size, WRITE);
    if (room) fill(address_of((u64)to), byte, room);
    if (!cordon_thorough || room == size) return;
    u64 annex = cordon_annex((u64)to + room, size - room);
    if (annex) __builtin_memset(address_of(annex), byte, least(annex >> 32, size - room));
}

void cordon_copy(void *to, const void *from, size_t size, int may_overlap) {
    if (is_unbacked(to, size) || is_unbacked(from, size)) return copy_bytes(to, from, size);
    u64 target = (u64)to, source = (u64)from;
    u64 readable = span(from, size, 0), room = span(to, size, WRITE);
    if (cordon_thorough && readable > room) {
        u64 annex = cordon_annex(target + room, readable - room);
        if (annex) __builtin_memmove(address_of(annex), address_of(source + room), least(annex >> 32, readable - room));
    }
    if (!room) return;
    if (readable > room) readable = room;
    if (!may_overlap && target != source && (target - source < readable || source - target < readable))
        cordon_misuse(OVERLAP, target);
    if (readable) __builtin_memmove(address_of(target), address_of(source), readable);
    if (cordon_thorough && readable < room) {
        u64 annex = cordon_annex(source + readable, 0);
        __builtin_memset(address_of(target + readable), 0, room - readable);
        if (annex) __builtin_memmove(address_of(target + readable), address_of(annex), least(annex >> 32, room - readable));
    }
    /* Many harnesses parse a private copy. It stands for the request when a bug is named. */
    if (cordon_thorough && source == request && size == request_size) {
        struct object *object = object_of(target);
        u64 slot = target >> SLOT_SHIFT;
        int on_heap = slot >= cordon_static_slots && slot < FIRST_STACK_SLOT;
        if (on_heap && !(object->label & FIXED) && object->size - size <= 16) object->label |= REQUEST;
    }
}
