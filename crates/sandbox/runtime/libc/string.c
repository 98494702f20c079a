/* Strings. The library is instrumented like the service, so each function only has to touch the
 * same bytes that AddressSanitizer's interceptor checks. */
#include <cordon.h>
#include <ctype.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>
#include <wchar.h>

typedef const unsigned char *bytes;

void *memcpy(void *to, const void *from, size_t n) { return cordon_copy(to, from, n, 0), to; }
void *memmove(void *to, const void *from, size_t n) { return cordon_copy(to, from, n, 1), to; }
void *memset(void *to, int byte, size_t n) { return cordon_fill(to, byte, n), to; }
void *mempcpy(void *to, const void *from, size_t n) { return (char *)memcpy(to, from, n) + n; }
void bcopy(const void *from, void *to, size_t n) { memmove(to, from, n); }
void bzero(void *to, size_t n) { memset(to, 0, n); }
void explicit_bzero(void *to, size_t n) { memset(to, 0, n); }

/* Returns how many of `n` bytes need to be read. All the bytes after the last that has a value are
 * zero. */
static size_t kept(const void *s, size_t n) {
    size_t left = cordon_valued_bytes(s);
    return n <= left ? n : left + 1;
}

/* Reads a byte without reporting it, for a range whose fault has already been reported. */
static int peek(const void *s, size_t index) {
    cordon_suppress_reports(1);
    int byte = ((bytes)s)[index];
    return cordon_suppress_reports(-1), byte;
}

/* Both ranges must be wholly valid, even if they differ early. */
int memcmp(const void *a, const void *b, size_t n) {
    if (n > cordon_room(a) || n > cordon_room(b)) {
        cordon_read(a, n), cordon_read(b, n);
        int difference = 0;
        n = kept(a, n) > kept(b, n) ? kept(a, n) : kept(b, n);
        for (size_t i = 0; i < n && !difference; i++) difference = peek(a, i) - peek(b, i);
        return difference;
    }
    cordon_read_inside(a, n), cordon_read_inside(b, n);
    for (bytes x = a, y = b; n--; x++, y++)
        if (*x != *y) return *x - *y;
    return 0;
}
int bcmp(const void *a, const void *b, size_t n) { return memcmp(a, b, n); }

void *memchr(const void *s, int c, size_t n) {
    size_t room = cordon_room(s), inside = n < room ? n : room, found = cordon_find(s, c, inside);
    cordon_read_inside(s, found + (found < inside));
    if (found < inside) return (char *)s + found;
    if (n <= room) return 0;
    /* Most of a huge block is beyond its room, so the search may yet end inside the block. */
    int is_huge = cordon_usable(s) > room;
    if (!is_huge) cordon_read(s, n);
    size_t searched = kept(s, n);
    while (found < searched && peek(s, found) != (unsigned char)c) found++;
    if (is_huge) cordon_read(s, found < searched ? found + 1 : n);
    return found < searched ? (char *)s + found : 0;
}
void *rawmemchr(const void *s, int c) {
    bytes at = memchr(s, c, cordon_room(s));
    for (at = at ? at : (bytes)s + cordon_room(s); *at != (unsigned char)c;) at++;
    return (void *)at;
}

void *memrchr(const void *s, int c, size_t n) {
    cordon_read(s, n);
    if (n > cordon_room(s) && (unsigned char)c) n = kept(s, n);
    while (n--)
        if (peek(s, n) == (unsigned char)c) return (char *)s + n;
    return 0;
}

void *memccpy(void *to, const void *from, int c, size_t n) {
    char *found = memchr(from, c, n);
    size_t length = found ? found - (char *)from + 1 : n;
    memcpy(to, from, length);
    return found ? (char *)to + length : 0;
}

size_t strnlen(const char *s, size_t limit) {
    size_t room = cordon_room(s), n = cordon_find(s, 0, limit < room ? limit : room);
    if (n < room || n == limit) return cordon_read_inside(s, n + (n < limit)), n;
    cordon_read(s, n + 1);
    for (size_t left = cordon_valued_bytes(s); n < limit && n < left && s[n];) n++;
    return n;
}
size_t strlen(const char *s) { return strnlen(s, SIZE_MAX); }

char *stpcpy(char *to, const char *from) {
    size_t n = strlen(from);
    return (char *)memcpy(to, from, n + 1) + n;
}
char *stpncpy(char *to, const char *from, size_t size) {
    size_t n = strnlen(from, size);
    memcpy(to, from, n);
    return memset(to + n, 0, size - n);
}
char *strcpy(char *to, const char *from) { return stpcpy(to, from), to; }
char *strncpy(char *to, const char *from, size_t n) { return stpncpy(to, from, n), to; }
char *strcat(char *to, const char *from) { return stpcpy(to + strlen(to), from), to; }

char *strncat(char *to, const char *from, size_t limit) {
    *(char *)mempcpy(to + strlen(to), from, strnlen(from, limit)) = 0;
    return to;
}

size_t strlcpy(char *to, const char *from, size_t size) {
    size_t n = strlen(from);
    if (size) *(char *)mempcpy(to, from, n < size ? n : size - 1) = 0;
    return n;
}
size_t strlcat(char *to, const char *from, size_t size) {
    size_t n = strnlen(to, size);
    return n + strlcpy(to + n, from, size - n);
}

char *strndup(const char *s, size_t limit) {
    size_t n = strnlen(s, limit);
    char *copy = cordon_allocate(n + 1, 0);
    *(char *)mempcpy(copy, s, n) = 0;
    return copy;
}
char *strdup(const char *s) { return strndup(s, SIZE_MAX); }

