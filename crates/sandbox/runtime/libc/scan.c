/* The scanf family. As under AddressSanitizer, what it writes is checked, and the text that it reads is not. */
#include <cordon_files.h>
#include <ctype.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* Only a file has an `end`. `has_ended` says whether the scan has asked for a byte after the last. */
struct input { const char *at, *end; int is_file, has_ended; };

/* A NUL ends a string. In a file it is an ordinary byte. */
static int more(struct input *in) {
    if (!in->is_file) return *in->at;
    if (in->at < in->end && !*in->at) cordon_diverge("scanf of a file with a NUL in it");
    in->has_ended |= in->at >= in->end;
    return in->at < in->end && *in->at;
}
static void skip_space(struct input *in) {
    while (more(in) && isspace(*in->at)) in->at++;
}

/* Reads the set of a "%[" conversion, and returns what follows it. */
static const char *read_set(const char *format, char accepted[256]) {
    int inverted = *format == '^';
    const unsigned char *first = (const unsigned char *)format + inverted, *s = first;
    memset(accepted, inverted, 256);
    for (; *s && (*s != ']' || s == first); s++)
        if (*s == '-' && s != first && s[1] != ']' && s[-1] <= s[1]) memset(accepted + s[-1], !inverted, s[1] - s[-1]);
        else accepted[*s] = !inverted;
    return (const char *)s + (*s != 0);
}

/* Stores a text as chars, or as wide characters. With "%m", `to` is where to put a new block. */
static void store_text(const char *text, size_t n, int is_string, int is_wide, int allocates, void *to) {
    if (allocates) to = *(void **)to = cordon_allocate((n + is_string) * (is_wide ? sizeof(wchar_t) : 1), 0);
    if (!is_wide) memmove(to, text, n);
    for (size_t i = 0; is_wide && i < n; i++) {
        if (!isascii(text[i])) cordon_diverge("scanf of wide text that is not ASCII");
        ((wchar_t *)to)[i] = text[i];
    }
    if (is_string && is_wide) ((wchar_t *)to)[n] = 0;
    else if (is_string) ((char *)to)[n] = 0;
}

/* Moves past the text of a "%s", "%c" or "%[", and returns its length. */
static size_t scan_text(struct input *in, int letter, const char *accepted, size_t width) {
    const char *first = in->at;
    for (; width && more(in); width--, in->at++)
        if (letter == 's' ? isspace(*in->at) : letter == '[' && !accepted[(unsigned char)*in->at]) break;
    return in->at - first;
}

/* Skips the start of a prefix or exponent that has no digits. Unlike strtol and strtod, scanf
 * consumes it. */
static char *skip_unfinished(const char *first, char *end, int real, int base) {
    first += *first == '+' || *first == '-';
    if (!real) return end + ((!base || base == 16) && end == first + 1 && *first == '0' && (*end | 32) == 'x');
    if (isalpha(*first) && ((*first | 32) == 'n' ? end != first + 3 : (*end | 32) == 'i' && end == first + 3))
        cordon_diverge("scanf of an unusual infinity or NaN");
    if (isalpha(*first)) return end;
    int mark = *first == '0' && (first[1] | 32) == 'x' ? 'p' : 'e';
    if (mark == 'p' && end == first + 1) return first[2] == '.' ? end + 2 : 0;
    for (; first < end; first++)
        if ((*first | 32) == mark) return end;
    return (*end | 32) == mark ? end + 1 + (end[1] == '+' || end[1] == '-') : end;
}

