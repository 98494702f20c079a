/* Supports memory that a program poisons itself, as an arena does between its blocks. As in
 * AddressSanitizer (Serebryany et al., USENIX ATC 2012), one shadow byte covers 8 bytes. Here it
 * says how many of the last of them are poisoned. The optimizer removes all of this from a program
 * that never poisons memory. */

/* A flag for each slot, modulo the table's size, so that objects which were never poisoned are not
 * scanned. */
static uint8_t may_have_shadow[4096];

/* Pages that cannot be accessed are poisoned too. See cordon_protect. */
static int has_protected_pages;

static INLINE uint8_t *shadow_of(u64 pointer) { return (uint8_t *)SHADOW_START + (u32)pointer / 8; }
static INLINE int has_shadow(u64 pointer) {
    return cordon_poisons && may_have_shadow[(pointer >> SLOT_SHIFT) % sizeof may_have_shadow];
}
static INLINE int is_poisoned(u64 pointer) { return pointer % 8 + *shadow_of(pointer) >= 8; }

/* Returns how many of `size` bytes, all inside their object, come before the first poisoned one. */
static INLINE u64 unpoisoned(u64 pointer, u64 size) {
    if (!has_shadow(pointer)) return size;
    for (u64 granule = pointer & -8; granule < pointer + size; granule += 8) {
        u64 edge = granule + 8 - *shadow_of(granule);
        if (edge < granule + 8 && edge < pointer + size) return edge > pointer ? edge - pointer : 0;
    }
    return size;
}

static INLINE void mark(u64 granule, u64 from, u64 to, int poison) {
    u64 good = 8 - *shadow_of(granule);
    if (poison ? to >= good && from < good : to > good) *shadow_of(granule) = 8 - (poison ? from : to);
}

void cordon_poison(const volatile void *start, size_t size, int poison) {
    struct object *object = object_of((u64)start);
    u64 from = (u64)start, offset = from - object->start;
    if (!size || offset >= object->size) return;
    u64 end = size < object->size - offset ? from + size : (object->start + object->size + 7) & -8;
    u64 first = from & -8, last = (end - 1) & -8;
    cordon_state.has_shadow = may_have_shadow[(from >> SLOT_SHIFT) % sizeof may_have_shadow] = 1;
    mark(first, from - first, first == last ? end - first : 8, poison);
    if (first == last) return;
    __builtin_memset(shadow_of(first + 8), poison ? 8 : 0, (last - first) / 8 - 1);
    mark(last, 0, end - last, poison);
}

static INLINE void forget_poison(struct object *object) {
    if (has_shadow(object->start)) cordon_poison((void *)object->start, object->size, 0);
}

/* Reports an access to poisoned memory as an overrun, as though the object ended where the poison
 * begins. */
static void *report_poison(u64 pointer, u64 size, u32 access) {
    if (has_protected_pages) cordon_diverge("an access to pages that may be protected");
    struct object *object = object_of(pointer);
    u64 edge = pointer + unpoisoned(pointer, size);
    while (edge > object->start && edge + 256 > pointer && is_poisoned(edge - 1)) edge--;
    return cordon_overrun((char *)object->start, edge - object->start, object->label & ~HUGE_BLOCK,
                          pointer - object->start, size, access);
}
