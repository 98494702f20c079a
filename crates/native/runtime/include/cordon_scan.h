/* The conversions in a format of `scanf`. */
#ifndef CORDON_SCAN_H
#define CORDON_SCAN_H

#include <stdbool.h>
#include <string.h>

/* Returns the end of the conversion whose width starts at `format`, or NULL if it is one that we do not follow. */
static inline const char *end_of_conversion(const char *format, char *conversion) {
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

static inline size_t number_bytes(const char *modifier, char conversion) {
    bool is_long = strchr("lLqjzt", *modifier), is_doubled = is_long && (*modifier != 'l' || modifier[1] == 'l');
    if (strchr("aAeEfFgG", conversion)) return is_doubled ? sizeof(long double) : is_long ? sizeof(double) : sizeof(float);
    if (is_long || conversion == 'p') return sizeof(long);
    return *modifier != 'h' ? sizeof(int) : modifier[1] == 'h' ? sizeof(char) : sizeof(short);
}

#endif
