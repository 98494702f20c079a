/* The printf family. Most output to a stream goes nowhere, but its arguments are still read. */
#include <cordon_files.h>
#include <ctype.h>
#include <errno.h>
#include <limits.h>
#include <math.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <wchar.h>

struct output { char *to; size_t room, length; FILE *stream; };
struct style { int left, zero, alternate, wide, narrow, extended, starred; long width, precision; const char *plus; };
/* `first` stays at the first argument, for formats such as "%2$s". */
struct arguments { va_list first; typeof(&(va_list){0}[0]) rest; };

static size_t space(struct output *out, size_t n) {
    size_t left = out->length < out->room ? out->room - out->length : 0;
    return n < left ? n : left;
}
static void put(struct output *out, const char *text, size_t n) {
    if (space(out, n)) memmove(out->to + out->length, text, space(out, n));
    if (out->stream) __cordon_put(out->stream, text, n);
    out->length += n;
}
static void pad(struct output *out, int c, long n) {
    if (n <= 0) return;
    if (space(out, n)) memset(out->to + out->length, c, space(out, n));
    if (out->stream) __cordon_pad(out->stream, c, n);
    out->length += n;
}

static void field(struct output *out, struct style *style, const char *prefix, long zeros, const char *text, long n) {
    long prefix_length = strlen(prefix), gap = style->width - prefix_length - zeros - n;
    if (!style->left && !style->zero) pad(out, ' ', gap);
    put(out, prefix, prefix_length);
    pad(out, '0', zeros + (!style->left && style->zero && gap > 0 ? gap : 0));
    put(out, text, n);
    if (style->left) pad(out, ' ', gap);
}

static void integer(struct output *out, struct style *style, int letter, unsigned long value) {
    int is_signed = letter == 'd' || letter == 'i', spare = style->wide ? 0 : 64 - (32 >> style->narrow);
    long least = style->precision < 0 ? 1 : style->precision, n = 0;
    unsigned base = letter == 'o' ? 8 : is_signed || letter == 'u' ? 10 : 16;
    /* An address must take as many digits as on a server. */
    if (style->wide && value >> 32 && cordon_is_printed_address(value, letter == 'p')) {
        value %= 1ul << NATIVE_ADDRESS_BITS;
        if (base == 16 && least < 12) least = 12;
    }
    value <<= spare;
    const char *prefix = !is_signed ? "" : (long)value < 0 ? "-" : style->plus;
    value = is_signed ? labs((long)value >> spare) : value >> spare;
    if (style->alternate && value && base == 16) prefix = letter == 'X' ? "0X" : "0x";
    char digits[24];
    for (; value; value /= base)
        digits[sizeof digits - ++n] = (letter == 'X' ? "0123456789ABCDEF" : "0123456789abcdef")[value % base];
    if (style->alternate && base == 8 && least <= n) least = n + 1;
    style->zero &= style->precision < 0;
    field(out, style, prefix, least > n ? least - n : 0, digits + sizeof digits - n, n);
}

static void real(struct output *out, struct style *style, int letter, double value) {
    char digits[1500], prefix[4];
    if (style->precision > 1100) cordon_diverge("printf with a precision over 1100");
    size_t n = cordon_print_double(digits, sizeof digits, fabs(value), letter, style->precision, style->alternate);
    cordon_spend((n > 24 ? 4 * n : 0) + __cordon_exponent(value) / 4);
    char *after_sign = stpcpy(prefix, signbit(value) ? "-" : style->plus);
    if ((letter | 32) == 'a' && isfinite(value)) strcpy(after_sign, letter == 'a' ? "0x" : "0X");
    style->zero &= isfinite(value);
    field(out, style, prefix, 0, digits, n);
}

static void long_real(struct output *out, struct style *style, int letter, long double value) {
    if (!isfinite(value) || style->precision > 1100) return real(out, style, letter, value);
    char *digits = __cordon_print_long_double(value, letter, style->precision, style->alternate);
    field(out, style, signbit(value) ? "-" : style->plus, 0, digits, strlen(digits));
    cordon_release(digits);
}

