/* A write that runs from an array into the next field of its struct. That is no fault, but it may
 * cause one in another object, by spoiling a length. Only the thorough copy looks. */

/* The last two such arrays that were handed to a call or a variable. */
static struct array { u64 start, end; } lent[2];
static u32 spill_sites[32];

/* A clean request may spill again and again, so the host hears of each site once. */
static INLINE void spill(u64 base, u32 label, u32 access) {
    u32 site = access >> SITE_SHIFT ? access >> SITE_SHIFT : cordon_state.at, *word = &spill_sites[site / 32 % 32];
    if (*word >> site % 32 & 1) return;
    *word |= 1u << site % 32;
    cordon_spilled(label ? label : object_of(base)->label, access);
}

/* For a store that names its array. `label` is the variable's, if it names that too. */
INLINE void cordon_indexed(void *array, u64 room, void *pointer, u32 label, u32 access) {
    if (cordon_thorough && !LIKELY((u64)pointer - (u64)array < room)) spill((u64)array, label, access);
}

INLINE void cordon_lend(void *array, u64 room) {
    if (cordon_thorough) lent[1] = lent[0], lent[0] = (struct array){(u64)array, (u64)array + room};
}

/* A struct starts where its first array does, and may be written whole afterwards. */
INLINE void cordon_take_back(void *array) {
    if (cordon_thorough && lent[0].start == (u64)array) lent[0] = lent[1], lent[1] = (struct array){0};
}

/* A cursor may stand at the array's end, but then a whole word is more likely meant for the next field. */
static INLINE int leaves(struct array *array, u64 base, u64 end, int word) {
    return end > array->end && base >= array->start && base + word <= array->end;
}

/* For any other write. */
INLINE void cordon_written(void *base, void *pointer, u64 size, u32 access) {
    if (!cordon_thorough || LIKELY(!lent[0].end)) return;
    u64 end = (u64)pointer + size, word = size > 1 && !(access & RANGE);
    if (leaves(&lent[0], (u64)base, end, word) || leaves(&lent[1], (u64)base, end, word)) spill((u64)base, 0, access);
}
