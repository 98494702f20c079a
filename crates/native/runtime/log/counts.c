/* A format's `%n` stores through a pointer, inside the C library. */
#include <printf.h>
#include <string.h>

#include "log.h"

/* Logs the variables of `%n`, or commits if they are not plain integers. */
void cordon_undo_save_counts(const char *format, va_list arguments) {
    enum { ARGUMENTS_MAX = 32 };
    bool has_count = false;
    for (const char *at = format; cordon_undo_open() && at && (at = strchr(at, '%')); at += *at == '%') {
        at += 1 + strspn(at + 1, "0123456789$*.#+- 'IhlqLjzZt");
        if (*at == 'n' && at[-1] != '%') return cordon_undo_commit();
        has_count |= *at == 'n';
    }
    if (!has_count) return;
    int types[ARGUMENTS_MAX];
    const size_t count = parse_printf_format(format, ARGUMENTS_MAX, types);
    if (count > ARGUMENTS_MAX) return cordon_undo_commit();
    va_list rest;
    va_copy(rest, arguments);
    for (const int *type = types; type < types + count; type++) {
        if ((*type & ~PA_FLAG_MASK) == PA_DOUBLE) {
            *type & PA_FLAG_LONG_DOUBLE ? (void)va_arg(rest, long double) : (void)va_arg(rest, double); /* NOLINT: the types differ. */
        } else {
            const void *word = va_arg(rest, void *);
            if (*type & PA_FLAG_PTR) cordon_undo_save(word, sizeof(int));
        }
    }
    va_end(rest);
}
