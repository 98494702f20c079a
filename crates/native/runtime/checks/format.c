/* The checks that come before a call that takes a format: the strings that it reads, and the text that it writes. */
#include <errno.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "checks.h"
#include "cordon_scan.h"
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

/* One conversion of `printf`. Each of its arguments is given by a number that counts from 1, or by one of these. */
enum { NO_ARGUMENT = -1, NEXT_ARGUMENT = 0 };
enum argument_type { WORD, DOUBLE, LONG_DOUBLE, TEXT, WIDE_TEXT };
struct directive {
    long value_at, width_at, precision_at, precision;
    enum argument_type type;
};

static long read_number(const char **format) {
    long number = 0;
    for (; **format >= '0' && **format <= '9'; ++*format) number = (number * 10 + (**format - '0')) & INT32_MAX;
    return number;
}

static long read_position(const char **format) {
    const char *end = *format;
    const long position = read_number(&end);
    if (!position || *end != '$') return NEXT_ARGUMENT;
    *format = end + 1;
    return position;
}

static long read_star(const char **format) { return **format == '*' ? (++*format, read_position(format)) : NO_ARGUMENT; }

/* It returns false at the end, and at anything that it does not know. */
static bool next_directive(const char **rest, struct directive *found) {
    const char *format = strchr(*rest, '%');
    if (!format) return false;
    format++;
    *found = (struct directive){.value_at = read_position(&format), .precision_at = NO_ARGUMENT, .precision = -1};
    format += strspn(format, "#0- +'I");
    if ((found->width_at = read_star(&format)) == NO_ARGUMENT) read_number(&format);
    if (*format == '.') {
        format++;
        if ((found->precision_at = read_star(&format)) == NO_ARGUMENT) found->precision = read_number(&format);
    }
    const bool is_long = *format == 'l', is_longest = *format == 'L' || *format == 'q' || (is_long && format[1] == 'l');
    format += strspn(format, "hlLqjzZt");
    if (!*format) return false;
    *rest = format + 1;
    if (strchr("sS", *format)) found->type = is_long || *format == 'S' ? WIDE_TEXT : TEXT;
    else if (strchr("eEfFgGaA", *format)) found->type = is_longest ? LONG_DOUBLE : DOUBLE;
    else if (strchr("%m", *format)) found->value_at = NO_ARGUMENT;
    else return strchr("diouxXcCpn", *format);
    return true;
}

/* Steps over an argument, and returns it if it is an integer or a pointer. */
static long take_argument(va_list *arguments, enum argument_type type) {
    if (type == DOUBLE) return (void)va_arg(*arguments, double), 0;
    if (type == LONG_DOUBLE) return (void)va_arg(*arguments, long double), 0;
    return va_arg(*arguments, long);
}

static void check_text(const struct cordon_site *site, enum argument_type type, long value, long precision) {
    const char *text = (const char *)value;
    const size_t limit = precision < 0 ? SIZE_MAX : (size_t)precision;
    if (text && type == TEXT) cordon_check_string(site, text, limit, base_of(site, text));
    /* The precision counts bytes of output, so only this many wide characters are sure to be read. */
    if (text && type == WIDE_TEXT)
        cordon_check_wide_string(site, (const wchar_t *)text, precision < 0 ? limit : limit / MB_CUR_MAX, base_of(site, text));
}

/* Only the format says what type an argument has, so this gets no further than the first that it leaves out. */
static __attribute__((noinline)) void check_numbered_strings(const struct cordon_site *site, const char *format, va_list *arguments) {
    enum { NUMBERED_MAX = 64, UNUSED = -1 };
    int8_t types[NUMBERED_MAX + 1];
    long values[NUMBERED_MAX + 1] = {0}, count = 0;
    memset(types, UNUSED, sizeof types);
    struct directive each;
    for (const char *rest = format; next_directive(&rest, &each);) {
        const long positions[] = {each.value_at, each.width_at, each.precision_at};
        for (size_t at = 0; at < sizeof positions / sizeof *positions; at++) {
            if (positions[at] == NEXT_ARGUMENT) return;
            if (positions[at] > 0 && positions[at] <= NUMBERED_MAX) types[positions[at]] = (int8_t)(at ? WORD : each.type);
        }
    }
    for (; count < NUMBERED_MAX && types[count + 1] != UNUSED; count++) values[count + 1] = take_argument(arguments, types[count + 1]);
    while (next_directive(&format, &each)) {
        if (each.value_at < 1 || each.value_at > count || each.precision_at > count) continue;
        check_text(site, each.type, values[each.value_at], each.precision_at > 0 ? (int)values[each.precision_at] : each.precision);
    }
}

static void check_strings(const struct cordon_site *site, const char *format, va_list *arguments) {
    struct directive each;
    for (const char *rest = format; next_directive(&rest, &each);) {
        if (each.value_at > 0 || each.width_at > 0 || each.precision_at > 0) return check_numbered_strings(site, format, arguments);
        if (each.width_at == NEXT_ARGUMENT) take_argument(arguments, WORD);
        if (each.precision_at == NEXT_ARGUMENT) each.precision = (int)take_argument(arguments, WORD);
        if (each.value_at == NEXT_ARGUMENT) check_text(site, each.type, take_argument(arguments, each.type), each.precision);
    }
}

/* A large capacity, such as that of `sprintf`, may cover the marks of other variables. A trial then costs less than a search
 * of the shadow and of every thread. */
static bool may_overrun(const struct cordon_site *site, const char *to, size_t capacity) {
    enum { SEARCHED_BYTES_MAX = 16 << 10 };
    struct object object;
    if (capacity <= SEARCHED_BYTES_MAX)
        return cordon_find_start(named_site(site), to, capacity, &object) && !contains(&object, to, capacity);
    return cordon_find_object(to, &object) ? !contains(&object, to, capacity) : !in_heap(to) && can_be_mapped(to);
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
    if (may_overrun(site, to, capacity)) {
        int saved_errno = errno;
        va_copy(copy, arguments);
        /* A call that fails has still stored the text before the conversion that it could not make. */
        char *trial = cordon_thread_scratch();
        cordon_undo_save_counts(format, arguments);
        cordon_undo_pause(); /* The C library may load tables, and keep them. */
        int length = vsnprintf(trial, trial ? THREAD_SCRATCH_BYTES : 0, format, copy);
        cordon_undo_unpause();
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
    char *trial = may_overrun(site, to, capacity) ? cordon_thread_scratch() : NULL;
    if (trial) {
        /* The C library may load the time zone, and keep it. */
        cordon_undo_pause();
        written += strftime(trial, smaller(capacity, THREAD_SCRATCH_BYTES), format, time);
        cordon_undo_unpause();
    }
    cordon_check_write(site, to, written, base);
}

/* Checks what `sscanf` will store, or with no site puts all that it will overwrite in the undo log.
 * To learn how long each string will be, this scans the text with a format that stores nothing.
 * It returns whether it could follow the whole format. */
static bool foresee_scan(const struct cordon_site *site, const char *text, const char *format, va_list arguments) {
    const size_t trial_bytes = 2 * strlen(format) + 16;
    char short_trial[528], conversion;
    char *trial = trial_bytes <= sizeof short_trial ? short_trial : cordon_thread_scratch(), *end = trial;
    if (!trial || trial_bytes > THREAD_SCRATCH_BYTES) return false;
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
