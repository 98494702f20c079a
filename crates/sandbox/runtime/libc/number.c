/* Parsing numbers, and the mathematical functions that take pointers. The host computes the
 * others. */
#include <cordon.h>
#include <ctype.h>
#include <errno.h>
#include <float.h>
#include <inttypes.h>
#include <limits.h>
#include <math.h>
#include <stdlib.h>
#include <string.h>

static unsigned digit(int c) { return isdigit(c) ? c - '0' : isalpha(c) ? (c | 32) - 'a' + 10 : 99; }

/* Reads a byte that AddressSanitizer does not check. Outside an object it is no fault, but the
 * guard must learn that its value is unknown. */
static int unseen(const char *s) {
    cordon_suppress_reports(1);
    int byte = *s;
    return cordon_suppress_reports(-1), byte;
}

static unsigned long integer(const char *text, char **end, int base, int is_signed) {
    const char *s = text;
    if (base < 0 || base == 1 || base > 36) return errno = EINVAL, 0;
    while (isspace(*s)) s++;
    int negative = *s == '-', overflow = 0;
    if (negative || *s == '+') s++;
    if ((!base || base == 16) && *s == '0' && (s[1] | 32) == 'x' && isxdigit(unseen(s + 2)))
        s += 2, base = 16;
    if (!base) base = *s == '0' ? 8 : 10;
    unsigned long value = 0, limit = is_signed ? (unsigned long)LONG_MAX + negative : ULONG_MAX;
    const char *first = s;
    for (unsigned next; (next = digit(*s)) < base; s++) {
        overflow |= value >> 56 && value > (limit - next) / base;
        value = value * base + next;
    }
    if (end) *end = (char *)(s == first ? text : s);
    if (overflow) return errno = ERANGE, limit;
    return negative ? -value : value;
}

#define INTEGER(Type, name, is_signed) \
    Type name(const char *text, char **end, int base) { return integer(text, end, base, is_signed); }
INTEGER(long, strtol, 1)
INTEGER(long long, strtoll, 1)
INTEGER(intmax_t, strtoimax, 1)
INTEGER(unsigned long, strtoul, 0)
INTEGER(unsigned long long, strtoull, 0)
INTEGER(uintmax_t, strtoumax, 0)
int atoi(const char *text) { return strtol(text, 0, 10); }
long atol(const char *text) { return strtol(text, 0, 10); }
long long atoll(const char *text) { return strtol(text, 0, 10); }

static int skip_word(const char **s, const char *word) {
    size_t n = strlen(word);
    return !strncasecmp(*s, word, n) ? (*s += n, 1) : 0;
}

static const char *skip_exponent(const char *s, int letter) {
    if ((*s | 32) != letter) return s;
    const char *digits = s + 1 + (s[1] == '-' || s[1] == '+');
    while (isdigit(*digits)) s = ++digits;
    return s;
}

static double not_a_number(const char **text) {
    const char *s = *text;
    if (*s != '(') return NAN;
    for (s++; isalnum(*s) || *s == '_';) s++;
    if (*s == ')') *text = s + 1;
    return NAN;
}

static double magnitude(const char **text) {
    const char *first = *text, *s = first;
    if (isalpha(*s))
        return skip_word(text, "inf") ? (skip_word(text, "inity"), INFINITY) : skip_word(text, "nan") ? not_a_number(text) : 0;
    int hex = *s == '0' && (s[1] | 32) == 'x' && isxdigit(s[2 + (s[2] == '.')]);
    int digits = 0, point = 0, places = 0;
    double value = 0;
    /* Most numbers are short and whole, and need no floating point. */
    for (unsigned long whole = 0; s - first < 16; whole = whole * 10 + *s++ - '0') {
        int next = *s;
        if (isdigit(next)) continue;
        if (next != '.' && !isalpha(next)) return *text = s, whole;
        break;
    }
    for (s = first + 2 * hex; digit(*s) < (hex ? 16 : 10) || (*s == '.' && !point); s++)
        if (*s == '.') point = 1;
        else digits++, places += point, value = value * (hex ? 16 : 10) + digit(*s);
    if (!digits) return 0;
    *text = skip_exponent(s, hex ? 'p' : 'e');
    if (!hex && *text == s && !places && digits < 16) return value;
    int nonzero = value != 0;
    if (hex && digits > 14) cordon_diverge("a hexadecimal fraction of more than 14 digits");
    if (hex) value = ldexp(value, (*text == s ? 0 : fmax(-9999, fmin(9999, cordon_parse_double(s + 1, *text - s - 1)))) - 4 * places);
    else value = cordon_parse_double(first, *text - first);
    if (hex && value && value < DBL_MIN) cordon_diverge("a hexadecimal fraction that is not normal");
    if (isinf(value) || (nonzero && value < DBL_MIN)) errno = ERANGE;
    return value;
}

/* AddressSanitizer does not check these reads. */
double strtod(const char *text, char **end) {
    const char *s = text;
    cordon_suppress_reports(1);
    while (isspace(*s)) s++;
    int negative = *s == '-';
    const char *first = s += negative || *s == '+';
    double value = magnitude(&s);
    cordon_suppress_reports(-1);
    if (end) *end = (char *)(s == first ? text : s);
    return negative && s != first ? -value : value;
}
float strtof(const char *text, char **end) {
    double value = strtod(text, end);
    float narrow = value;
    if (narrow != value && (isinf(narrow) || fabsf(narrow) < FLT_MIN)) errno = ERANGE;
    /* A number that was rounded to halfway between two floats must not be rounded again. */
    if (narrow != value && !(__builtin_bit_cast(uint64_t, value) << 36)) return __cordon_parse_long_double(text, 0, 1);
    return narrow;
}
double strtod_l(const char *text, char **end, locale_t locale) { return strtod(text, end); }
double atof(const char *text) { return strtod(text, 0); }

