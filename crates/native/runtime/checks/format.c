/* The checks that come before a call that takes a format: the strings that it reads, and the text that it writes. */
#include <errno.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "checks.h"
#include "cordon_undo.h"

/* The bases of the thread's latest variadic arguments. A signal's handler may add its own at any point. */
enum { ARGUMENTS_MAX = 32 };
static __thread struct argument {
    const struct cordon_site *site;
    const char *pointer, *base;
} latest[ARGUMENTS_MAX];
static __thread volatile unsigned latest_count;

void cordon_check_argument(const struct cordon_site *site, const char *pointer, const char *base) {
    latest[latest_count++ % ARGUMENTS_MAX] = (struct argument){site, pointer, base};
}

/* Checked code starts each call's notes with one that has no site. */
static const char *base_of(const struct cordon_site *site, const char *pointer) {
    for (unsigned back = 1; back <= ARGUMENTS_MAX; back++) {
        struct argument *note = &latest[(latest_count - back) % ARGUMENTS_MAX];
        if (note->site != site) break;
        if (note->pointer == pointer) return note->base;
    }
    return pointer;
}

/* Returns the width or precision at `*format`, and steps over it. */
static long read_number(const char **format, va_list *arguments) {
    if (**format == '*') {
        ++*format;
        return va_arg(*arguments, int);
    }
    long number = 0;
    for (; **format >= '0' && **format <= '9'; ++*format) number = (number * 10 + (**format - '0')) & INT32_MAX;
    return number;
}

/* It stops at anything that it does not know, including numbered arguments. */
static void check_strings(const struct cordon_site *site, const char *format, va_list *arguments) {
    while ((format = strchr(format, '%'))) {
        format += 1 + strspn(format + 1, "#0- +'I");
        if (*format == '*' && format[1] >= '0' && format[1] <= '9') return;
        read_number(&format, arguments);
        long precision = -1;
        if (*format == '.') {
            format++;
            precision = read_number(&format, arguments);
        }
        bool is_long = *format == 'l', is_long_double = *format == 'L';
        format += strspn(format, "hlLqjzZt");
        char conversion = *format++;
        if (!conversion) return;
        if (conversion == 's') {
            const char *text = va_arg(*arguments, const char *);
            if (text && !is_long) cordon_check_string(site, text, precision < 0 ? SIZE_MAX : (size_t)precision, base_of(site, text));
        } else if (strchr("diouxXcpn", conversion)) { // NOLINT(bugprone-branch-clone): the types differ.
            (void)va_arg(*arguments, long);
        } else if (strchr("eEfFgGaA", conversion) && is_long_double) {
            (void)va_arg(*arguments, long double);
        } else if (strchr("eEfFgGaA", conversion)) {
            (void)va_arg(*arguments, double);
        } else if (conversion != '%' && conversion != 'm') {
            return;
        }
    }
}

static bool may_overrun(const char *to, size_t capacity) {
    struct object object;
    return cordon_find_object(to, &object) && !contains(&object, to, capacity);
}

/* `to` is null if the text goes to a stream. */
void cordon_check_vprintf(const struct cordon_site *site, const char *to, size_t capacity, const char *base,
                          const char *format, va_list arguments) {
    cordon_check_string(site, format, SIZE_MAX, format);
    va_list copy;
    va_copy(copy, arguments);
    check_strings(site, format, &copy);
    va_end(copy);

    /* Formatting twice is slow, so it is done only if the capacity is more than the buffer has. */
    if (!to || !capacity) return;
    if (capacity <= PAGE_BYTES && !may_be_named(site) && shadow_allows(to, capacity)) return;
    size_t written = 1;
    if (may_overrun(to, capacity)) {
        int saved_errno = errno;
        va_copy(copy, arguments);
        /* A call that fails has still stored the text before the conversion that it could not make. */
        char *trial = cordon_thread_scratch();
        int length = vsnprintf(trial, trial ? THREAD_SCRATCH_BYTES : 0, format, copy);
        va_end(copy);
        errno = saved_errno;
        written = smaller((length >= 0 ? (size_t)length : trial ? strnlen(trial, THREAD_SCRATCH_BYTES) : 0) + 1, capacity);
    }
    cordon_check_write(site, to, written, base);
}

