/* The checks on loads, stores and ranges, and the arithmetic that must behave as on x86-64. */

/* Returns whether an access is inside the object of `base`. The first form applies to a constant
 * offset, as for a struct's field, and leaves only two comparisons with constants. It is the same
 * test as the second form, since such small numbers cannot overflow. */
static INLINE int is_inside(u64 base, u64 pointer, u64 size) {
    int64_t offset = base - object_of(base)->start, step = pointer - base;
    if (__builtin_constant_p(step + size) && step == (int32_t)step && size - 1 < INT32_MAX)
        return offset >= -step && (int64_t)(size_of(base) - (u64)offset) >= step + (int64_t)size;
    return fits(pointer - object_of(base)->start, size, size_of(base));
}

static INLINE int allows(u64 base, u64 pointer, u64 size, u32 access) {
    return is_inside(base, pointer, size) && (!(access & WRITE) || writable(base));
}

/* The slow path of cordon_check. The access may still be valid: an index may bring a distant
 * pointer back to its object, or lead to another object as `old[new - old]` does. */
static void *check_slowly(u64 base, u64 pointer, u64 size, u32 access) {
    u64 sum = sum_of(base) + (pointer - base), provenance = provenance_of(base);
    if (tags_differ(provenance, sum) && (moves_between_objects(provenance, sum) || (cordon_state.restarts && is_address(sum))))
        provenance = sum;
    if (allows(provenance, sum, size, access)) return address_of(sum);
    return rule_out_native_pointer(provenance, sum, size), cordon_fault(provenance, sum, size, access);
}

/* Checks an access at `pointer`, and returns the address at which to make it. `base` is the pointer
 * that was indexed. It identifies the object even if the index is so large that it changes the
 * slot, and it lets a loop over an array look the object up only once. */
INLINE void *cordon_check(void *base, void *pointer, u64 size, u32 access, char *redirected) {
    *redirected = 1;
    if (LIKELY(allows((u64)base, (u64)pointer, size, access)))
        return unpoisoned((u64)pointer, size) == size
            ? *redirected = 0, address_of((u64)pointer)
            : report_poison((u64)pointer, size, access);
    return give_up_if_quick(), check_slowly((u64)base, (u64)pointer, size, access);
}

/* Checks an access that names its variable. The optimizer removes most of these checks. */
INLINE void *cordon_check_variable(char *variable, u64 room, u32 label, void *offset, u64 size, u32 access, char *redirected) {
    if (LIKELY(fits((u64)offset, size, room))) return *redirected = 0, variable + (u64)offset;
    give_up_if_quick(), rule_out_short_offset((u64)variable, room, label, (int64_t)offset, size);
    return *redirected = 1, cordon_overrun(variable, room, label, (u64)offset, size, access);
}

/* Called after each store. The optimizer moves this onto the path of the failed check. */
INLINE void cordon_stored(char *redirected) {
    if (cordon_thorough && !LIKELY(!*redirected)) cordon_commit_store();
}

INLINE void cordon_check_callee(void *function, u32 access) {
    if (LIKELY((u64)function - FIRST_CALLEE < CALLEE_BYTES * cordon_callees && (u64)function % CALLEE_BYTES == 0)) return;
    cordon_fault((u64)function, (u64)function, 1, access | CALL);
    cordon_exit();
}

/* Called when a function is called as one of another type. See `Structs` in instrument/syntax.rs. */
INLINE void cordon_check_structs(u64 passed, u64 taken) {
    if (passed != taken) cordon_diverge("a call through a cast that turns a struct into another kind of value");
}

/* The engine gives every NaN the same bits. x86-64 passes on an operand that is a NaN, and otherwise
 * makes a negative one. */
#define RESULT(Real, Bits, quiet) \
    INLINE Real cordon_##Real##_result(Real result, Real a, Real b) { \
        if (LIKELY(result == result)) return result; \
        Bits bits = a != a ? __builtin_bit_cast(Bits, a) : b != b ? __builtin_bit_cast(Bits, b) : -(quiet); \
        return __builtin_bit_cast(Real, bits | (quiet)); \
    }
RESULT(float, u32, 1u << 22)
RESULT(double, u64, 1ull << 51)

INLINE double cordon_float_to_double(float x) {
    u64 bits = __builtin_bit_cast(u32, x);
    return LIKELY(x == x) ? x : __builtin_bit_cast(double, bits >> 31 << 63 | 0xfffull << 51 | bits << 29);
}
INLINE float cordon_double_to_float(double x) {
    u64 bits = __builtin_bit_cast(u64, x);
    return LIKELY(x == x) ? (float)x : __builtin_bit_cast(float, (u32)(bits >> 63 << 31 | 0x1ff << 22 | (bits >> 29 & 0x3fffff)));
}

INLINE void cordon_divide(_Bool traps, u32 access) {
    if (!LIKELY(!traps)) cordon_misuse(DIVISION, access >> SITE_SHIFT);
}

/* These convert a number that does not fit as x86-64 does. WebAssembly would saturate instead. */
INLINE int32_t cordon_to_i32(double x) { return __builtin_fabs(x) < 0x1p31 ? (int32_t)x : INT32_MIN; }
INLINE int64_t cordon_to_i64(double x) { return __builtin_fabs(x) < 0x1p63 ? (int64_t)x : INT64_MIN; }
INLINE int64_t cordon_to_u64(double x) { return cordon_to_i64(x) | (cordon_to_i64(x - 0x1p63) & cordon_to_i64(x) >> 63); }