int strncmp(const char *a, const char *b, size_t n) {
    for (bytes x = (bytes)a, y = (bytes)b; n--; x++, y++) {
        int c = *x, difference = c - *y;
        if (difference || !c) return difference;
    }
    return 0;
}
int strncasecmp(const char *a, const char *b, size_t n) {
    for (bytes x = (bytes)a, y = (bytes)b; n--; x++, y++) {
        int c = tolower(*x), difference = c - tolower(*y);
        if (difference || !c) return difference;
    }
    return 0;
}
int strcmp(const char *a, const char *b) { return strncmp(a, b, SIZE_MAX); }
int strcoll(const char *a, const char *b) { return strcmp(a, b); }
int strcasecmp(const char *a, const char *b) { return strncasecmp(a, b, SIZE_MAX); }

char *strchrnul(const char *s, int c) {
    for (char next; (next = *s) && next != (char)c;) s++;
    return (char *)s;
}
char *strchr(const char *s, int c) { return *(s = strchrnul(s, c)) == (char)c ? (char *)s : 0; }
char *strrchr(const char *s, int c) { return memrchr(s, c, strlen(s) + 1); }
char *index(const char *s, int c) { return strchr(s, c); }
char *rindex(const char *s, int c) { return strrchr(s, c); }

static size_t run_length(const char *s, const char *set, int inside) {
    uint64_t members[4] = {0};
    for (unsigned char c; (c = *set++);) members[c / 64] |= 1ull << c % 64;
    size_t n = 0;
    for (unsigned char c; (c = s[n]) && (members[c / 64] >> c % 64 & 1) == inside;) n++;
    return n;
}
size_t strspn(const char *s, const char *set) { return run_length(s, set, 1); }
size_t strcspn(const char *s, const char *set) { return run_length(s, set, 0); }
char *strpbrk(const char *s, const char *set) { return *(s += strcspn(s, set)) ? (char *)s : 0; }

char *strsep(char **rest, const char *separators) {
    char *token = *rest;
    if (token && (*rest = strpbrk(token, separators))) *(*rest)++ = 0;
    return token;
}
char *strtok_r(char *s, const char *separators, char **rest) {
    if (!s && !(s = *rest)) return 0;
    s += strspn(s, separators);
    if (!*s) return *rest = s, NULL;
    *rest = s + strcspn(s, separators);
    if (**rest) *(*rest)++ = 0;
    return s;
}
char *strtok(char *s, const char *separators) {
    static char *rest;
    return strtok_r(s, separators, &rest);
}

int ffs(int bits) { return __builtin_ffs(bits); }
int ffsl(long bits) { return __builtin_ffsl(bits); }
int ffsll(long long bits) { return __builtin_ffsll(bits); }

size_t strxfrm(char *to, const char *from, size_t size) { return strlcpy(to, from, size); }

size_t wcsnlen(const wchar_t *s, size_t limit) {
    size_t n = 0;
    while (n < limit && s[n]) n++;
    return n;
}
size_t wcslen(const wchar_t *s) { return wcsnlen(s, SIZE_MAX); }
wchar_t *wmemcpy(wchar_t *to, const wchar_t *from, size_t n) { return memcpy(to, from, n * sizeof *to); }
wchar_t *wmemmove(wchar_t *to, const wchar_t *from, size_t n) { return memmove(to, from, n * sizeof *to); }
wchar_t *wcscpy(wchar_t *to, const wchar_t *from) { return wmemcpy(to, from, wcslen(from) + 1); }
wchar_t *wcscat(wchar_t *to, const wchar_t *from) { return wcscpy(to + wcslen(to), from), to; }
wchar_t *wcsdup(const wchar_t *s) { return wcscpy(cordon_allocate((wcslen(s) + 1) * sizeof *s, 0), s); }

wchar_t *wcsncat(wchar_t *to, const wchar_t *from, size_t limit) {
    size_t n = wcsnlen(from, limit);
    wmemcpy(to + wcslen(to), from, n)[n] = 0;
    return to;
}
wchar_t *wmemchr(const wchar_t *s, wchar_t c, size_t n) {
    while (n && *s != c) s++, n--;
    return n ? (wchar_t *)s : 0;
}
int wmemcmp(const wchar_t *a, const wchar_t *b, size_t n) {
    while (n && *a == *b) a++, b++, n--;
    return n ? (*a > *b) - (*a < *b) : 0;
}
wchar_t *wmemset(wchar_t *to, wchar_t c, size_t n) {
    while (n--) to[n] = c;
    return to;
}
wchar_t *wcsncpy(wchar_t *to, const wchar_t *from, size_t size) {
    size_t n = wcsnlen(from, size);
    wmemset(to + n, 0, size - n);
    return wmemcpy(to, from, n);
}
wchar_t *wcschr(const wchar_t *s, wchar_t c) {
    while (*s && *s != c) s++;
    return *s == c ? (wchar_t *)s : 0;
}
int wcsncmp(const wchar_t *a, const wchar_t *b, size_t n) {
    for (; n && *a && *a == *b; n--) a++, b++;
    return n ? (*a > *b) - (*a < *b) : 0;
}
wchar_t *wcsrchr(const wchar_t *s, wchar_t c) {
    for (size_t n = wcslen(s) + 1; n--;)
        if (s[n] == c) return (wchar_t *)s + n;
    return 0;
}
int wcscmp(const wchar_t *a, const wchar_t *b) { return wcsncmp(a, b, SIZE_MAX); }
