/* A *distant pointer* is one that has been moved so far (over 8 GB) from its object that the plain
 * sum would carry into the slot and name another object, or would wrap around where a server's
 * pointer would not. It gets a slot that has no object, and an entry here that gives its provenance
 * (a pointer to its object) and the difference between it and the plain sum. Only the thorough copy
 * makes distant pointers. See journal/far-pointers.md. */

struct distant { u64 provenance, shift; };
#define distants ((struct distant *)DISTANT_START)

/* Returns whether two pointers differ in their slot or generation. Both forms are the same test,
 * but only the second is one that a session can track as its input grows (see growth.rs). */
static INLINE int tags_differ(u64 a, u64 b) {
    return (cordon_thorough ? a ^ b : b - (a >> GENERATION_SHIFT << GENERATION_SHIFT)) >> GENERATION_SHIFT != 0;
}
static INLINE u64 distant_index(u64 pointer) { return (pointer >> SLOT_SHIFT) - FIRST_DISTANT_SLOT; }
static INLINE int is_distant(u64 pointer) { return cordon_thorough && !LIKELY(distant_index(pointer) >= cordon_state.distant_count); }
/* These return a pointer to the object that a pointer was derived from, and its value as a plain
 * sum. */
static INLINE u64 provenance_of(u64 pointer) { return is_distant(pointer) ? distants[distant_index(pointer)].provenance : pointer; }
static INLINE u64 sum_of(u64 pointer) { return is_distant(pointer) ? pointer + distants[distant_index(pointer)].shift : pointer; }
static INLINE int is_address(u64 number) { return object_of(number)->start && !tags_differ(number, object_of(number)->start); }

/* What the program has learned about where an object is. EXPOSED means that it has seen the address
 * as an integer. NATIVELY_ORDERED means that a comparison came out as on a server, and not as that
 * integer would suggest. The two together could fool a correct bounds check. So if both hold for
 * one object, or if the slots run out, the replay restarts without distant pointers. */
enum { EXPOSED = 1, NATIVELY_ORDERED = 2, FACTS = 3 };
/* A hash table of those facts. An entry has an object's slot and generation above its facts. After
 * a collision it has neither, and its facts then hold for every object that hashes to it. */
static u32 known_facts[2048];

static INLINE u32 *entry_for(u64 provenance) { return &known_facts[(provenance >> SLOT_SHIFT) * 0x9e3779b97f4a7c15 >> 53]; }
static INLINE u32 object_key(u64 provenance) { return provenance >> GENERATION_SHIFT << 2; }

static INLINE int is_exposed(u64 provenance) {
    u32 entry = *entry_for(provenance);
    return entry & EXPOSED && (entry <= FACTS || (entry & ~FACTS) == object_key(provenance));
}

static __attribute__((noinline)) void add_fact(u64 provenance, u32 fact) {
    u32 *entry = entry_for(provenance);
    int is_next_generation = *entry >> (SLOT_SHIFT - GENERATION_SHIFT + 2) == provenance >> SLOT_SHIFT && is_address(provenance);
    if ((*entry & ~FACTS) != object_key(provenance)) *entry = !*entry || is_next_generation ? object_key(provenance) : *entry & FACTS;
    if (((*entry |= fact) & FACTS) == FACTS) cordon_restart();
}

static INLINE void expose(u64 provenance) {
    if (provenance >> SLOT_SHIFT >= FIRST_STACK_SLOT && is_address(provenance)) look_at_stack();
    if (!LIKELY(is_exposed(provenance)) && object_of(provenance)->start) add_fact(provenance, EXPOSED);
}

INLINE void cordon_expose(void *pointer) { if (cordon_thorough) expose(provenance_of((u64)pointer)); }

/* Returns whether a sum validly moves from one object to another, as `p += new - old` does
 * natively. That requires the program to have exposed both addresses. An attacker's offset could
 * reach another object only by chance. */
static INLINE int moves_between_objects(u64 provenance, u64 sum) {
    int to_null = !tags_differ(sum, 0);
    return !object_of(provenance)->start || (is_exposed(provenance) && (to_null || (is_exposed(sum) && is_address(sum))));
}

