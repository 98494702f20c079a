/* The checks that come before the C library's functions on wide characters. */
#include <wchar.h>

#include "checks.h"

static size_t bytes_of(size_t count) { return count > SIZE_MAX / sizeof(wchar_t) ? SIZE_MAX : count * sizeof(wchar_t); }

void cordon_check_wide_read(const struct cordon_site *site, const wchar_t *from, size_t count, const char *base) {
    cordon_check_read(site, (const char *)from, bytes_of(count), base);
}

void cordon_check_wide_write(const struct cordon_site *site, const wchar_t *to, size_t count, const char *base) {
    cordon_check_write(site, (const char *)to, bytes_of(count), base);
}

static size_t length_of(const wchar_t *text, size_t limit) {
    if ((uintptr_t)text < NULL_BYTES) return 0;
    return limit == SIZE_MAX ? wcslen(text) : wcsnlen(text, limit);
}

void cordon_check_wide_string(const struct cordon_site *site, const wchar_t *text, size_t limit, const char *base) {
    cordon_check_wide_read(site, text, smaller(length_of(text, limit) + 1, limit), base);
}

void cordon_check_wcscpy(const struct cordon_site *site, const wchar_t *to, const wchar_t *from, const char *base) {
    cordon_check_wide_write(site, to, length_of(from, SIZE_MAX) + 1, base);
}

void cordon_check_wcscat(const struct cordon_site *site, const wchar_t *to, const wchar_t *from, size_t limit,
                         const char *base) {
    cordon_check_wide_write(site, to + length_of(to, SIZE_MAX), length_of(from, limit) + 1, base);
}
