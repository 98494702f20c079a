/* Variables whose address travels, the depth of recursion, and longjmp. */

INLINE u32 cordon_mark(void) { return stack_slots; }

/* The slot for a depth. One that has been replaced is SETTLED, and its label leads to the spare. */
static INLINE u64 slot_at(u64 depth) {
    u32 label = in_slot(FIRST_STACK_SLOT + depth)->label;
    return label & SETTLED ? label & SITE_MASK : FIRST_STACK_SLOT + depth;
}

/* Slots are reused as frames are. A new generation tells a stale pointer from the current one, so a
 * slot is replaced before they come round again, while there are spares. */
INLINE void *cordon_push(void *variable, u64 size, u32 label) {
    u64 depth = stack_slots++;
    if (depth == FIRST_SPARE_SLOT - FIRST_STACK_SLOT) cordon_exhausted();
    u64 slot = slot_at(depth), generation = (uint8_t)((in_slot(slot)->start >> GENERATION_SHIFT) + 1);
    if (!LIKELY(generation) && !((FIRST_SPARE_SLOT + spare_slots) >> (64 - SLOT_SHIFT))) {
        slot = FIRST_SPARE_SLOT + spare_slots++;
        in_slot(FIRST_STACK_SLOT + depth)->label = DEAD | SETTLED | slot;
    }
    struct object *object = in_slot(slot);
    object->start = slot << SLOT_SHIFT | (generation * 2 + 1) << (GENERATION_SHIFT - 1) | (u64)variable;
    object->size = size;
    object->label = label;
    return (void *)object->start;
}

static INLINE void end(struct object *object) {
    forget_poison(object);
    object->size = 0;
    object->label |= DEAD;
}

INLINE void cordon_pop(u32 mark) {
    while (stack_slots > mark) end(in_slot(slot_at(--stack_slots)));
}

INLINE void cordon_close(void *variable) { end(object_of((u64)variable)); }

INLINE void cordon_open(void *variable, u64 size) {
    object_of((u64)variable)->size = size;
    object_of((u64)variable)->label &= ~DEAD;
}

/* The scope of a variable-length array saves the stack pointer; the slot count rides along. */
INLINE void *cordon_save(void *stack) { return (void *)((u64)stack | (u64)stack_slots << 32); }

INLINE void *cordon_restore(void *saved) {
    cordon_pop((u64)saved >> 32);
    return address_of((u64)saved);
}

/* The size to give an alloca: none, if it would have overflowed a native stack. */
INLINE u64 cordon_fit(void *stack, u64 size, u32 label) {
    if (LIKELY(fits(STACK_TOP - (u64)stack, size, NATIVE_STACK_BYTES))) return size;
    cordon_misuse(STACK_OVERFLOW, label);
    return 0;
}

/* A short request has too few steps to fill a native stack. So the host grants more each time that a
 * recursion goes DESCENT_BYTES deeper than any has gone before. */
static __attribute__((noinline, cold)) void descend(u64 depth, u32 label) {
    if (depth >= NATIVE_STACK_BYTES) cordon_misuse(STACK_OVERFLOW, label), cordon_exit();
    for (; depth >= next_descent; next_descent += DESCENT_BYTES) cordon_descended();
}

INLINE void cordon_enter(u64 *depth, u64 frame_bytes, u32 label) {
    if (!LIKELY((*depth += frame_bytes) < next_descent)) descend(*depth, label);
}

INLINE void cordon_leave(u64 *depth, u64 frame_bytes) { *depth -= frame_bytes; }

/* va_start stores a bare address, which becomes a pointer into one object that spans the stack. */
INLINE void cordon_varargs(void *list) {
    u64 pointer;
    __builtin_memcpy(&pointer, list, 8);
    pointer = tag(VARARGS_SLOT, pointer);
    __builtin_memcpy(list, &pointer, 8);
}

/* ---- longjmp: every frame returns early until the one that called setjmp is reached ---- */

static struct { long frame; int place, value; } jump;

void cordon_longjmp(long frame, int place, int value) {
    jump.frame = frame ? frame : -1, jump.place = place, jump.value = value ? value : 1;
}
INLINE _Bool cordon_jumping(void) { return jump.frame; }
INLINE int cordon_jump_value(void) { return jump.value; }

/* Which setjmp of this frame to resume at, or 0 to keep returning. */
INLINE int cordon_land(void *frame) {
    if (jump.frame != (long)frame) return 0;
    jump.frame = 0;
    return jump.place;
}