int abs(int n) { return n < 0 ? -n : n; }
long labs(long n) { return n < 0 ? -n : n; }
long long llabs(long long n) { return labs(n); }
intmax_t imaxabs(intmax_t n) { return labs(n); }
div_t div(int a, int b) { return (div_t){a / b, a % b}; }
ldiv_t ldiv(long a, long b) { return (ldiv_t){a / b, a % b}; }
lldiv_t lldiv(long long a, long long b) { return (lldiv_t){a / b, a % b}; }

/* Each of these is one WebAssembly instruction, which is cheaper than a call to the host. */
#define INSTRUCTION(name) \
    double name(double x) { return __builtin_##name(x); } \
    float name##f(float x) { return __builtin_##name##f(x); }
INSTRUCTION(fabs)
INSTRUCTION(floor)
INSTRUCTION(ceil)
INSTRUCTION(trunc)
INSTRUCTION(rint)
INSTRUCTION(nearbyint)

/* Sets errno as glibc does, given a result, its arguments, and whether it can be too small to hold. */
static double with_errno(double result, double x, double y, int can_underflow) {
    if (isnan(result) && !isnan(x) && !isnan(y)) errno = EDOM;
    if (isfinite(x) && isfinite(y) && (isinf(result) || (can_underflow && !result))) errno = ERANGE;
    return result;
}

double sqrt(double x) { return with_errno(__builtin_sqrt(x), x, 0, 0); }
float sqrtf(float x) { return with_errno(__builtin_sqrtf(x), x, 0, 0); }

size_t __cordon_exponent(double value) {
    union { double value; uint64_t bits; } number = {value};
    return value && isfinite(value) ? labs((long)(number.bits >> 52 & 2047) - 1023) : 0;
}

/* These wrap the host's functions, which it also supplies under a second name. A remainder takes
 * time for each bit between its operands, and a sine for each bit of a large angle. */
#define SIGNED_AS(Real, name, can_underflow, makes_positive) \
    Real cordon_math_##name(Real); \
    Real name(Real x) { \
        cordon_spend(8 + __cordon_exponent(x) / 4); \
        Real result = with_errno(cordon_math_##name(x), x, 0, can_underflow); \
        return makes_positive && isnan(result) && !isnan(x) ? NAN : result; \
    }
/* For an argument outside their domain, most of glibc's functions return a negative NaN. */
#define UNARY_AS(...) SIGNED_AS(__VA_ARGS__, 0)
#define POSITIVE_AS(...) SIGNED_AS(__VA_ARGS__, 1)
#define BINARY_AS(Real, name, can_underflow) \
    Real cordon_math_##name(Real, Real); \
    Real name(Real x, Real y) { \
        cordon_spend(8 + __cordon_exponent(x) + __cordon_exponent(y)); \
        return with_errno(cordon_math_##name(x, y), x, y, can_underflow); \
    }
#define MAY_FAIL(ARITY, name, can_underflow) ARITY##_AS(double, name, can_underflow) ARITY##_AS(float, name##f, can_underflow)
MAY_FAIL(POSITIVE, acos, 0) MAY_FAIL(POSITIVE, asin, 0) MAY_FAIL(UNARY, acosh, 0) MAY_FAIL(UNARY, atanh, 0)
MAY_FAIL(UNARY, cos, 0) MAY_FAIL(UNARY, sin, 0) MAY_FAIL(UNARY, tan, 0) MAY_FAIL(UNARY, cosh, 0) MAY_FAIL(UNARY, sinh, 0)
MAY_FAIL(UNARY, exp, 1) MAY_FAIL(UNARY, exp2, 1) MAY_FAIL(UNARY, exp10, 1) MAY_FAIL(UNARY, expm1, 0)
MAY_FAIL(UNARY, log, 0) MAY_FAIL(UNARY, log2, 0) MAY_FAIL(POSITIVE, log10, 0) MAY_FAIL(UNARY, log1p, 0)
MAY_FAIL(UNARY, lgamma, 0) MAY_FAIL(POSITIVE, tgamma, 1)
MAY_FAIL(BINARY, pow, x != 0) MAY_FAIL(BINARY, fmod, 0) MAY_FAIL(BINARY, remainder, 0) MAY_FAIL(BINARY, hypot, 0)

void sincos(double x, double *sine, double *cosine) { *sine = sin(x), *cosine = cos(x); }

#define ANY_PRECISION(Real, f) \
    long lrint##f(Real x) { return rint(x); } \
    long long llrint##f(Real x) { return rint(x); } \
    long lround##f(Real x) { return round(x); } \
    long long llround##f(Real x) { return round(x); } \
    Real nan##f(const char *payload) { return NAN; } \
    Real scalbn##f(Real x, int power) { return ldexp(x, power); } \
    Real modf##f(Real x, Real *whole) { return *whole = trunc(x), copysign(isinf(x) ? 0 : x - *whole, x); } \
    Real frexp##f(Real x, int *power) { return *power = x && isfinite(x) ? ilogb(x) + 1 : 0, ldexp(x, -*power); }
ANY_PRECISION(double, )
ANY_PRECISION(float, f)
