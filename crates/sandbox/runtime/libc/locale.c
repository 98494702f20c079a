/* Characters and the locale. That may be "C" or "C.UTF-8", which agree as long as all text is ASCII. */
#include <cordon.h>
#include <ctype.h>
#include <errno.h>
#include <langinfo.h>
#include <limits.h>
#include <locale.h>
#include <stdlib.h>
#include <string.h>
#include <wchar.h>
#include <wctype.h>

/* A locale_t other than LC_GLOBAL_LOCALE points to one of these. */
static char locales[2];
static int global_is_utf8;
static locale_t current = LC_GLOBAL_LOCALE;

static int is_utf8_locale(locale_t locale) { return locale == LC_GLOBAL_LOCALE ? global_is_utf8 : (char *)locale - locales; }
static int is_utf8(void) { return is_utf8_locale(current); }

/* Returns whether a character is ASCII. If it is not, only the "C" locale can go on. */
static int is_plain(int c) {
    if (!isascii(c) && is_utf8()) cordon_diverge("text that is not ASCII in a UTF-8 locale");
    return isascii(c);
}

void __cordon_require_ascii(const char *text) {
    while (is_utf8() && *text) is_plain(*text++);
}

/* As in glibc, the value for "true" is the class's bit. */
#define CLASS(name, test) \
    int is##name(int c) { return (test) ? _IS##name : 0; } \
    int isw##name(wint_t c) { return is_plain(c) ? is##name(c) : 0; }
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
wint_t towlower(wint_t c) { return is_plain(c) ? tolower(c) : c; }
wint_t towupper(wint_t c) { return is_plain(c) ? toupper(c) : c; }

static int names_utf8(const char *name) {
    const char *variables[] = {"LC_ALL", "LC_CTYPE", "LANG"};
    for (int i = 0; i < 3 && !*name; i++)
        if (getenv(variables[i])) name = getenv(variables[i]);
    if (!*name || !strcmp(name, "C") || !strcmp(name, "POSIX")) return 0;
    if (strcasecmp(name, "C.UTF-8") && strcasecmp(name, "C.utf8")) cordon_diverge("a locale other than C and C.UTF-8");
    return 1;
}

char *setlocale(int category, const char *name) {
    int has_characters = category == LC_ALL || category == LC_CTYPE;
    int chosen = name ? names_utf8(name) : has_characters && global_is_utf8;
    if (has_characters) global_is_utf8 = chosen;
    return chosen ? "C.UTF-8" : "C";
}

struct lconv *localeconv(void) {
    enum { NONE = CHAR_MAX };
    static struct lconv conventions = {".", "", "", "", "", "", "", "", "", "", NONE, NONE, NONE, NONE, NONE, NONE, NONE,
                                       NONE, NONE, NONE, NONE, NONE, NONE, NONE};
    return &conventions;
}

char *nl_langinfo(nl_item item) {
    if (item == CODESET) return is_utf8() ? "UTF-8" : "ANSI_X3.4-1968";
    if (item != RADIXCHAR && item != THOUSEP) cordon_unsupported();
    return item == RADIXCHAR ? "." : "";
}

locale_t newlocale(int categories, const char *name, locale_t base) {
    int chosen = names_utf8(name);
    return (locale_t)(locales + (categories & LC_CTYPE_MASK ? chosen : base && is_utf8_locale(base)));
}
locale_t duplocale(locale_t locale) { return (locale_t)(locales + is_utf8_locale(locale)); }
locale_t uselocale(locale_t locale) {
    locale_t old = current;
    return current = locale ? locale : old, old;
}
void freelocale(locale_t locale) {}

size_t __ctype_get_mb_cur_max(void) { return is_utf8() ? 6 : 1; }

size_t mbrtowc(wchar_t *to, const char *from, size_t n, mbstate_t *state) {
    if (!from) return 0;
    if (!n) return -2;
    if (!is_plain(*from)) return errno = EILSEQ, -1;
    if (to) *to = *from;
    return *from != 0;
}
size_t wcrtomb(char *to, wchar_t c, mbstate_t *state) {
    if (!is_plain(c)) return errno = EILSEQ, -1;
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
            if (!is_plain(from[n])) return errno = EILSEQ, -1; \
            if (to) to[n] = from[n]; \
            if (!from[n]) break; \
        } \
        return n; \
    }
CONVERT(mbstowcs, wchar_t, char)
CONVERT(wcstombs, char, wchar_t)