void cordon_check_printf(const struct cordon_site *site, const char *to, size_t capacity, const char *base,
                         const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    cordon_check_vprintf(site, to, capacity, base, format, arguments);
    va_end(arguments);
}

void cordon_check_strftime(const struct cordon_site *site, const char *to, size_t capacity, const char *format,
                           const struct tm *time, const char *base) {
    cordon_check_string(site, format, SIZE_MAX, format);
    size_t written = capacity != 0;
    char *trial = may_overrun(to, capacity) ? cordon_thread_scratch() : NULL;
    if (trial) {
        /* The C library may load the time zone, and keep it. */
        cordon_undo_pause();
        written += strftime(trial, smaller(capacity, THREAD_SCRATCH_BYTES), format, time);
        cordon_undo_unpause();
    }
    cordon_check_write(site, to, written, base);
}

/* Returns the end of the conversion whose width starts at `format`, or NULL if it is one that we do not follow. */
static const char *end_of_conversion(const char *format, char *conversion) {
    format += strspn(format, "0123456789");
    const bool allocates = *format == 'm';
    format += strspn(format, "mhlLqjzt");
    /* Such a conversion stores only a pointer. */
    *conversion = allocates ? 'p' : *format;
    if (!*format || !strchr("diouxXaAeEfFgGpnsc[", *format)) return NULL;
    if (*format != '[') return format + 1;
    format += 1 + (format[1] == '^');
    const char *close = *format ? strchr(format + 1, ']') : NULL;
    return close ? close + 1 : NULL;
}

static size_t number_bytes(const char *modifier, char conversion) {
    bool is_long = strchr("lLqjzt", *modifier), is_doubled = is_long && (*modifier != 'l' || modifier[1] == 'l');
    if (strchr("aAeEfFgG", conversion)) return is_doubled ? sizeof(long double) : is_long ? sizeof(double) : sizeof(float);
    if (is_long || conversion == 'p') return sizeof(long);
    return *modifier != 'h' ? sizeof(int) : modifier[1] == 'h' ? sizeof(char) : sizeof(short);
}

/* Checks what `sscanf` will store, or with no site puts all that it will overwrite in the undo log.
 * To learn how long each string will be, this scans the text with a format that stores nothing.
 * It returns whether it could follow the whole format. */
static bool foresee_scan(const struct cordon_site *site, const char *text, const char *format, va_list arguments) {
    enum { FORMAT_BYTES_MAX = 256 };
    if (strlen(format) > FORMAT_BYTES_MAX) return false;
    char trial[2 * FORMAT_BYTES_MAX + 16], *end = trial, conversion;
    int saved_errno = errno;
    bool has_wide_text = false;
    while (*format) {
        if (*format != '%' || format[1] == '%') {
            size_t literal = *format == '%' ? 2 : 1;
            end = mempcpy(end, format, literal);
            format += literal;
            continue;
        }
        bool stores = format[1] != '*';
        const char *start = format + 2 - stores;
        if (!(format = end_of_conversion(start, &conversion))) break;
        const char *to = stores ? va_arg(arguments, const char *) : NULL, *modifier = start + strspn(start, "0123456789");
        if (to && strchr("sc[", conversion)) {
            int first = 0, last = 0;
            strcpy(mempcpy(stpcpy(end, conversion == 's' ? " %n%*" : "%n%*"), start, format - start), "%n");
            (void)sscanf(text, trial, &first, &last);
            if (last > first && site) cordon_check_write(site, to, last - first + (conversion != 'c'), base_of(site, to));
            if (last > first && !site) cordon_undo_save(to, last - first + (conversion != 'c'));
            has_wide_text |= *modifier != conversion;
        } else if (to && !site) {
            cordon_undo_save(to, number_bytes(modifier, conversion));
        } else if (to && (may_be_named(site) || !shadow_allows(to, number_bytes(modifier, conversion)))) {
            int reached = -1;
            strcpy(conversion == 'n' ? end : mempcpy(stpcpy(end, "%*"), start, format - start), "%n");
            (void)sscanf(text, trial, &reached);
            if (reached >= 0) cordon_check_write(site, to, number_bytes(modifier, conversion), base_of(site, to));
        }
        if (conversion != 'n') end = mempcpy(stpcpy(end, "%*"), start, format - start);
    }
    errno = saved_errno;
    return format && !has_wide_text;
}

