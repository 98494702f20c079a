/* Handles programs that treat addresses as numbers in ways that work on x86-64 Linux, where an
 * address has 47 bits and says nothing of its object. Where the sandbox's pointers cannot do the
 * same, the replay ends. It must never report a fault instead. */

static INLINE int is_stack_slot(u64 pointer) { return (pointer >> SLOT_SHIFT) - FIRST_STACK_SLOT < SLOTS - FIRST_STACK_SLOT; }
static INLINE int has_stack_address(u64 number) { return (number >> 32 & 3) == 2 && (u32)number <= STACK_TOP; }
static INLINE int has_heap_address(u64 number) { return (number & ((1ull << SLOT_SHIFT) - 1)) - BIAS < HEAP_END; }

/* ---- The top bits of a pointer ---- */

/* Called when an address is combined with other bits, as in `(uintptr_t)pointer | type << 48`. */
INLINE void cordon_add_bits(void *origin, u64 address, u64 bits) {
    if (!LIKELY(!(bits >> NATIVE_ADDRESS_BITS)) && !(bits << (64 - NATIVE_ADDRESS_BITS) >> 21) && origin && address >> NATIVE_ADDRESS_BITS)
        cordon_diverge("keeping a tag in the top bits of a pointer");
}

/* Looks among some slots for an object that a number would point into, but for its top bits. Those
 * have been cleared, or replaced by copies of the bit below them. */
static void find_cut_pointer(u64 number, u64 first, u64 end) {
    u64 kept = ((int64_t)number < 0 ? ~number : number) >> SLOT_SHIFT | ((1ull << (NATIVE_ADDRESS_BITS - SLOT_SHIFT)) - 1);
    u64 stride = 1ull << (64 - __builtin_clzll(kept));
    for (u64 slot = first + (((number >> SLOT_SHIFT) - first) & (stride - 1)); slot < end; slot += stride)
        if (in_slot(slot)->size && (number - in_slot(slot)->start) % (1ull << NATIVE_ADDRESS_BITS) <= in_slot(slot)->size)
            cordon_diverge("dropping the top bits of a pointer");
}

/* Called with a number of unknown origin that is about to be used as a pointer. */
INLINE void cordon_check_top_bits(u64 number) {
    if (!cordon_thorough || LIKELY(number - object_of(number)->start <= size_of(number))) return;
    if (has_heap_address(number)) find_cut_pointer(number, 0, heap_slot);
    if (!has_stack_address(number)) return;
    find_cut_pointer(number, FIRST_STACK_SLOT, FIRST_STACK_SLOT + stack_slots);
    find_cut_pointer(number, FIRST_SPARE_SLOT, FIRST_SPARE_SLOT + spare_slots);
}

/* Called when the program copies only the six or seven bytes that hold an address on a server. */
INLINE void cordon_copy_low_bytes(u64 number) {
    if (is_address(number) && number >> 48) cordon_diverge("dropping the top bits of a pointer");
}

/* Called when the program takes the top bits of a number that may be an address, and relies on them. */
INLINE void cordon_look_at_top_bits(u64 number) {
    if (LIKELY(!(has_heap_address(number) || has_stack_address(number))) || !(number >> NATIVE_ADDRESS_BITS)) return;
    if (is_address(number) && number - object_of(number)->start <= size_of(number)) cordon_diverge("looking at the top bits of a pointer");
}

/* Returns an address as it must look to a test of its top bits. */
INLINE u64 cordon_native_bits(u64 number) { return is_address(number) ? number % (1ull << NATIVE_ADDRESS_BITS) : number; }

/* Casts an integer back to a pointer. `origin` is the pointer that it was derived from, or null if
 * that is unknown. */
INLINE void *cordon_pointer(void *origin, u64 sum) {
    if (!origin) return cordon_check_top_bits(sum), (void *)sum;
    if (LIKELY(!tags_differ(provenance_of((u64)origin), sum)) || is_starting_up()) return (void *)sum;
    return give_up_if_quick(), (void *)pointer_for_sum(provenance_of((u64)origin), sum);
}

int cordon_is_printed_address(u64 number, int is_pointer) {
    if (!(has_heap_address(number) || has_stack_address(number)) || (int64_t)number < 0) return 0;
    return is_pointer || (is_address(number) && (give_up_if_quick(), is_exposed(number)));
}

/* ---- Distances between objects ---- */

/* On a server 32 bits can hold the distance between two objects. Here that drops the difference of
 * their slots, so adding it to the first gives the second's address with the first's slot. These
 * hold the objects whose distance the program has taken, and flags for their sites. */
