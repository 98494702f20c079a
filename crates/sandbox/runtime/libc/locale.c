/* Characters and the locale, which is always "C". */
#include <cordon.h>
#include <ctype.h>
#include <errno.h>
#include <langinfo.h>
#include <locale.h>
#include <stdlib.h>
#include <wchar.h>
#include <wctype.h>

#define CLASS(name, test) \
    int is##name(int c) { return test; } \
    int isw##name(wint_t c) { return is##name(c); }
#define BETWEEN(low, high) ((unsigned)c - low <= high - low)

CLASS(digit, BETWEEN('0', '9'))
CLASS(lower, BETWEEN('a', 'z'))
CLASS(upper, BETWEEN('A', 'Z'))
CLASS(alpha, islower(c | 32))
CLASS(alnum, isalpha(c) || isdigit(c))
CLASS(xdigit, isdigit(c) || BETWEEN('a', 'f') || BETWEEN('A', 'F'))
CLASS(blank, c == ' ' || c == '\t')
CLASS(space, c == ' ' || BETWEEN('\t', '\r'))
CLASS(cntrl, BETWEEN(0, 31) || c == 127)
CLASS(print, BETWEEN(' ', '~'))
CLASS(graph, BETWEEN('!', '~'))
CLASS(punct, isgraph(c) && !isalnum(c))

int isascii(int c) { return BETWEEN(0, 127); }
int toascii(int c) { return c & 127; }
/* glibc's table maps a negative char to its unsigned value. */
static int unsign(int c) { return c >= -128 && c < -1 ? c + 256 : c; }
int tolower(int c) { return isupper(c) ? c + 32 : unsign(c); }
int toupper(int c) { return islower(c) ? c - 32 : unsign(c); }
wint_t towlower(wint_t c) { return tolower(c); }
wint_t towupper(wint_t c) { return toupper(c); }

char *setlocale(int category, const char *name) { return "C"; }
struct lconv *localeconv(void) {
    static struct lconv conventions = {.decimal_point = ".", .thousands_sep = "", .grouping = ""};
    return &conventions;
}

char *nl_langinfo(nl_item item) { return item == CODESET ? "ANSI_X3.4-1968" : item == RADIXCHAR ? "." : ""; }
locale_t newlocale(int categories, const char *name, locale_t base) { return LC_GLOBAL_LOCALE; }
locale_t duplocale(locale_t locale) { return locale; }
locale_t uselocale(locale_t locale) { return LC_GLOBAL_LOCALE; }
void freelocale(locale_t locale) {}

size_t __ctype_get_mb_cur_max(void) { return 1; }

size_t mbrtowc(wchar_t *to, const char *from, size_t n, mbstate_t *state) {
    if (!from) return 0;
    if (!n) return -2;
    if (!isascii(*from)) return errno = EILSEQ, -1;
    if (to) *to = *from;
    return *from != 0;
}
size_t wcrtomb(char *to, wchar_t c, mbstate_t *state) {
    if (!isascii(c)) return errno = EILSEQ, -1;
    if (to) *to = c;
    return 1;
}
size_t mbrlen(const char *from, size_t n, mbstate_t *state) { return mbrtowc(0, from, n, state); }
int mbsinit(const mbstate_t *state) { return 1; }
int mbtowc(wchar_t *to, const char *from, size_t n) { return n ? mbrtowc(to, from, n, 0) : -1; }
int mblen(const char *from, size_t n) { return mbtowc(0, from, n); }
int wctomb(char *to, wchar_t c) { return to ? wcrtomb(to, c, 0) : 0; }

#define CONVERT(name, To, From) \
    size_t name(To *to, const From *from, size_t limit) { \
        size_t n = 0; \
        for (; !to || n < limit; n++) { \
            if (!isascii(from[n])) return errno = EILSEQ, -1; \
            if (to) to[n] = from[n]; \
            if (!from[n]) break; \
        } \
        return n; \
    }
CONVERT(mbstowcs, wchar_t, char)
CONVERT(wcstombs, char, wchar_t)