void cordon_check_sscanf(const struct cordon_site *site, const char *text, const char *base, const char *format, ...) {
    cordon_check_string(site, text, SIZE_MAX, base);
    va_list arguments;
    va_start(arguments, format);
    foresee_scan(site, text, format, arguments);
    va_end(arguments);
}

void cordon_undo_save_scan(const char *text, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    if (cordon_undo_open() && !foresee_scan(NULL, text, format, arguments)) cordon_undo_commit();
    va_end(arguments);
}

/* A conversion that stores something. */
struct conversion {
    const char *start, *end; /* From its width, or where that would be. */
    char letter;
    char *to;
};

static bool next_conversion(struct conversion *found, va_list *arguments) {
    for (const char *format = found->end; format && (format = strchr(format, '%'));) {
        bool stores = format[1] != '*' && format[1] != '%';
        found->start = format + 2 - stores;
        format = found->end = format[1] == '%' ? format + 2 : end_of_conversion(found->start, &found->letter);
        if (!format || !stores) continue;
        found->to = va_arg(*arguments, char *);
        return true;
    }
    return false;
}

static bool stores_text(const struct conversion *conversion) {
    char after_width = conversion->start[strspn(conversion->start, "0123456789")];
    return after_width == 's' || after_width == '[';
}

/* The width of a plain `%c`, or else 0. */
static size_t counted_bytes(const struct conversion *conversion) {
    char *after_width;
    size_t width = strtoul(conversion->start, &after_width, 10);
    return *after_width == 'c' ? width : 0;
}

/* A stream cannot be scanned twice. So this returns a format whose widths keep each text to its buffer's padding. */
const char *cordon_limit_scan(const char *format, ...) {
    enum { WIDTH_DIGITS_MAX = 10 };
    char *limited = cordon_thread_scratch(), *end = limited;
    if (!limited || strlen(format) >= THREAD_SCRATCH_BYTES / WIDTH_DIGITS_MAX) return format;
    va_list arguments;
    va_start(arguments, format);
    for (struct conversion each = {.end = format}; next_conversion(&each, &arguments);) {
        const bool is_counted = counted_bytes(&each) > 1;
        if (!stores_text(&each) && !is_counted) continue;
        char *after_width;
        size_t width = smaller(strtoul(each.start, &after_width, 10) - 1, INT32_MAX - 1) + 1;
        end = mempcpy(end, format, each.start - format);
        end += sprintf(end, "%zu", cordon_limit_input(each.to, width + !is_counted, 1) - !is_counted ?: 1);
        format = after_width;
    }
    va_end(arguments);
    strcpy(end, format);
    return limited;
}

/* For wide text, this is only the least. */
static size_t stored_bytes(const struct conversion *done) {
    if (stores_text(done)) return strlen(done->to) + 1;
    if (counted_bytes(done)) return counted_bytes(done);
    return strchr("sc[", done->letter) ? 1 : number_bytes(done->start + strspn(done->start, "0123456789"), done->letter);
}

void cordon_check_scanned(const struct cordon_site *site, long count, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    for (struct conversion each = {.end = format}; count > 0 && next_conversion(&each, &arguments);) {
        cordon_check_write(site, each.to, stored_bytes(&each), base_of(site, each.to));
        count -= each.letter != 'n';
    }
    va_end(arguments);
}