static void string(struct output *out, struct style *style, const char *text) {
    if (!text) text = style->precision < 6ul ? "" : "(null)";
    style->zero = 0;
    /* AddressSanitizer does not check "%.*s". Reading the terminator tells the guard if that is a guess. */
    cordon_suppress_reports(style->starred);
    size_t n = strnlen(text, style->precision);
    if (style->starred && n < (size_t)style->precision) (void)((const volatile char *)text)[n];
    field(out, style, "", 0, text, n);
    cordon_suppress_reports(-style->starred);
}

/* Returns whether the locale has these characters. */
static int wide_string(struct output *out, struct style *style, const wchar_t *text, size_t n) {
    char *narrowed = cordon_allocate(n, 0);
    size_t done = 0;
    while (done < n && wcrtomb(narrowed + done, text[done], 0) == 1) done++;
    style->zero = 0;
    if (done == n) field(out, style, "", 0, narrowed, n);
    return cordon_release(narrowed), done == n;
}

/* Reads the "2$" of a numbered argument. Returns 0 if there is none. */
static long position(const char **format) {
    char *end;
    long number = isdigit(**format) ? strtol(*format, &end, 10) : 0;
    return number && *end == '$' ? *format = end + 1, number : 0;
}

/* Returns the bits of an argument. Each fills 8 bytes, unless it is a long double. */
static unsigned long next_argument(va_list list, int is_real) {
    return is_real ? __builtin_bit_cast(unsigned long, va_arg(list, double)) : va_arg(list, unsigned long);
}
static unsigned long argument(struct arguments *arguments, long position, int is_real) {
    if (!position) return next_argument(arguments->rest, is_real);
    va_list list;
    va_copy(list, arguments->first);
    while (--position) __cordon_skip_argument(list);
    return next_argument(list, is_real);
}

static long double long_argument(struct arguments *arguments, long position) {
    if (position) cordon_diverge("printf with numbered arguments and a long double");
    return va_arg(arguments->rest, long double);
}

static long count(const char **format, struct arguments *arguments) {
    if (**format == '*') return ++*format, (int)argument(arguments, position(format), 0);
    return isdigit(**format) ? strtol(*format, (char **)format, 10) : 0;
}

static const char *read_style(const char *format, struct style *style, struct arguments *arguments) {
    *style = (struct style){.precision = -1, .plus = ""};
    for (;; format++)
        if (*format == '-') style->left = 1;
        else if (*format == '0') style->zero = 1;
        else if (*format == '#') style->alternate = 1;
        else if (*format == '+') style->plus = "+";
        else if (*format == ' ') style->plus = *style->plus ? style->plus : " ";
        else if (*format != '\'') break;
    style->width = count(&format, arguments);
    if (style->width < 0) style->left = 1, style->width = -style->width;
    if (*format == '.') {
        style->starred = *++format == '*';
        style->precision = count(&format, arguments);
        if (style->precision < 0) style->precision = -1;
    }
    style->extended = *format == 'L' || *format == 'q' || (*format == 'l' && format[1] == 'l');
    if (*format == 'h') style->narrow = 1 + (format[1] == 'h'), format += style->narrow;
    else if (*format && strchr("lLqjzt", *format)) style->wide = 1, format += 1 + (*format == 'l' && format[1] == 'l');
    return format;
}

/* Prints one conversion that takes an argument. Returns whether it could. */
static int convert(struct output *out, struct style *style, char letter, unsigned long bits) {
    union { unsigned long bits; double real; char *text; wchar_t *wide_text, wide; char byte; } value = {bits};
    if (letter == 'C' || letter == 'S') style->wide = 1, letter |= 32;
    if (letter == 'p') style->wide = style->alternate = 1;
    if (letter == 's' && style->wide && bits) return wide_string(out, style, value.wide_text, wcsnlen(value.wide_text, style->precision));
    if (letter == 'c' && style->wide) return wide_string(out, style, &value.wide, 1);
    if (letter == 's') string(out, style, value.text);
    else if (letter == 'p' && !bits) style->precision = -1, string(out, style, "(nil)");
    else if (strchr("duixXop", letter)) integer(out, style, letter, bits);
    else if (strchr("fFeEgGaA", letter)) real(out, style, letter, value.real);
    else if (letter == 'c') style->zero = 0, field(out, style, "", 0, &value.byte, 1);
    else if (letter == 'n') memcpy(value.text, &out->length, style->wide ? 8 : 4 >> style->narrow);
    else cordon_diverge("an unknown conversion in printf");
    return 1;
}