/* Multiplies 128-bit numbers. WebAssembly has no such instruction, and cryptographic code needs too
 * many products to call the host for each. */
INLINE __uint128_t cordon_multiply(__uint128_t a, __uint128_t b) {
    u64 a0 = (u32)a, a1 = (u64)a >> 32, b0 = (u32)b, b1 = (u64)b >> 32;
    u64 first = a1 * b0 + (a0 * b0 >> 32), second = a0 * b1 + (u32)first;
    u64 high = a1 * b1 + (first >> 32) + (second >> 32) + (u64)(a >> 64) * (u64)b + (u64)a * (u64)(b >> 64);
    return (__uint128_t)high << 64 | (u64)a * (u64)b;
}

INLINE size_t cordon_room(const void *pointer) {
    struct object *object = object_of((u64)pointer);
    u64 offset = (u64)pointer - object->start;
    return offset < object->size ? object->size - offset : 0;
}

static __attribute__((noinline, cold)) void report_range(u64 provenance, u64 sum, u64 size, u32 access) {
    rule_out_native_pointer(provenance, sum, size), cordon_fault(provenance, sum, size, access);
}

/* Checks a range, and reports it if it is not wholly valid. Returns how many of its first bytes
 * are. */
static INLINE u64 check_range(const void *pointer, u64 size, u32 access) {
    u64 room = (access & WRITE) && !writable((u64)pointer) ? 0 : cordon_room(pointer);
    access |= RANGE | IN_HELPER;
    cordon_trace(size);
    if (LIKELY(size <= room) && unpoisoned((u64)pointer, size) == size) return size;
    give_up_if_quick();
    if (size <= room) report_poison((u64)pointer, size, access);
    else report_range(provenance_of((u64)pointer), sum_of((u64)pointer), size, access);
    return unpoisoned((u64)pointer, size < room ? size : room);
}

void cordon_read(const void *from, size_t size) { check_range(from, size, 0); }

/* Checks a range that is known to be inside its object, but may be poisoned. */
INLINE void cordon_read_inside(const void *from, size_t size) {
    if (has_shadow((u64)from)) cordon_read(from, size);
}

/* Fills a range. The engine's own fill is a call out of the module, which is too slow for short
 * ranges. */
static INLINE void fill(char *to, int byte, u64 size) {
    if (size - 8 > 56) return (void)__builtin_memset(to, byte, size);
    for (u64 done = 0; done < size - 8; done += 8) __builtin_memset(to + done, byte, 8);
    __builtin_memset(to + size - 8, byte, 8);
}

/* Traces the bytes of a word that a search compares with `byte`. */
static INLINE void trace_searched(u64 word, uint8_t byte, u64 left) {
    u64 ones = 0x0101010101010101, other = word ^ ones * byte, found = (other - ones) & ~other & ones << 7;
    cordon_trace(word & (found ^ (found - 1)) & ~0ull >> (64 - 8 * least(left, 8)));
}

/* Returns the index of the first `byte` among `size` bytes that are known to be readable, or
 * `size`. */
INLINE size_t cordon_find(const void *from, int byte, size_t size) {
    const u64 ones = 0x0101010101010101;
    for (u64 done = 0, word; done < size; done += 8) {
        __builtin_memcpy(&word, address_of((u64)from + done), 8);
        word = cordon_marks_apply(word, 1, cordon_marks_at((char *)from + done, 8, word));
        if (cordon_thorough && byte) trace_searched(word, byte, size - done);
        word ^= ones * (uint8_t)byte;
        if (!(word = (word - ones) & ~word & ones << 7)) continue;
        done += __builtin_ctzll(word) / 8;
        return done < size ? done : size;
    }
    return size;
}

void cordon_fill(void *to, int byte, size_t size) {
    u64 room = check_range(to, size, WRITE);
    if (cordon_thorough && room < size) cordon_transfer((u64)to, room, 0, 0, byte, size);
    else if (size) fill(address_of((u64)to), byte, size), cordon_marks_clear(to, size);
}

/* Has the host copy a range that is not all ordinary memory. The host clears the marks of what it writes. */
static void transfer(void *to, u64 room, const void *from, u64 readable, u64 size) {
    u64 both = least(least(room, readable), size);
    cordon_transfer((u64)to, room, (u64)from, readable, 0, size);
    if (both) cordon_marks_copy(to, from, both);
}

void cordon_copy_unchecked(void *to, const void *from, size_t size) {
    if (cordon_thorough) transfer(to, cordon_room(to), from, cordon_room(from), size);
}

void cordon_copy(void *to, const void *from, size_t size, int may_overlap) {
    u64 target = (u64)to, source = (u64)from;
    u64 readable = check_range(from, size, 0), room = check_range(to, size, WRITE), both = least(readable, room);
    if (!may_overlap && target != source && (target - source < both || source - target < both))
        cordon_misuse(OVERLAP, target);
    if (cordon_thorough && both < size) transfer(to, room, from, readable, size);
    else if (size) __builtin_memmove(address_of(target), address_of(source), size), cordon_marks_copy(to, from, size);
    /* Many harnesses parse a private copy of the request. Such a copy is treated as the request
     * when a bug is named. */
    if (cordon_thorough && room && source == request && size == request_size) {
        struct object *object = object_of(target);
        u64 slot = target >> SLOT_SHIFT;
        int on_heap = slot >= cordon_static_slots && slot < FIRST_STACK_SLOT;
        if (on_heap && !(object->label & CONSTANT_SIZE) && object->size - size <= 16) object->label |= REQUEST;
    }
}
