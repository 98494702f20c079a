/* Conversion between ASCII, Latin-1 and the forms of Unicode. */
#include <cordon.h>
#include <errno.h>
#include <iconv.h>
#include <stdlib.h>
#include <string.h>

enum { CUT_SHORT = 0, ILLEGAL = -1, MARK = 0xfeff };

/* `marked` is set until the byte order mark has been read or written. */
struct encoding { const char *names; uint32_t last; int unit, big_endian, marked; };
/* A conversion `is_lenient` if it has a suffix such as "//IGNORE". */
struct conversion { struct encoding from, to; int is_lenient; };

static int look_up(const char *name, struct encoding *found) {
    static const struct encoding known[] = {
        {"  ASCII US-ASCII ANSI_X3.4-1968 ", 0x7f, 1}, {" ISO-8859-1 ISO8859-1 LATIN1 ", 0xff, 1},
        {" UTF-8 UTF8 ", 0x7fffffff, 1}, {" UCS-2 UCS-2LE ", 0xffff, 2}, {" UCS-2BE ", 0xffff, 2, 1},
        {" UTF-16LE ", 0x10ffff, 2}, {" UTF-16BE ", 0x10ffff, 2, 1}, {" UTF-16 ", 0x10ffff, 2, 0, 1},
        {" UTF-32LE UCS-4LE WCHAR_T ", 0x10ffff, 4}, {" UTF-32BE UCS-4 UCS-4BE ", 0x10ffff, 4, 1},
        {" UTF-32 ", 0x10ffff, 4, 0, 1}};
    char word[20] = " ";
    strcat(strncat(word, name, strcspn(name, "/") < 16 ? strcspn(name, "/") : 16), " ");
    for (size_t i = 0; i < sizeof known / sizeof *known; i++)
        if (strcasestr(known[i].names, word)) return *found = known[i], 1;
    return 0;
}

iconv_t iconv_open(const char *to, const char *from) {
    struct conversion c;
    if (!look_up(to, &c.to) || !look_up(from, &c.from)) cordon_diverge("iconv for that character set");
    c.is_lenient = !!strchr(to, '/');
    return memcpy(malloc(sizeof c), &c, sizeof c);
}
int iconv_close(iconv_t c) { return c == (iconv_t)-1 ? errno = EBADF, -1 : (free(c), 0); }

static int is_utf8(struct encoding *e) { return e->unit == 1 && e->last > 0xff; }
static int has_pairs(struct encoding *e) { return e->unit == 2 && e->last > 0xffff; }
static int utf8_length(uint32_t c) { return c < 0x80 ? 1 : (31 - __builtin_clz(c) + 4) / 5; }

static uint32_t get(struct encoding *e, const uint8_t *from) {
    uint32_t unit = 0;
    for (int i = 0; i < e->unit; i++) unit = unit << 8 | from[e->big_endian ? i : e->unit - 1 - i];
    return unit;
}
static int put(struct encoding *e, uint8_t *to, uint32_t unit) {
    for (int i = 0; i < e->unit; i++) to[e->big_endian ? e->unit - 1 - i : i] = unit >> 8 * i;
    return e->unit;
}

/* Decodes one character into `c`. Returns its length, CUT_SHORT or ILLEGAL. */
static int decode(struct encoding *e, const uint8_t *from, size_t left, uint32_t *c) {
    int length = e->unit;
    if (left < length) return CUT_SHORT;
    *c = get(e, from);
    if (is_utf8(e) && *c >= 0x80) {
        if (*c < 0xc2 || *c > 0xfd) return ILLEGAL;
        length = __builtin_clz(~*c << 24), *c &= 0x7f >> length;
        for (int i = 1; i < length; *c = *c << 6 | (from[i++] & 63))
            if (i == left || from[i] >> 6 != 2) return i == left ? CUT_SHORT : ILLEGAL;
        if (utf8_length(*c) != length) return ILLEGAL;
    } else if (has_pairs(e) && *c >> 10 == 0x36) {
        if (left < (length = 4)) return CUT_SHORT;
        if (get(e, from + 2) >> 10 != 0x37) return ILLEGAL;
        *c = 0x10000 + ((*c & 1023) << 10 | (get(e, from + 2) & 1023));
    }
    return *c > e->last || *c >> 11 == 0x1b ? ILLEGAL : length;
}

static int encode(struct encoding *e, uint8_t *to, uint32_t c) {
    if (has_pairs(e) && c > 0xffff) return put(e, to, 0xd7c0 + (c >> 10)) + put(e, to + 2, 0xdc00 | (c & 1023));
    if (!is_utf8(e) || c < 0x80) return put(e, to, c);
    int length = utf8_length(c);
    for (int i = length - 1; i; i--, c >>= 6) to[i] = 0x80 | (c & 63);
    return *to = 0xff00 >> length | c, length;
}

size_t iconv(iconv_t conversion, char **in, size_t *in_left, char **out, size_t *out_left) {
    if (conversion == (iconv_t)-1) return errno = EBADF, -1;
    if (!in || !*in) return 0;
    struct encoding *from = &((struct conversion *)conversion)->from, *to = from + 1;
    cordon_read(*in, *in_left);
    if (from->marked && *in_left >= from->unit) {
        from->big_endian = 1, from->marked = 0;
        from->big_endian = get(from, (void *)*in) == MARK;
        if (get(from, (void *)*in) == MARK) *in += from->unit, *in_left -= from->unit;
    }
    while (*in_left) {
        uint8_t bytes[6];
        uint32_t c;
        int read = decode(from, (void *)*in, *in_left, &c);
        if (((struct conversion *)conversion)->is_lenient && (read < 0 || (read && c > to->last)))
            cordon_diverge("iconv that ignores or replaces characters");
        if (read <= 0) return errno = read == CUT_SHORT ? EINVAL : EILSEQ, -1;
        if (to->marked) c = MARK, read = 0;
        int written = c > to->last ? to->unit : encode(to, bytes, c);
        if (written > *out_left || c > to->last) return errno = written > *out_left ? E2BIG : EILSEQ, -1;
        *out = mempcpy(*out, bytes, written), *out_left -= written;
        *in += read, *in_left -= read, to->marked = 0;
    }
    return 0;
}