static int scan_number(struct input *in, int letter, size_t width, size_t size, void *to) {
    char few[32], *end;
    size_t n = width == SIZE_MAX ? 0 : strnlen(in->at, width);
    char *copy = n < sizeof few ? few : cordon_allocate(n + 1, 0);
    *(char *)mempcpy(copy, in->at, n) = 0;
    const char *digits = n ? copy : in->at;
    union { unsigned long integer; long double extended; double wide; float narrow; } value;
    int base = letter == 'i' ? 0 : letter == 'o' ? 8 : letter == 'd' || letter == 'u' ? 10 : 16;
    int real = !!strchr("fega", letter | 32);
    if (letter == 'd' || letter == 'i') value.integer = strtol(digits, &end, base);
    else if (!real) value.integer = strtoul(digits, &end, base);
    else if (size == 10) value.extended = strtold(digits, &end);
    else if (size == 8) value.wide = strtod(digits, &end);
    else value.narrow = strtof(digits, &end);
    end = end == digits ? 0 : skip_unfinished(digits, end, real, base);
    if (end) in->at += end - digits, in->has_ended |= in->at >= in->end && end - digits < width;
    if (to && end) memcpy(to, &value, letter == 'p' ? 8 : size);
    if (copy != few) cordon_release(copy);
    return end != 0;
}

static int scan(struct input *in, const char *format, va_list arguments) {
    const char *text = in->at;
    int assigned = 0;
    while (*format) {
        if (isspace(*format)) {
            skip_space(in), format++;
            continue;
        }
        if (*format == '%' && format[1] == '%') skip_space(in);
        if (*format != '%' || *++format == '%') {
            if (!more(in)) return assigned ? assigned : EOF;
            if (*in->at++ != *format++) break;
            continue;
        }
        int keep = *format != '*';
        for (format += !keep; *format == '\'';) format++;
        size_t width = isdigit(*format) ? strtoul(format, (char **)&format, 10) : 0, size = 4;
        int allocates = *format == 'm';
        format += allocates;
        int extended = *format == 'L' || *format == 'q' || (*format == 'l' && format[1] == 'l');
        for (; *format && strchr("hlLqjzt", *format); format++) size = *format == 'h' ? size / 2 : 8;
        if (!*format || !strchr("diuoxXpfFeEgGaAsc[n", *format)) cordon_diverge("an unknown conversion in scanf");
        char letter = *format++, accepted[256];
        if (extended && strchr("fega", letter | 32)) size = 10;
        void *to = keep ? va_arg(arguments, void *) : 0;
        if (letter == 'n') {
            if (keep) memcpy(to, &(long){in->at - text}, size);
            continue;
        }
        if (letter == '[') format = read_set(format, accepted);
        else if (letter != 'c') skip_space(in);
        if (!more(in)) return assigned ? assigned : EOF;
        if (!width) width = letter == 'c' ? 1 : SIZE_MAX;
        const char *first = in->at;
        int is_text = !!strchr("sc[", letter);
        if (is_text ? !scan_text(in, letter, accepted, width) : !scan_number(in, letter, width, size, to)) break;
        if (is_text && keep) store_text(first, in->at - first, letter != 'c', size == 8, allocates, to);
        assigned += keep;
    }
    return assigned;
}

int vsscanf(const char *text, const char *format, va_list arguments) {
    if (!text) cordon_read(text, 1);
    cordon_suppress_reports(1);
    int assigned = scan(&(struct input){text}, format, arguments);
    return cordon_suppress_reports(-1), assigned;
}

int vfscanf(FILE *stream, const char *format, va_list arguments) {
    size_t size;
    const char *text = __cordon_peek(stream, &size);
    struct input in = {text, text + size, 1};
    cordon_suppress_reports(1);
    int assigned = scan(&in, format, arguments);
    cordon_suppress_reports(-1);
    return __cordon_take(stream, in.at - text, in.has_ended), assigned;
}

int vscanf(const char *format, va_list arguments) { return vfscanf(stdin, format, arguments); }

#define VARIADIC(call) { va_list arguments; va_start(arguments, format); return call; }
int sscanf(const char *text, const char *format, ...) VARIADIC(vsscanf(text, format, arguments))
int fscanf(FILE *stream, const char *format, ...) VARIADIC(vfscanf(stream, format, arguments))
int scanf(const char *format, ...) VARIADIC(vscanf(format, arguments))
