/* A write that runs from an array into the next field of its struct. That is no fault, but it may
 * cause one in another object, by spoiling a length. Only the thorough copy looks. */

/* The last two such arrays that were handed to a call or a variable. A pointer that is outside one
 * is taken to be meant for another field, unless it is where the writing to this one had got to. */
static struct array { u64 start, end, next; } lent[2];
static u32 told[32];

static void forget_spills(void) {
    __builtin_memset(lent, 0, sizeof lent);
    __builtin_memset(told, 0, sizeof told);
}

/* A clean request may spill again and again, so the host hears once of each site and struct. */
static INLINE void spill(u64 base, u32 label, u32 access) {
    u64 site = access >> SITE_SHIFT ? access >> SITE_SHIFT : cordon_state.at;
    if (!label) label = object_of(base)->label;
    u32 hash = (site << 32 | label) * 0x9e3779b97f4a7c15 >> 54, bit = 1u << hash % 32;
    if (!(told[hash / 32] & bit)) told[hash / 32] |= bit, cordon_spilled(label, access);
}

/* For a store that names its array. `label` is the variable's, if it names that too. */
INLINE void cordon_indexed(void *array, u64 room, void *pointer, u32 label, u32 access) {
    if (cordon_thorough && !LIKELY((u64)pointer - (u64)array < room)) spill((u64)array, label, access);
}

INLINE void cordon_lend(void *array, u64 room, void *pointer) {
    if (cordon_thorough) lent[1] = lent[0], lent[0] = (struct array){(u64)array, (u64)array + room, (u64)pointer};
}

/* A struct starts where its first array does, and may be written whole afterwards. */
INLINE void cordon_take_back(void *array) {
    if (cordon_thorough && lent[1].start == (u64)array) lent[1] = (struct array){0};
    if (cordon_thorough && lent[0].start == (u64)array) lent[0] = lent[1], lent[1] = (struct array){0};
}

static INLINE int leaves(struct array *array, u64 base, u64 end) {
    if (base - array->start >= array->end - array->start && base != array->next) return 0;
    array->next = end;
    return array->end && end > array->end;
}

/* For any other write. */
INLINE void cordon_written(void *base, void *pointer, u64 size, u32 access) {
    if (!cordon_thorough || LIKELY(!lent[0].end)) return;
    u64 end = (u64)pointer + size;
    if (leaves(&lent[0], (u64)base, end) || leaves(&lent[1], (u64)base, end)) spill((u64)base, 0, access);
}