static int print(char *to, size_t size, FILE *stream, const char *format, va_list list) {
    struct output out = {to, size ? size - 1 : 0, 0, stream};
    struct arguments arguments = {.rest = list};
    struct style style;
    int works = 1, error = errno;
    va_copy(arguments.first, list);
    while (works) {
        const char *percent = strchrnul(format, '%');
        put(&out, format, percent - format);
        if (*percent++ != '%') break;
        long number = position(&percent);
        format = read_style(percent, &style, &arguments);
        char letter = *format++;
        int is_real = (letter | 32) == 'a' || (unsigned)(letter | 32) - 'e' < 3;
        if (!letter) works = 0, errno = EINVAL;
        else if (style.width > INT_MAX || style.precision > INT_MAX) works = 0, errno = EOVERFLOW;
        else if (letter == '%') put(&out, "%", 1);
        else if (letter == 'm' && !style.alternate) string(&out, &style, strerror(error));
        else if (style.extended && is_real) long_real(&out, &style, letter, long_argument(&arguments, number));
        else works = convert(&out, &style, letter, argument(&arguments, number, is_real));
    }
    if (size) to[out.length < out.room ? out.length : out.room] = 0;
    return !works ? -1 : out.length > INT_MAX ? errno = EOVERFLOW, -1 : out.length;
}

int vsnprintf(char *to, size_t size, const char *format, va_list arguments) { return print(to, size, 0, format, arguments); }
int vsprintf(char *to, const char *format, va_list arguments) { return vsnprintf(to, SIZE_MAX, format, arguments); }
int vfprintf(FILE *stream, const char *format, va_list arguments) { return print(0, 0, stream, format, arguments); }
int vprintf(const char *format, va_list arguments) { return print(0, 0, stdout, format, arguments); }
int vdprintf(int descriptor, const char *format, va_list arguments) {
    int size = print(0, 0, stderr, format, arguments);
    return size < 0 ? size : __cordon_count_written(descriptor, size);
}
int vasprintf(char **to, const char *format, va_list arguments) {
    va_list copy;
    va_copy(copy, arguments);
    int size = print(0, 0, 0, format, copy);
    return size < 0 ? size : vsprintf(*to = cordon_allocate(size + 1l, 0), format, arguments);
}

/* A wide format has the same conversions. */
int vfwprintf(FILE *stream, const wchar_t *format, va_list arguments) {
    size_t size = wcslen(format) + 1;
    char *narrowed = cordon_allocate(size, 0);
    if (wcstombs(narrowed, format, size) == -1) cordon_diverge("wprintf with a format that is not ASCII");
    int printed = print(0, 0, stream, narrowed, arguments);
    return cordon_release(narrowed), printed;
}

#define VARIADIC(call) { va_list arguments; va_start(arguments, format); return call; }
int snprintf(char *to, size_t size, const char *format, ...) VARIADIC(vsnprintf(to, size, format, arguments))
int sprintf(char *to, const char *format, ...) VARIADIC(vsprintf(to, format, arguments))
int asprintf(char **to, const char *format, ...) VARIADIC(vasprintf(to, format, arguments))
int printf(const char *format, ...) VARIADIC(vprintf(format, arguments))
int fprintf(FILE *stream, const char *format, ...) VARIADIC(vfprintf(stream, format, arguments))
int dprintf(int descriptor, const char *format, ...) VARIADIC(vdprintf(descriptor, format, arguments))
int wprintf(const wchar_t *format, ...) VARIADIC(vfwprintf(stdout, format, arguments))
int fwprintf(FILE *stream, const wchar_t *format, ...) VARIADIC(vfwprintf(stream, format, arguments))
