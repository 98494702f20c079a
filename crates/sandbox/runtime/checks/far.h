/* Pointers that an offset has taken so far that the sum would name another object, or wrap where a
 * server's would not. Each gets a slot with no object, and an entry that says what it stands for.
 * Only the thorough copy has any. The entries need no wiping, since only this request's are read. */

struct far { u64 home, shift; };
#define fars ((struct far *)FARS_START)

static INLINE int apart(u64 a, u64 b) { return (a ^ b) >> GENERATION_SHIFT != 0; }
static INLINE u64 far_index(u64 pointer) { return (pointer >> SLOT_SHIFT) - FIRST_FAR_SLOT; }
static INLINE int is_far(u64 pointer) { return cordon_thorough && !LIKELY(far_index(pointer) >= cordon_state.fars_made); }
/* A pointer to the object that it came from, and the plain sum. */
static INLINE u64 home_of(u64 pointer) { return is_far(pointer) ? fars[far_index(pointer)].home : pointer; }
static INLINE u64 sum_of(u64 pointer) { return is_far(pointer) ? pointer + fars[far_index(pointer)].shift : pointer; }

/* `p += new - old` goes from one object to another, and works natively. But the program must have
 * learned where both are, by turning pointers into numbers. A sender's offset gets there by chance. */
static uint8_t revealed[4096];

static INLINE uint8_t *revelation(u64 pointer) { return &revealed[(pointer >> SLOT_SHIFT) % sizeof revealed]; }
static INLINE int is_known(u64 pointer) { return !object_of(pointer)->start || *revelation(pointer); }
static INLINE int crosses(u64 home, u64 sum) { return is_known(home) && is_known(sum) && !apart(sum, object_of(sum)->start); }

INLINE void cordon_reveal(void *pointer) { if (cordon_thorough) *revelation(home_of((u64)pointer)) = 1; }

INLINE void cordon_subtract(void *a, void *b) {
    if (cordon_thorough && !LIKELY(!apart((u64)a, (u64)b)) && apart(home_of((u64)a), home_of((u64)b)))
        cordon_reveal(a), cordon_reveal(b);
}

/* The pointer for a sum. A far one keeps the sum's low bits, so no step leads home unnoticed. */
static __attribute__((noinline)) u64 land(u64 home, u64 sum) {
    int huge = object_of(home)->label & PARTIAL && !((home ^ sum) >> SLOT_SHIFT);
    if (!apart(home, sum) || huge || crosses(home, sum)) return sum;
    u64 low = sum & ((1ull << GENERATION_SHIFT) - 1), made = cordon_state.fars_made;
    /* A loop may work out the same few again and again. */
    for (u64 index = made - least(made, 8);; index++) {
        if (index == FIRST_STACK_SLOT - FIRST_FAR_SLOT) cordon_exhausted();
        u64 pointer = (FIRST_FAR_SLOT + index) << SLOT_SHIFT | 1ull << (SLOT_SHIFT - 1) | low;
        if (index == made) fars[cordon_state.fars_made++] = (struct far){home, sum - pointer};
        if (!apart(fars[index].home, home) && fars[index].shift == sum - pointer) return pointer;
    }
}

/* For `from + offset`, when that is kept or compared. */
INLINE void *cordon_offset(void *from, void *moved) {
    if (LIKELY(!apart((u64)from, (u64)moved)) && !is_far((u64)from)) return moved;
    return be_thorough(), (void *)land(home_of((u64)from), sum_of((u64)from) + ((u64)moved - (u64)from));
}

/* What a cursor's later accesses are counted from, after such a step. */
INLINE void *cordon_anchor(void *base, void *from, void *moved) {
    return cordon_thorough && !LIKELY(!apart((u64)from, (u64)moved)) ? moved : base;
}

INLINE void *cordon_number(void *pointer) { return (void *)sum_of((u64)pointer); }

/* For a number that was worked out from the pointer `origin`, if that is not null. */
INLINE void *cordon_pointer(void *origin, u64 sum) {
    if (LIKELY(!origin || !apart(home_of((u64)origin), sum))) return (void *)sum;
    return be_thorough(), (void *)land(home_of((u64)origin), sum);
}

/* 0, 1 or 2 as `a` would be below, at or above `b`, were `home` where a server has such objects. */
static INLINE u32 order(u64 home, u64 a, u64 b) {
    u64 address = home >> SLOT_SHIFT >= FIRST_STACK_SLOT ? NATIVE_STACK_ADDRESS : NATIVE_DATA_ADDRESS;
    u64 lower = object_of(home)->start ? home - address : 0;
    return (a - lower >= b - lower) + (a - lower > b - lower);
}

static __attribute__((noinline)) u32 far_order(u64 a, u64 b) { return order(home_of(is_far(a) ? a : b), sum_of(a), sum_of(b)); }

/* A comparison that came out as `plain`. `holds` has a bit for each order in which it is true. */
INLINE _Bool cordon_compare(_Bool plain, u32 holds, void *a, void *b) {
    if (!cordon_thorough || LIKELY(!cordon_state.fars_made) || !(is_far((u64)a) || is_far((u64)b))) return plain;
    return holds >> far_order((u64)a, (u64)b) & 1;
}

/* The same for two numbers with their origins. One that is still near its object shows that both are addresses. */
INLINE _Bool cordon_compare_numbers(_Bool plain, u32 holds, u64 a, u64 b, void *from_a, void *from_b) {
    u64 home = home_of((u64)from_a);
    if (LIKELY(!apart(a, b)) || apart(home, home_of((u64)from_b)) || (apart(home, a) && apart(home, b))) return plain;
    return holds >> order(home, a, b) & 1;
}
