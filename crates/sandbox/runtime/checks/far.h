/* Pointers that an offset has taken so far that the sum would name another object, or wrap where a
 * server's would not. Each gets a slot with no object, and an entry that says what it stands for.
 * Only the thorough copy has any. */

struct far { u64 home, shift; };
#define fars ((struct far *)FARS_START)

/* Both forms are the same test. A session can follow the second as the input grows: see growth.rs. */
static INLINE int apart(u64 a, u64 b) {
    return (cordon_thorough ? a ^ b : b - (a >> GENERATION_SHIFT << GENERATION_SHIFT)) >> GENERATION_SHIFT != 0;
}
static INLINE u64 far_index(u64 pointer) { return (pointer >> SLOT_SHIFT) - FIRST_FAR_SLOT; }
static INLINE int is_far(u64 pointer) { return cordon_thorough && !LIKELY(far_index(pointer) >= cordon_state.fars_made); }
/* A pointer to the object that it came from, and the plain sum. */
static INLINE u64 home_of(u64 pointer) { return is_far(pointer) ? fars[far_index(pointer)].home : pointer; }
static INLINE u64 sum_of(u64 pointer) { return is_far(pointer) ? pointer + fars[far_index(pointer)].shift : pointer; }
static INLINE int is_address(u64 number) { return object_of(number)->start && !apart(number, object_of(number)->start); }

/* What the program knows of where each object is: its address as a number, or a comparison that
 * came out as on a server and not as that number would have it. A correct check could be fooled
 * by both together, so then the replay starts again with plain sums, as it does if the slots run out. */
enum { REVEALED = 1, MISLED = 2, FACTS = 3 };
/* Each has a slot and a generation above its facts. With none, it is shared, and true of all. */
static u32 knowledge[2048];

static INLINE u32 *entry_for(u64 home) { return &knowledge[(home >> SLOT_SHIFT) * 0x9e3779b97f4a7c15 >> 53]; }
static INLINE u32 subject(u64 home) { return home >> GENERATION_SHIFT << 2; }

static INLINE int is_revealed(u64 home) {
    u32 entry = *entry_for(home);
    return entry & REVEALED && (entry <= FACTS || (entry & ~FACTS) == subject(home));
}

static __attribute__((noinline)) void learn(u64 home, u32 fact) {
    u32 *entry = entry_for(home);
    int succeeds = *entry >> (SLOT_SHIFT - GENERATION_SHIFT + 2) == home >> SLOT_SHIFT && is_address(home);
    if ((*entry & ~FACTS) != subject(home)) *entry = !*entry || succeeds ? subject(home) : *entry & FACTS;
    if (((*entry |= fact) & FACTS) == FACTS) cordon_start_again();
}

static INLINE void reveal(u64 home) { if (!LIKELY(is_revealed(home)) && object_of(home)->start) learn(home, REVEALED); }

INLINE void cordon_reveal(void *pointer) { if (cordon_thorough) reveal(home_of((u64)pointer)); }

INLINE void cordon_subtract(void *a, void *b) {
    if (cordon_thorough && !LIKELY(!apart((u64)a, (u64)b)) && apart(home_of((u64)a), home_of((u64)b)))
        cordon_reveal(a), cordon_reveal(b);
}

/* A union can make numbers of pointers with no cast. */
INLINE void cordon_subtract_numbers(u64 a, u64 b) {
    if (cordon_thorough && !LIKELY(!apart(a, b)) && is_address(b) && (!a || is_address(a))) reveal(a), reveal(b);
}

/* `p += new - old` goes from one object to another, and works natively. But the program must have
 * learned where both are. A sender's offset gets there by chance. */
static INLINE int crosses(u64 home, u64 sum) {
    int to_null = !apart(sum, 0);
    return !object_of(home)->start || (is_revealed(home) && (to_null || (is_revealed(sum) && is_address(sum))));
}

/* The pointer for a sum. A far one keeps the sum's low bits, so no step leads home unnoticed. */
static __attribute__((noinline)) u64 land(u64 home, u64 sum) {
    int same = !((home ^ sum) >> SLOT_SHIFT) && (is_address(sum) || object_of(home)->label & PARTIAL);
    if (!apart(home, sum) || same || crosses(home, sum) || cordon_state.restarts) return sum;
    /* A loop may work out the same ones again and again. */
    static u32 recent[256];
    u64 low = sum & ((1ull << GENERATION_SHIFT) - 1), bits = 1ull << (SLOT_SHIFT - 1) | low;
    u32 *index = &recent[((sum - low) ^ home >> GENERATION_SHIFT) * 0x9e3779b97f4a7c15 >> 56];
    u64 pointer = (FIRST_FAR_SLOT + *index) << SLOT_SHIFT | bits;
    if (is_far(pointer) && sum_of(pointer) == sum && !apart(home_of(pointer), home)) return pointer;
    if (cordon_state.fars_made == FIRST_STACK_SLOT - FIRST_FAR_SLOT) cordon_start_again();
    pointer = (FIRST_FAR_SLOT + (*index = cordon_state.fars_made++)) << SLOT_SHIFT | bits;
    fars[*index] = (struct far){home, sum - pointer};
    return pointer;
}

/* Start-up has plain sums, so the quick copy need not give up when it moves a pointer by `new - old`. */
static INLINE int is_starting_up(void) { return !request; }

/* For `from + offset`, when that is kept or compared. */
INLINE void *cordon_offset(void *from, void *moved) {
    if (LIKELY(!apart((u64)from, (u64)moved)) && !is_far((u64)from)) return moved;
    if (is_starting_up()) return moved;
    return be_thorough(), (void *)land(home_of((u64)from), sum_of((u64)from) + ((u64)moved - (u64)from));
}

/* What a cursor's later accesses are counted from, after such a step. */
INLINE void *cordon_anchor(void *base, void *from, void *moved) {
    return cordon_thorough && !LIKELY(!apart((u64)from, (u64)moved)) ? moved : base;
}

INLINE void *cordon_number(void *pointer) { return (void *)sum_of((u64)pointer); }

/* For a number that was worked out from the pointer `origin`, if that is not null. */
INLINE void *cordon_pointer(void *origin, u64 sum) {
    if (LIKELY(!origin || !apart(home_of((u64)origin), sum)) || is_starting_up()) return (void *)sum;
    return be_thorough(), (void *)land(home_of((u64)origin), sum);
}

static INLINE u32 order(u64 a, u64 b) { return (a >= b) + (a > b); }

/* 0, 1 or 2 as `a` would be below, at or above `b`, were their object where a server has it. */
static __attribute__((noinline)) u32 far_order(u64 a, u64 b) {
    u64 home = home_of(a), plain = order(sum_of(a), sum_of(b));
    if (apart(home, home_of(b)) || is_revealed(home)) return plain;
    u64 lower = (home >> GENERATION_SHIFT << GENERATION_SHIFT) - (home >> SLOT_SHIFT >= FIRST_STACK_SLOT ? NATIVE_STACK_ADDRESS : NATIVE_DATA_ADDRESS);
    u64 native = order(sum_of(a) - lower, sum_of(b) - lower);
    if (native != plain) learn(home, MISLED);
    return native;
}

/* A comparison that came out as `plain`. `holds` has a bit for each order in which it is true. */
INLINE _Bool cordon_compare(_Bool plain, u32 holds, void *a, void *b) {
    if (!cordon_thorough || LIKELY(!cordon_state.fars_made) || !(is_far((u64)a) || is_far((u64)b))) return plain;
    return holds >> far_order((u64)a, (u64)b) & 1;
}
