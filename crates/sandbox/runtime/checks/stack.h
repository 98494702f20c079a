/* The objects of local variables whose address escapes, variadic arguments, and longjmp. */

INLINE u32 cordon_stack_mark(void) { return stack_slots; }

/* Returns the slot for the variable at this depth. A slot that has been replaced is marked
 * NAME_FINAL, and its label holds the number of the spare slot. */
static INLINE u64 slot_at(u64 depth) {
    u32 label = in_slot(FIRST_STACK_SLOT + depth)->label;
    return label & NAME_FINAL ? label & SITE_MASK : FIRST_STACK_SLOT + depth;
}

/* Gives a variable a slot. Stack slots are reused, and a new generation tells a stale pointer from
 * the current one. Before a slot's generations wrap around it is replaced by a spare, while there
 * are any. */
INLINE void *cordon_push(void *variable, u64 size, u32 label) {
    u64 depth = stack_slots++;
    if (depth == FRAME_SLOT - FIRST_STACK_SLOT) cordon_exhausted();
    u64 slot = slot_at(depth), generation = ((in_slot(slot)->start >> GENERATION_SHIFT) + 1) % (1 << (SLOT_SHIFT - GENERATION_SHIFT));
    if (!LIKELY(generation) && FIRST_SPARE_SLOT + spare_slots < SLOTS) {
        slot = FIRST_SPARE_SLOT + spare_slots++;
        in_slot(FIRST_STACK_SLOT + depth)->label = DEAD | NAME_FINAL | slot;
    }
    struct object *object = in_slot(slot);
    object->start = slot << SLOT_SHIFT | (generation * 2 + 1) << (GENERATION_SHIFT - 1) | (u64)variable;
    object->size = size;
    object->label = label;
    return (void *)object->start;
}

static INLINE void end_lifetime(struct object *object) {
    forget_poison(object);
    object->size = 0;
    object->label |= DEAD;
}

INLINE void cordon_pop(u32 mark) {
    while (stack_slots > mark) end_lifetime(in_slot(slot_at(--stack_slots)));
}

/* The same, in a function that has an alloca or a variable-length array. */
INLINE void cordon_pop_dynamic(u32 mark) {
    while (stack_slots > mark) {
        struct object *object = in_slot(slot_at(--stack_slots));
        if (object->label & DYNAMIC) depth.least -= object->size;
        end_lifetime(object);
    }
}

INLINE void cordon_lifetime_end(void *variable) { end_lifetime(object_of((u64)variable)); }

INLINE void cordon_lifetime_start(void *variable, u64 size) {
    object_of((u64)variable)->size = size;
    object_of((u64)variable)->label &= ~DEAD;
}

/* The scope of a variable-length array saves and restores the stack pointer. The number of stack
 * slots in use is saved in the pointer's upper half. */
INLINE void *cordon_stack_save(void *stack) { return (void *)((u64)stack | (u64)stack_slots << 32); }

INLINE void *cordon_stack_restore(void *saved) {
    cordon_pop_dynamic((u64)saved >> 32);
    return address_of((u64)saved);
}

/* va_start stores an address with no slot. This gives it the slot of an object that spans the whole
 * stack. */
INLINE void cordon_varargs(void *list) {
    u64 pointer;
    __builtin_memcpy(&pointer, list, 8);
    pointer = tag(VARARGS_SLOT, pointer);
    __builtin_memcpy(list, &pointer, 8);
}

/* ---- longjmp: every function returns early until the one that called setjmp is reached ---- */

static struct { long frame; int place, value; } jump;

void cordon_longjmp(long frame, int place, int value) {
    jump.frame = frame ? frame : -1, jump.place = place, jump.value = value ? value : 1;
}
INLINE void cordon_add_jump_targets(int count) { if (cordon_thorough) cordon_state.jump_targets += count; }
INLINE _Bool cordon_jumping(void) { return jump.frame; }
INLINE int cordon_jump_value(void) { return jump.value; }

static INLINE void require_no_jump(void) {
    if (jump.frame) cordon_diverge("a longjmp to a setjmp that comes later in its function, or has returned");
}

/* Returns which setjmp of this frame to resume at, or 0 if the function must return too. Only the
 * first `places` of them can be resumed from here. */
INLINE int cordon_jump_target(void *frame, int places) {
    if (jump.frame != (long)frame) return 0;
    if (jump.place > places) require_no_jump();
    jump.frame = 0;
    return jump.place;
}
