/* The arithmetic of `long double`, which on x86-64 has a 64-bit mantissa and a 15-bit exponent.
 * WebAssembly has no such type, so instrument/long_double.rs turns each operation into a call of
 * one of these. Nothing here may compute with a `long double` itself. */

typedef __uint128_t u128;
enum { X87_BIAS = 16383, X87_TOP = 0x7fff };
enum { BELOW = 1, EQUAL = 2, ABOVE = 4, UNORDERED = 8 };
union x87 { long double value; struct { u64 mantissa; uint16_t biased : 15, negative : 1; }; };

static INLINE long double x87_of(int negative, int biased, u64 mantissa) {
    return (union x87){.mantissa = mantissa, .biased = biased, .negative = negative}.value;
}
static INLINE long double x87_infinity(int negative) { return x87_of(negative, X87_TOP, 1ull << 63); }
static INLINE long double x87_invalid(void) { return x87_of(1, X87_TOP, 3ull << 62); }
static INLINE int x87_is_nan(union x87 x) { return x.biased == X87_TOP && x.mantissa << 1; }
/* Returns the power of two by which the mantissa is to be multiplied. */
static INLINE long x87_power(union x87 x) { return (x.biased ? x.biased : 1) - X87_BIAS - 63; }
static INLINE int bit_length(u128 n) { return n >> 64 ? 128 - __builtin_clzll(n >> 64) : n ? 64 - __builtin_clzll(n) : 0; }

/* Divides by a power of two, and rounds a tie to the even result. */
static u128 shift_rounded(u128 n, long places) {
    cordon_spend(16);
    if (places <= 0) return n << -places;
    if (places > 128) return 0;
    u128 halves = n >> (places - 1), kept = halves >> 1;
    return kept + (halves & 1 && (kept & 1 || halves << (places - 1) != n));
}

long double cordon_x87_round(int negative, u128 mantissa, long power) {
    if (!mantissa) return x87_of(negative, 0, 0);
    long biased = power + bit_length(mantissa) - 1 + X87_BIAS;
    if (biased < 1) biased = 1;
    mantissa = shift_rounded(mantissa, biased - X87_BIAS - 63 - power);
    if (mantissa >> 64) mantissa >>= 1, biased++;
    return biased >= X87_TOP ? x87_infinity(negative) : x87_of(negative, mantissa >> 63 ? biased : 0, mantissa);
}

u64 cordon_x87_mantissa(long double value) { return (union x87){value}.mantissa; }
long cordon_x87_power(long double value) { return x87_power((union x87){value}); }

long double cordon_x87_fneg(long double value) {
    union x87 x = {value};
    return x87_of(!x.negative, x.biased, x.mantissa);
}

long double cordon_x87_fadd(long double first, long double second) {
    union x87 a = {first}, b = {second};
    if (x87_is_nan(a) || x87_is_nan(b)) return x87_is_nan(a) ? first : second;
    if (a.biased < b.biased || (a.biased == b.biased && a.mantissa < b.mantissa)) a.value = second, b.value = first;
    if (a.biased == X87_TOP) return b.biased == X87_TOP && a.negative != b.negative ? x87_invalid() : a.value;
    u64 gap = least(x87_power(a) - x87_power(b), 127);
    u128 larger = (u128)a.mantissa << 63, whole = (u128)b.mantissa << 63, smaller = whole >> gap;
    smaller |= smaller << gap != whole;
    u128 sum = a.negative == b.negative ? larger + smaller : larger - smaller;
    return cordon_x87_round(sum ? a.negative : a.negative && b.negative, sum, x87_power(a) - 63);
}

long double cordon_x87_fsub(long double a, long double b) {
    return cordon_x87_fadd(a, x87_is_nan((union x87){b}) ? b : cordon_x87_fneg(b));
}

long double cordon_x87_fmul(long double first, long double second) {
    union x87 a = {first}, b = {second};
    int negative = a.negative != b.negative;
    if (x87_is_nan(a) || x87_is_nan(b)) return x87_is_nan(a) ? first : second;
    if (a.biased == X87_TOP || b.biased == X87_TOP) return a.mantissa && b.mantissa ? x87_infinity(negative) : x87_invalid();
    return cordon_x87_round(negative, cordon_multiply(a.mantissa, b.mantissa), x87_power(a) + x87_power(b));
}

