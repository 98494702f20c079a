/* Functions on file names that use only their text. */
#include <cordon.h>
#include <ctype.h>
#include <fnmatch.h>
#include <string.h>

char *basename(const char *path) { return strrchr(path, '/') ? strrchr(path, '/') + 1 : (char *)path; }

static char *trim(char *path) {
    for (size_t n = strlen(path); n > 1 && path[n - 1] == '/';) path[--n] = 0;
    return path;
}
char *__xpg_basename(char *path) { return !path || !*path ? "." : *basename(trim(path)) ? basename(path) : path; }

char *dirname(char *path) {
    if (!path || !strchr(trim(path), '/')) return ".";
    *basename(path) = 0;
    return trim(path);
}

/* Tests a character against a class such as "[:alpha:]", and moves past it. */
static int is_in_class(const char **set, int c) {
#define CLASS(name) if (!strncmp(*set, "[:" #name ":]", sizeof #name + 3)) return *set += sizeof #name + 3, is##name(c);
    CLASS(alnum) CLASS(alpha) CLASS(blank) CLASS(cntrl) CLASS(digit) CLASS(graph)
    CLASS(lower) CLASS(print) CLASS(punct) CLASS(space) CLASS(upper) CLASS(xdigit)
    cordon_diverge("an unknown class or a collating element in fnmatch");
}

static int fold(unsigned char c, int flags) { return flags & FNM_CASEFOLD ? tolower(c) : c; }
static int begins_class(const char *set) { return *set == '[' && set[1] && strchr(":.=", set[1]); }

/* Reads one character of a pattern, with its backslash. */
static int literal(const char **pattern, int flags) {
    *pattern += **pattern == '\\' && !(flags & FNM_NOESCAPE);
    return **pattern ? fold(*(*pattern)++, flags) : -1;
}

/* Matches a character against the set after a "[", and returns the rest of the pattern. */
static const char *match_set(const char *set, unsigned char c, int flags) {
    int inverted = *set == '!' || *set == '^', found = 0;
    set += inverted;
    do {
        if (begins_class(set)) {
            found |= is_in_class(&set, c);
            continue;
        }
        int low = literal(&set, flags), high = low;
        if (*set == '-' && set[1] != ']') high = begins_class(++set) ? -1 : literal(&set, flags);
        if (high < 0) cordon_diverge("a malformed set in fnmatch");
        found |= low <= fold(c, flags) && fold(c, flags) <= high;
    } while (*set != ']');
    return !found == inverted ? set + 1 : 0;
}

int fnmatch(const char *pattern, const char *text, int flags) {
    if (flags & FNM_EXTMATCH) cordon_diverge("FNM_EXTMATCH");
    __cordon_require_ascii(pattern), __cordon_require_ascii(text);
    const char *after_star = 0, *swallowed = 0, *first = text;
    for (;;) {
        int is_slash = *text == '/' && flags & FNM_PATHNAME;
        int is_hidden = *text == '.' && flags & FNM_PERIOD && (text == first || (flags & FNM_PATHNAME && text[-1] == '/'));
        const char *rest = pattern;
        if (!*pattern && (!*text || (*text == '/' && flags & FNM_LEADING_DIR))) return 0;
        if (*pattern == '*' && !is_hidden) {
            after_star = ++pattern, swallowed = text;
            continue;
        }
        if (!*text || (*pattern && strchr("*?[", *pattern) && (is_slash || is_hidden))) rest = 0;
        else if (*pattern == '?') rest++;
        else if (*pattern == '[') rest = match_set(pattern + 1, *text, flags);
        else if (literal(&rest, flags) != fold(*text, flags)) rest = 0;
        if (rest) pattern = rest, text++;
        else if (after_star && *swallowed && (*swallowed != '/' || !(flags & FNM_PATHNAME))) pattern = after_star, text = ++swallowed;
        else return FNM_NOMATCH;
    }
}
