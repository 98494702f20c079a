/* The library's functions for `long double`. Those that could not give glibc's precision end the
 * replay. */
#include <cordon.h>
#include <ctype.h>
#include <errno.h>
#include <float.h>
#include <locale.h>
#include <math.h>
#include <stdlib.h>
#include <string.h>

/* ---- Exact conversions between binary and decimal ---- */

/* The number is its digits, of which the least comes first, times ten to the power `exponent`. */
struct decimal { char *digits; long count, exponent; };

/* Multiplies by a power of two, which may add `labs(power)` digits. */
static void scale(struct decimal *number, long power) {
    if (power < 0) number->exponent += power;
    for (long left = labs(power), at; left;) {
        uint64_t factor = 1, carry = 0;
        for (; left && !(factor >> 57); left--) factor *= power < 0 ? 5 : 2;
        for (at = 0; at < number->count || carry; at++, carry /= 10) {
            if (at < number->count) carry += number->digits[at] * factor;
            number->digits[at] = carry % 10;
        }
        number->count = at;
    }
}

static int digit_at(struct decimal *number, long place) {
    size_t at = place - number->exponent;
    return at < number->count ? number->digits[at] : 0;
}
static long top_place(struct decimal *number) { return number->count ? number->exponent + number->count - 1 : 0; }
static int has_digits_below(struct decimal *number, long place) {
    for (long at = 0; at < number->count && number->exponent + at < place; at++)
        if (number->digits[at]) return 1;
    return 0;
}

/* Drops the digits below a place, and rounds a tie to the even result. */
static void round_at(struct decimal *number, long place) {
    int next = digit_at(number, place - 1);
    int carry = next > 5 || (next == 5 && (digit_at(number, place) % 2 || has_digits_below(number, place - 1)));
    long dropped = place - number->exponent;
    if (dropped <= 0) return;
    if (dropped > number->count) dropped = number->count;
    number->digits += dropped, number->count -= dropped, number->exponent = place;
    for (long at = 0; carry; at++) {
        if (at == number->count) number->digits[number->count++] = 0;
        carry = ++number->digits[at] == 10, number->digits[at] %= 10;
    }
}

/* Writes the digits from one place down to another, with a point after the place `units`. */
static char *put_digits(char *to, struct decimal *number, long first, long units, long last, int keeps_point) {
    for (long place = first; place >= last; place--) {
        *to++ = '0' + digit_at(number, place);
        if (place == units && (place > last || keeps_point)) *to++ = '.';
    }
    return to;
}

char *__cordon_print_long_double(long double value, int letter, long precision, int alternate) {
    long power = cordon_x87_power(value), style = letter | 32;
    uint64_t mantissa = cordon_x87_mantissa(value);
    if (style == 'a') cordon_diverge("printing a long double in hexadecimal");
    if (precision < 0) precision = 6;
    if (!mantissa) power = 0;
    char *digits = cordon_allocate(labs(power) + 24, 0), *text = cordon_allocate(labs(power) + precision + 32, 0), *end;
    struct decimal number = {digits};
    for (; mantissa; mantissa /= 10) digits[number.count++] = mantissa % 10;
    scale(&number, power);
    if (style == 'g' && precision) precision--;
    round_at(&number, (style == 'f' ? 0 : top_place(&number)) - precision);
    long top = top_place(&number), last = (style == 'f' ? 0 : top) - precision;
    int is_plain = style == 'f' || (style == 'g' && top >= -4 && top <= precision);
    long units = is_plain ? 0 : top;
    while (style == 'g' && !alternate && last < units && !digit_at(&number, last)) last++;
    end = put_digits(text, &number, top > units ? top : units, units, last, alternate);
    if (!is_plain) {
        *end++ = letter == style ? 'e' : 'E', *end++ = top < 0 ? '-' : '+';
        for (long unit = 1000; unit; unit /= 10)
            if (labs(top) >= unit || unit <= 10) *end++ = '0' + labs(top) / unit % 10;
    }
    return *end = 0, cordon_release(digits), text;
}

/* Reads an exponent such as "e-12". It stops counting far beyond any that could matter. */
static long read_exponent(const char *s, const char *end) {
    long size = 0, sign = s + 1 < end && s[1] == '-' ? -1 : 1;
    for (; s < end; s++)
        if (isdigit(*s) && size < 1l << 40) size = size * 10 + *s - '0';
    return sign * size;
}

/* These return the leading bits of a number, and the power of two by which to multiply them. The
 * last bit is set if any after it would be. */
static __uint128_t read_hexadecimal(const char *s, const char *end, long *power) {
    __uint128_t bits = 0;
    for (int is_fraction = 0; s < end && (*s | 32) != 'p'; s++) {
        if (*s == '.') is_fraction = 1;
        else bits = bits << 4 | (isdigit(*s) ? *s - '0' : (*s | 32) - 'a' + 10), *power -= 4 * is_fraction;
    }
    return *power += read_exponent(s, end), bits;
}