long double cordon_x87_fdiv(long double first, long double second) {
    union x87 a = {first}, b = {second};
    int negative = a.negative != b.negative;
    if (x87_is_nan(a) || x87_is_nan(b)) return x87_is_nan(a) ? first : second;
    if ((a.biased == X87_TOP && b.biased == X87_TOP) || !(a.mantissa | b.mantissa)) return x87_invalid();
    if (a.biased == X87_TOP || !b.mantissa) return x87_infinity(negative);
    if (b.biased == X87_TOP || !a.mantissa) return x87_of(negative, 0, 0);
    int up = __builtin_clzll(a.mantissa), down = __builtin_clzll(b.mantissa);
    u128 dividend = (u128)(a.mantissa << up) << 64, divisor = b.mantissa << down, rest = dividend % divisor << 8;
    u128 quotient = dividend / divisor << 8 | rest / divisor | (rest % divisor != 0);
    return cordon_x87_round(negative, quotient, x87_power(a) - up - x87_power(b) + down - 72);
}

/* `holds` has a bit for each ordering for which the comparison is true. */
_Bool cordon_x87_fcmp(long double first, long double second, u32 holds) {
    union x87 a = {first}, b = {second};
    __int128 x = (u128)a.biased << 64 | a.mantissa, y = (u128)b.biased << 64 | b.mantissa;
    x = a.negative ? -x : x, y = b.negative ? -y : y;
    cordon_trace(a.mantissa - b.mantissa);
    return holds & (x87_is_nan(a) || x87_is_nan(b) ? UNORDERED : x < y ? BELOW : x > y ? ABOVE : EQUAL);
}

/* `classes` has the bits of LLVM's `is.fpclass`: two for NaNs, and then eight from minus to plus
 * infinity. */
_Bool cordon_x87_is_class(long double value, u32 classes) {
    union x87 x = {value};
    int size = x.biased == X87_TOP ? 3 : x.biased ? 2 : x.mantissa != 0;
    return classes >> (x87_is_nan(x) ? x.mantissa >> 62 & 1 : x.negative ? 5 - size : 6 + size) & 1;
}

long double cordon_x87_sitofp(__int128 n) { return cordon_x87_round(n < 0, n < 0 ? -n : n, 0); }
long double cordon_x87_uitofp(u128 n) { return cordon_x87_round(0, n, 0); }

/* Converts to a signed integer of so many bits. A number that does not fit gives the least. */
u128 cordon_x87_fptosi(long double value, u32 bits) {
    union x87 x = {value};
    long power = x87_power(x);
    if (power + 64 >= bits) return -((u128)1 << (bits - 1));
    u128 whole = power >= 0 ? (u128)x.mantissa << power : power > -64 ? x.mantissa >> -power : 0;
    return x.negative ? -whole : whole;
}

/* The compiler converts to a wider signed integer, or takes off the top bit and puts it back. */
u128 cordon_x87_fptoui(long double value, u32 bits) {
    if (bits < 64) return cordon_x87_fptosi(value, 2 * bits);
    long double top = cordon_x87_round(0, 1, bits - 1);
    if (!cordon_x87_fcmp(value, top, EQUAL | ABOVE)) return cordon_x87_fptosi(value, bits);
    return cordon_x87_fptosi(cordon_x87_fsub(value, top), bits) ^ (u128)1 << (bits - 1);
}

long double cordon_x87_fpext(double value) {
    u64 bits = __builtin_bit_cast(u64, value), biased = bits >> 52 & 2047, fraction = bits << 12 >> 12;
    if (biased == 2047) return x87_of(bits >> 63, X87_TOP, 1ull << 63 | fraction << 11);
    return cordon_x87_round(bits >> 63, fraction | (u64)(biased != 0) << 52, (biased ? biased : 1) - 1075);
}

/* Returns the bits of the nearest number that has so many bits of fraction and of exponent. */
static u64 x87_narrow(long double value, int fraction, int exponent) {
    union x87 x = {value};
    long top = (1 << exponent) - 1, biased = x.biased - X87_BIAS + top / 2;
    u64 sign = (u64)x.negative << (fraction + exponent), infinity = (u64)top << fraction;
    if (biased >= top) return sign | infinity | (u64)x87_is_nan(x) << (fraction - 1);
    if (biased < 1) biased = 1;
    return sign | (((biased - 1) << fraction) + shift_rounded(x.mantissa, biased - top / 2 - fraction - x87_power(x)));
}
double cordon_x87_to_double(long double value) { return __builtin_bit_cast(double, x87_narrow(value, 52, 11)); }
float cordon_x87_to_float(long double value) { return __builtin_bit_cast(float, (u32)x87_narrow(value, 23, 8)); }