/* Returns the pointer that represents a sum, which is a distant pointer if need be. A distant
 * pointer keeps the sum's low bits, so a step back towards its object is always noticed. */
static __attribute__((noinline)) u64 pointer_for_sum(u64 provenance, u64 sum) {
    int same = !((provenance ^ sum) >> SLOT_SHIFT) && (is_address(sum) || object_of(provenance)->label & HUGE_BLOCK);
    if (!tags_differ(provenance, sum) || same || moves_between_objects(provenance, sum) || cordon_state.restarts) return sum;
    /* A loop may compute the same distant pointers again and again, so recent ones are reused. */
    static u32 recent[256];
    u64 low = sum & ((1ull << GENERATION_SHIFT) - 1), bits = 1ull << (SLOT_SHIFT - 1) | low;
    u32 *index = &recent[((sum - low) ^ provenance >> GENERATION_SHIFT) * 0x9e3779b97f4a7c15 >> 56];
    u64 pointer = (FIRST_DISTANT_SLOT + *index) << SLOT_SHIFT | bits;
    if (is_distant(pointer) && sum_of(pointer) == sum && !tags_differ(provenance_of(pointer), provenance)) return pointer;
    if (cordon_state.distant_count == FIRST_STACK_SLOT - FIRST_DISTANT_SLOT) cordon_restart();
    pointer = (FIRST_DISTANT_SLOT + (*index = cordon_state.distant_count++)) << SLOT_SHIFT | bits;
    distants[*index] = (struct distant){provenance, sum - pointer};
    return pointer;
}

/* Start-up uses plain sums, so that the quick copy need not give up when start-up moves a pointer
 * by `new - old`. */
static INLINE int is_starting_up(void) { return !request; }

/* Returns the pointer for `from + offset`, whose plain sum is `moved`. It is called if the result
 * escapes. */
INLINE void *cordon_offset(void *from, void *moved) {
    if (LIKELY(!tags_differ((u64)from, (u64)moved)) && !is_distant((u64)from)) return moved;
    if (is_starting_up()) return moved;
    return give_up_if_quick(), (void *)pointer_for_sum(provenance_of((u64)from), sum_of((u64)from) + ((u64)moved - (u64)from));
}

/* Returns the base against which a cursor's later accesses are checked, after it has been moved. */
INLINE void *cordon_cursor_base(void *base, void *from, void *moved) {
    return cordon_thorough && !LIKELY(!tags_differ((u64)from, (u64)moved)) ? moved : base;
}

INLINE void *cordon_number(void *pointer) { return (void *)sum_of((u64)pointer); }

static INLINE u32 order(u64 a, u64 b) { return (a >= b) + (a > b); }

/* Returns 0, 1 or 2 if `a` would be below, equal to or above `b`, were their object at its native
 * address. */
static __attribute__((noinline)) u32 native_order(u64 a, u64 b) {
    u64 provenance = provenance_of(a), plain = order(sum_of(a), sum_of(b));
    if (tags_differ(provenance, provenance_of(b)) || is_exposed(provenance)) return plain;
    u64 lower = (provenance >> GENERATION_SHIFT << GENERATION_SHIFT)
        - (provenance >> SLOT_SHIFT >= FIRST_STACK_SLOT ? NATIVE_STACK_ADDRESS : NATIVE_DATA_ADDRESS);
    u64 native = order(sum_of(a) - lower, sum_of(b) - lower);
    if (native != plain) add_fact(provenance, NATIVELY_ORDERED);
    return native;
}

/* Corrects a comparison that involves a distant pointer. `plain` is its uncorrected result, and
 * `holds` has a bit for each ordering for which it is true. */
INLINE _Bool cordon_compare(_Bool plain, u32 holds, void *a, void *b) {
    if (!cordon_thorough || LIKELY(!cordon_state.distant_count) || !(is_distant((u64)a) || is_distant((u64)b))) return plain;
    return holds >> native_order((u64)a, (u64)b) & 1;
}