static __uint128_t read_decimal(const char *first, const char *end, long *power) {
    const char *s = first;
    while (s < end && (*s | 32) != 'e') s++;
    struct decimal number = {cordon_allocate(s - first, 0), 0, read_exponent(s, end)};
    while (s-- > first)
        if (*s == '.') number.exponent -= number.count;
        else number.digits[number.count++] = *s - '0';
    while (number.count && !number.digits[number.count - 1]) number.count--;
    long top = top_place(&number);
    __uint128_t bits = number.count != 0;
    *power = top * 3322 / 1000 - 100;
    if (bits && labs(top) < 5000) {
        number.digits = cordon_resize(number.digits, number.count + labs(*power));
        scale(&number, -*power), bits = 0;
        for (long place = top_place(&number); place >= 0; place--) bits = bits * 10 + digit_at(&number, place);
        bits |= has_digits_below(&number, 0);
    }
    return cordon_release(number.digits), bits;
}

long double __cordon_parse_long_double(const char *text, char **end, int keeps_odd) {
    int earlier = errno;
    char *after;
    double rough = strtod(text, &after);
    if (end) *end = after;
    errno = earlier;
    cordon_suppress_reports(1);
    while (text < after && (isspace(*text) || *text == '-' || *text == '+')) text++;
    int is_number = text < after && !isalpha(*text), is_hex = after - text > 2 && (text[1] | 32) == 'x';
    long power = 0;
    __uint128_t bits = !is_number ? 0 : is_hex ? read_hexadecimal(text + 2, after, &power) : read_decimal(text, after, &power);
    cordon_suppress_reports(-1);
    if (!bits) return rough;
    for (; keeps_odd && bits >> 64; power++) bits = bits >> 1 | (bits & 1);
    long double value = cordon_x87_round(0, bits, power);
    if (is_hex && value && value < LDBL_MIN) cordon_diverge("a hexadecimal fraction that is not normal");
    if (isinf(value) || value < LDBL_MIN) errno = ERANGE;
    return signbit(rough) ? -value : value;
}
long double strtold(const char *text, char **end) { return __cordon_parse_long_double(text, end, 0); }
long double strtold_l(const char *text, char **end, locale_t locale) { return strtold(text, end); }

/* ---- Mathematics ---- */

long double fabsl(long double x) { return signbit(x) ? -x : x; }
long double copysignl(long double x, long double sign) { return !signbit(x) == !signbit(sign) ? x : -x; }
long double fminl(long double x, long double y) { return x < y || isnan(y) ? x : y; }
long double fmaxl(long double x, long double y) { return x > y || isnan(y) ? x : y; }
long double nanl(const char *payload) { return NAN; }

/* From 2^63 on, every number is whole. */
long double truncl(long double x) { return fabsl(x) < 0x1p63L ? copysignl((long)x, x) : x; }
long double rintl(long double x) { return fabsl(x) < 0x1p63L ? copysignl(fabsl(x) + 0x1p63L - 0x1p63L, x) : x; }
long double nearbyintl(long double x) { return rintl(x); }
long double floorl(long double x) { return truncl(x) > x ? truncl(x) - 1 : truncl(x); }
long double ceill(long double x) { return -floorl(-x); }
long double roundl(long double x) { return fabsl(x - truncl(x)) >= 0.5L ? truncl(x) + copysignl(1, x) : truncl(x); }
long lrintl(long double x) { return rintl(x); }
long long llrintl(long double x) { return rintl(x); }
long lroundl(long double x) { return roundl(x); }
long long llroundl(long double x) { return roundl(x); }
long double modfl(long double x, long double *whole) { return *whole = truncl(x), copysignl(isinf(x) ? 0 : x - *whole, x); }

long double ldexpl(long double x, int more) {
    if (!x || !isfinite(x)) return x;
    x = cordon_x87_round(!!signbit(x), cordon_x87_mantissa(x), cordon_x87_power(x) + more);
    if (!x || isinf(x)) errno = ERANGE;
    return x;
}
long double scalbnl(long double x, int more) { return ldexpl(x, more); }
long double frexpl(long double x, int *exponent) {
    *exponent = x && isfinite(x) ? cordon_x87_power(x) + 64 - __builtin_clzll(cordon_x87_mantissa(x)) : 0;
    return ldexpl(x, -*exponent);
}

static _Noreturn void needs_precision(void) { cordon_diverge("a mathematical function with the precision of a long double"); }

/* Programs scale by powers of two and small powers of ten, which are exact. */
long double powl(long double x, long double y) {
    if (y != truncl(y) || !(x == 2 ? fabsl(y) < 16000 : x == 10 && y >= 0 && y <= 27)) needs_precision();
    if (x == 2) return ldexpl(1, y);
    long double result = 1;
    for (int left = y; left--;) result *= x;
    return result;
}
long double fmodl(long double x, long double y) {
    if ((double)x != x || (double)y != y) needs_precision();
    return fmod(x, y);
}

#define STOPS(name) long double name##l(long double x) { needs_precision(); }
STOPS(sqrt) STOPS(cbrt) STOPS(exp) STOPS(exp2) STOPS(log) STOPS(log2) STOPS(log10)
STOPS(sin) STOPS(cos) STOPS(tan) STOPS(asin) STOPS(acos) STOPS(atan)
