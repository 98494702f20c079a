/* Reads the kernel's description of this process. `/proc/self` has no descriptors or mappings once the main thread has
 * ended, so callers use `/proc/thread-self`. */
#include "replay.h"

#include <dirent.h>

enum { TEXT_BYTES = 4 << 20 };

static const char digits[] = "0123456789abcdef";

char *write_number(char *end, uint64_t number, unsigned base) {
    uint64_t power = 1;
    while (number / power >= base) power *= base;
    for (; power; power /= base) *end++ = digits[number / power % base];
    *end = 0;
    return end;
}

char *numbered(char path[64], const char *prefix, long number) {
    write_number(stpcpy(path, prefix), number, 10);
    return path;
}

const char *read_text(const char *path) { return read_opened(RAW(openat, AT_FDCWD, path, O_RDONLY)); }

const char *read_opened(long file) {
    static char text[TEXT_BYTES];
    long size = 0;
    long got;
    while ((got = RAW(read, file, text + size, sizeof text - 1 - size)) > 0) size += got;
    RAW(close, file);
    text[size] = 0;
    return text;
}

static const char *parse(const char *text, int base, uint64_t *value) {
    const char *digit;
    for (*value = 0; (digit = memchr(digits, *text, base)); text++) *value = *value * base + (digit - digits);
    return text;
}

bool next_field(const char **text, const char *label, int base, uint64_t *value) {
    const char *found = strstr(*text, label);
    if (!found) return false;
    found += strlen(label);
    *text = parse(found + strspn(found, " \t"), base, value);
    return true;
}

size_t list_numbers(const char *folder, int *numbers, size_t most) {
    _Alignas(struct dirent64) char entries[1024];
    const long descriptor = must(RAW(openat, AT_FDCWD, folder, O_RDONLY | O_DIRECTORY), "read /proc");
    size_t count = 0;
    long size;
    while ((size = RAW(getdents64, descriptor, entries, sizeof entries)) > 0) {
        for (long at = 0; at < size; at += ((struct dirent64 *)(entries + at))->d_reclen) {
            uint64_t number;
            if (*parse(((struct dirent64 *)(entries + at))->d_name, 10, &number)) continue;
            must(count == most ? -E2BIG : 0, "list so many threads or descriptors");
            numbers[count++] = (int)number;
        }
    }
    RAW(close, descriptor);
    return count;
}
