/* A pointer's top two bytes are zeros on a server, but here they hold part of its slot. The thorough
 * copy knows which bytes of memory those are. Each byte has a *mark*, which is the byte itself if it is
 * such a top byte, and otherwise zero. A copy carries the marks along, and any other write clears them,
 * so no bytes that a client sends are marked. instrument/rewrite/top_bytes.rs adds the calls.
 *
 * If a replay loads a marked byte, the host runs it again with `zeroes_top_bytes`, and such loads
 * then get the server's value. Only a fault that both replays have counts. See replay/top_bytes.rs. */

static INLINE char *marks_of(const void *place) { return (char *)MARKS_START + (u32)(u64)place; }

/* instrument/mod.rs tells the optimizer that these two touch nothing but marks. */
#define MARKS(Type) (((struct __attribute__((packed)) { Type all; } *)marks)->all)
static INLINE u64 marks_load(char *marks, u64 size) {
    u64 all = 0;
    if (size == 1 || size == 2) return size == 1 ? MARKS(uint8_t) : MARKS(uint16_t);
    if (size == 4 || size == 8) return size == 4 ? MARKS(u32) : MARKS(u64);
    return __builtin_memcpy(&all, marks, size), all;
}
static INLINE void marks_store(char *marks, u64 size, u64 all) {
    if (size == 1) MARKS(uint8_t) = all;
    else if (size == 2) MARKS(uint16_t) = all;
    else if (size == 4) MARKS(u32) = all;
    else if (size == 8) MARKS(u64) = all;
    else __builtin_memcpy(marks, &all, size);
}

static INLINE u64 top_bytes_of(u64 number) { return number >> 48 << 48; }
static INLINE int may_be_address(u64 number) { return (number >> 29 & 31) == 16; }

/* Returns the marks for a pointer, however far it is from the start of its object. */
INLINE u64 cordon_marks_for_pointer(u64 pointer) {
    return cordon_thorough && (int64_t)pointer > 0 && is_address(pointer) ? top_bytes_of(pointer) : 0;
}

/* Returns the marks for a double, or for a 64-bit number that was not just loaded. It must point into
 * its object or near it, since a word of flags can easily have the upper half of an address. */
INLINE u64 cordon_marks_for(u64 number) {
    if (!cordon_thorough) return 0;
    u64 address = may_be_address(number) & (int64_t)number > 0 ? number : 0;
    struct object *object = object_of(address);
    u64 size = object->label & (DEAD | HUGE_BLOCK) ? BACKED_BYTES : object->size, near = 4096;
    return address - object->start + near <= size + 2 * near ? top_bytes_of(address) : 0;
}

/* Returns the marks of a number that has been loaded. Stack memory that was never initialized can have
 * stale marks, which must not add bits to the number when it is stored again. */
INLINE u64 cordon_marks_at(void *place, u64 size, u64 number) {
    return cordon_thorough ? marks_load(marks_of(place), size) & number : 0;
}

/* Returns a loaded number as the program is to see it. A whole address stays as it is, because the
 * program may use it as a pointer. addresses.h watches what else it does with it. */
INLINE u64 cordon_marks_apply(u64 number, u64 size, u64 marks) {
    if (!cordon_thorough) return number;
    if (size == 8) marks = may_be_address(number) & marks == top_bytes_of(number) ? 0 : marks;
    cordon_state.has_read_top_bytes |= marks != 0;
    return number & ~(marks & -(u64)cordon_state.zeroes_top_bytes);
}

INLINE void cordon_marks_set(void *place, u64 size, u64 marks) {
    if (cordon_thorough) marks_store(marks_of(place), size, marks);
}

INLINE void cordon_marks_clear(void *place, u64 size) {
    if (cordon_thorough) __builtin_memset(marks_of(place), 0, size);
}

INLINE void cordon_marks_copy(void *to, const void *from, u64 size) {
    if (cordon_thorough) __builtin_memmove(marks_of(to), marks_of(from), size);
}

/* Marks the pointers that the program's initializers hold, at any alignment. */
static void mark_initializers(void) {
    for (u64 at = DATA_START + 16 * (u64)cordon_static_slots, word; at + 8 <= (u64)__heap_base; at++) {
        __builtin_memcpy(&word, (void *)at, 8);
        if (may_be_address(word) && cordon_marks_for(word)) cordon_marks_set((char *)at + 6, 2, word >> 48);
    }
}