static u32 subtracted_slots[1024], subtracted_count;
static uint8_t subtracted_sites[1 << 14];

static INLINE uint8_t *subtracted_flag(u32 label) { return &subtracted_sites[(label & SITE_MASK) % sizeof subtracted_sites]; }

static __attribute__((noinline)) void note_subtracted(u64 pointer) {
    static u32 recent[256];
    u32 slot = pointer >> SLOT_SHIFT;
    if (!is_address(pointer)) return;
    *subtracted_flag(object_of(pointer)->label) = 1;
    if (recent[slot % 256] != slot && subtracted_count < 1024) subtracted_slots[subtracted_count++] = recent[slot % 256] = slot;
}

INLINE void cordon_note_subtracted(void *pointer) { if (cordon_thorough) note_subtracted((u64)pointer); }

static INLINE int holds(struct object *object, u32 address, u64 size) { return fits(address - (u32)object->start, size, object->size); }

/* Ends the replay if an access that has left its object may have been meant for another one. */
static __attribute__((noinline, cold)) void rule_out_short_offset(u32 start, u64 room, u32 label, int64_t offset, u64 size) {
    /* No block begins where another ends. */
    int runs_off_the_end = (u64)offset < room + (start >= (u64)__heap_base);
    if (!*subtracted_flag(label) || label & DEAD || offset != (int32_t)offset || runs_off_the_end) return;
    int may_be_meant = subtracted_count == 1024;
    for (u32 index = 0; index < subtracted_count; index++) {
        struct object *other = in_slot(subtracted_slots[index]);
        may_be_meant |= holds(other, start + offset, size) && !holds(other, start, 1);
    }
    if (may_be_meant) cordon_diverge("keeping the distance between two objects in 32 bits");
}

/* Called before an access through a pointer is reported. */
static INLINE void rule_out_native_pointer(u64 provenance, u64 sum, u64 size) {
    if (provenance >> SLOT_SHIFT == FRAME_SLOT) cordon_diverge("reading its own stack frames");
    struct object *own = object_of(provenance);
    if (own->label & READ_ONLY && fits(sum - own->start, size, own->size)) cordon_diverge("writing to a mapping that has read-only pages");
    if (is_address(provenance)) rule_out_short_offset(own->start, own->size, own->label, sum - own->start, size);
}

static INLINE void expose_difference(u64 a, u64 b) { expose(a), expose(b), note_subtracted(a), note_subtracted(b); }

INLINE void cordon_subtract(void *a, void *b) {
    if (cordon_thorough && !LIKELY(!tags_differ((u64)a, (u64)b)) && tags_differ(provenance_of((u64)a), provenance_of((u64)b)))
        expose_difference(provenance_of((u64)a), provenance_of((u64)b));
}

/* Called on a subtraction of integers, because a union can turn pointers into integers without a
 * cast. */
INLINE void cordon_subtract_numbers(u64 a, u64 b) {
    if (cordon_thorough && !LIKELY(!tags_differ(a, b)) && is_address(b) && (!a || is_address(a))) expose_difference(a, b);
}

/* ---- The depth of the stack ---- */

INLINE void *cordon_frame_address(void *frame) { return look_at_stack(), (void *)tag(FRAME_SLOT, (u64)frame); }

/* Returns whether this points to a frame, or to a variable that may only mark a place on the stack. */
static INLINE int is_marker(u64 pointer) { return pointer >> SLOT_SHIFT == FRAME_SLOT || (is_address(pointer) && size_of(pointer) <= 8); }

static __attribute__((noinline)) u64 distance_on_stack(u64 a, u64 b, u64 plain) {
    if (!is_stack_slot(b) || !has_stack_address(a) || !has_stack_address(b) || !(is_marker(a) || is_marker(b))) return plain;
    return look_at_stack(), (u64)(u32)a - (u32)b;
}

/* Corrects `plain`, the difference of two addresses, if it measures how much stack is in use. */
INLINE u64 cordon_distance(u64 a, u64 b, u64 plain) {
    return LIKELY(!is_stack_slot(a) || !tags_differ(a, b)) ? plain : distance_on_stack(a, b, plain);
}

/* Called when two pointers are compared for their order. */
INLINE void cordon_order(void *a, void *b) {
    if (cordon_thorough && !LIKELY(!is_stack_slot((u64)a)) && is_stack_slot((u64)b) && tags_differ((u64)a, (u64)b)) look_at_stack();
}
