/* POSIX regular expressions. A pattern becomes a small program, and matching tries each step at each
 * place in the text at most once, so no text makes it slow. */
#include <cordon.h>
#include <ctype.h>
#include <regex.h>
#include <stdlib.h>
#include <string.h>

enum { ONE_OF, EITHER, JUMP, SAVE, ANCHOR, BACK_REFERENCE, MATCH };
enum { STEPS_MAX = 1 << 16, NO_LIMIT = -1 };

/* One instruction of a compiled pattern. Jumps are relative, so a run of steps can be moved or
 * copied. EITHER tries the next step first. */
struct step { int kind, value; uint64_t set[4]; };
struct program { struct step *steps; int count, room, flags, groups, depth, error, repeats_nothing; const char *at; };

static struct step *insert(struct program *p, int place, int kind, int value) {
    if (p->count == p->room) p->steps = reallocarray(p->steps, p->room = 2 * p->room + 16, sizeof *p->steps);
    if (p->count == STEPS_MAX) cordon_diverge("a very large pattern in regcomp");
    memmove(p->steps + place + 1, p->steps + place, (p->count++ - place) * sizeof *p->steps);
    p->steps[place] = (struct step){kind, value};
    return p->steps + place;
}
static struct step *append(struct program *p, int kind, int value) { return insert(p, p->count, kind, value); }

static void admit(struct program *p, uint64_t *set, unsigned char c) {
    set[c / 64] |= 1ull << c % 64;
    if (p->flags & REG_ICASE && isalpha(c)) set[1] |= 1ull << (c ^ 32) % 64;
}
static void admit_class(struct program *p, uint64_t *set, int (*test)(int)) {
    for (int c = 0; c < 128; c++)
        if (test(c)) admit(p, set, c);
}
static void invert(uint64_t *set, int but_newline) {
    for (int i = 0; i < 4; i++) set[i] = ~set[i];
    if (but_newline) set[0] &= ~(1ull << '\n');
}
static int is_word(int c) { return isalnum(c) || c == '_'; }

static int take(struct program *p, const char *text) {
    return strncmp(p->at, text, strlen(text)) ? 0 : (p->at += strlen(text), 1);
}
/* Returns whether this operator comes next. In a basic pattern it has a backslash before it. */
static int sees(struct program *p, char operator) {
    return p->flags & REG_EXTENDED ? *p->at == operator : *p->at == '\\' && p->at[1] == operator;
}
static int take_operator(struct program *p, char operator) {
    return sees(p, operator) && (p->at += p->flags & REG_EXTENDED ? 1 : 2);
}
static int at_end(struct program *p) { return !*p->at || sees(p, '|') || (p->depth && sees(p, ')')); }

static void brackets(struct program *p, uint64_t *set) {
#define CLASS(name) {"[:" #name ":]", is##name},
    static const struct { const char *name; int (*test)(int); } classes[] = {
        CLASS(alnum) CLASS(alpha) CLASS(blank) CLASS(cntrl) CLASS(digit) CLASS(graph)
        CLASS(lower) CLASS(print) CLASS(punct) CLASS(space) CLASS(upper) CLASS(xdigit)};
    int inverted = take(p, "^");
    do {
        const char *before = p->at;
        for (int i = 0; i < 12 && p->at == before; i++)
            if (take(p, classes[i].name)) admit_class(p, set, classes[i].test);
        if (p->at != before) continue;
        if (take(p, "[.") || take(p, "[=")) cordon_diverge("a collating element in regcomp");
        if (!*p->at || take(p, "[:")) return (void)(p->error = REG_EBRACK);
        unsigned char low = *p->at++, high = low;
        if (*p->at == '-' && p->at[1] && p->at[1] != ']') high = p->at[1], p->at += 2;
        if (low > high) p->error = REG_ERANGE;
        for (int c = low; c <= high; c++) admit(p, set, c);
    } while (!take(p, "]"));
    if (inverted) invert(set, p->flags & REG_NEWLINE);
}

static void escape(struct program *p) {
    char c = *p->at;
    if (!c) return (void)(p->error = REG_EESCAPE);
    p->at++;
    if (strchr("bB<>`'", c)) return (void)append(p, ANCHOR, c);
    if (c > '0' && c <= '9') return (void)(c - '0' > p->groups ? p->error = REG_ESUBREG : !append(p, BACK_REFERENCE, 0));
    uint64_t *set = append(p, ONE_OF, 0)->set;
    if (!strchr("wWsS", c)) return admit(p, set, c);
    admit_class(p, set, tolower(c) == 'w' ? is_word : isspace);
    if (isupper(c)) invert(set, 0);
}

static void alternatives(struct program *p);

static void atom(struct program *p, int first) {
    int extended = p->flags & REG_EXTENDED;
    if (take_operator(p, '(')) {
        int group = ++p->groups;
        append(p, SAVE, 2 * group), p->depth++, alternatives(p), p->depth--, append(p, SAVE, 2 * group + 1);
        if (!take_operator(p, ')') && !p->error) p->error = REG_EPAREN;
        return;
    }
    if (!extended && sees(p, ')')) p->error = REG_EPAREN;
    if (!extended && sees(p, '{')) p->error = REG_BADRPT;
    char c = *p->at++;
    if (extended && strchr("*+?{", c)) p->error = REG_BADRPT;
    else if (c == '\\') escape(p);
    else if (c == '[') brackets(p, append(p, ONE_OF, 0)->set);
    else if (c == '.') invert(append(p, ONE_OF, 0)->set, p->flags & REG_NEWLINE);
    else if ((c == '^' && (extended || first)) || (c == '$' && (extended || at_end(p)))) append(p, ANCHOR, c);
    else admit(p, append(p, ONE_OF, 0)->set, c);
}

/* Returns whether the last steps, from this one on, can match without taking a character. */
static int can_be_empty(struct program *p, int index) {
    for (; index < p->count && p->steps[index].kind != ONE_OF; index++) {
        struct step *step = p->steps + index;
        if (step->kind == EITHER && can_be_empty(p, index + step->value)) return 1;
        if (step->kind == JUMP && step->value > 0) index += step->value - 1;
    }
    return index >= p->count;
}

/* Replaces the steps from `start` with between `least` and `most` copies of them. */
static void repeat(struct program *p, int start, int least, int most) {
    int length = p->count - start, copies = most == NO_LIMIT ? least + 1 : most;
    struct step *body = memcpy(calloc(length, sizeof *body), p->steps + start, length * sizeof *body);
    if (!(p->flags & REG_EXTENDED) && length && p->steps[p->count - 1].kind == JUMP) cordon_diverge("a repeated repetition in regcomp");
    p->repeats_nothing |= most != 1 && p->groups && can_be_empty(p, start);
    p->count = start;
    for (int copy = 0; copy < copies && !p->error; copy++) {
        if (copy >= least) append(p, EITHER, (copies - copy) * (length + 1) + (most == NO_LIMIT));
        for (int i = 0; i < length; i++) *append(p, 0, 0) = body[i];
    }
    if (most == NO_LIMIT) append(p, JUMP, -length - 1);
    free(body);
}

static int count(struct program *p, int absent) {
    long value = isdigit(*p->at) ? strtol(p->at, (char **)&p->at, 10) : absent;
    return value > RE_DUP_MAX ? p->error = REG_ESIZE, 0 : value;
}

static void piece(struct program *p, int first) {
    int start = p->count;
    atom(p, first);
    for (int is_repeated = 0; !p->error && p->steps[start].kind != ANCHOR; is_repeated = 1) {
        /* In a basic expression, glibc refuses these two after another repetition. */
        if (is_repeated && !(p->flags & REG_EXTENDED) && (take(p, "*") || take_operator(p, '{'))) p->error = REG_BADRPT;
        else if (take(p, "*")) repeat(p, start, 0, NO_LIMIT);
        else if (take_operator(p, '+')) repeat(p, start, 1, NO_LIMIT);
        else if (take_operator(p, '?')) repeat(p, start, 0, 1);
        else if (take_operator(p, '{')) {
            const char *before = p->at;
            int least = count(p, 0), most = take(p, ",") ? count(p, NO_LIMIT) : least;
            if (p->at == before || !take_operator(p, '}') || (most != NO_LIMIT && most < least)) p->error = REG_BADBR;
            else repeat(p, start, least, most);
        } else return;
    }
}

static void alternatives(struct program *p) {
    int start = p->count;
    while (!p->error && !at_end(p)) piece(p, p->count == start);
    if (p->error || !take_operator(p, '|')) return;
    insert(p, start, EITHER, p->count - start + 2);
    int jump = p->count;
    append(p, JUMP, 0), alternatives(p);
    p->steps[jump].value = p->count - jump;
}

void regfree(regex_t *regex) {
    if (regex->buffer) free(((struct program *)regex->buffer)->steps), free(regex->buffer);
    regex->buffer = 0;
}

int regcomp(regex_t *regex, const char *pattern, int flags) {
    struct program *p = calloc(1, sizeof *p);
    __cordon_require_ascii(p->at = pattern), p->flags = flags;
    append(p, SAVE, 0), alternatives(p), append(p, SAVE, 1), append(p, MATCH, 0);
    *regex = (regex_t){.buffer = (void *)p, .re_nsub = p->groups};
    int error = p->error;
    if (error) regfree(regex);
    return error;
}

size_t regerror(int error, const regex_t *regex, char *to, size_t size) {
    /* glibc tells more kinds of bad pattern apart than regcomp does here. */
    if (error != REG_NOMATCH && !cordon_is_starting()) cordon_diverge("regerror for a bad pattern");
    return strlcpy(to, error == REG_NOMATCH ? "No match" : "Invalid regular expression", size) + 1;
}

/* An entry of the backtracking stack: a step to try at a position, or, if `step` is negative, a
 * group's boundary to restore. */
struct choice { int step, at; };
struct search {
    struct program *program;
    const unsigned char *text;
    int length, flags, *marks, *best;
    uint8_t *tried;
    struct choice *choices;
    size_t count, room;
};

static void postpone(struct search *s, int step, int at) {
    if (s->count == s->room) s->choices = reallocarray(s->choices, s->room = 2 * s->room + 32, sizeof *s->choices);
    s->choices[s->count++] = (struct choice){step, at};
}

static int is_anchored(struct search *s, int anchor, int at) {
    int before = at ? s->text[at - 1] : 0, after = at < s->length ? s->text[at] : 0, lines = s->program->flags & REG_NEWLINE;
    switch (anchor) {
    case '^': return at ? lines && before == '\n' : !(s->flags & REG_NOTBOL);
    case '$': return at < s->length ? lines && after == '\n' : !(s->flags & REG_NOTEOL);
    case '<': return !is_word(before) && is_word(after);
    case '>': return is_word(before) && !is_word(after);
    case 'b': return is_word(before) != is_word(after);
    case 'B': return is_word(before) == is_word(after);
    default: return at == (anchor == '`' ? 0 : s->length);
    }
}

/* Runs the pattern from one step and position until it fails or matches, and keeps the longest
 * match. */
static void follow(struct search *s, int index, int at) {
    for (;; index++) {
        struct step *step = &s->program->steps[index];
        size_t bit = (size_t)at * s->program->count + index;
        if (s->tried[bit / 8] >> bit % 8 & 1) return;
        s->tried[bit / 8] |= 1 << bit % 8;
        switch (step->kind) {
        case ONE_OF:
            if (at == s->length || !(step->set[s->text[at] / 64] >> s->text[at] % 64 & 1)) return;
            at++;
            break;
        case EITHER: postpone(s, index + step->value, at); break;
        case JUMP: index += step->value - 1; break;
        case SAVE: postpone(s, ~step->value, s->marks[step->value]), s->marks[step->value] = at; break;
        case ANCHOR: if (!is_anchored(s, step->value, at)) return; break;
        /* Back-references need more than linear time. Guessing the result could cause a false
         * fault, so the replay ends. */
        case BACK_REFERENCE: cordon_diverge("a back-reference in regexec");
        case MATCH:
            if (at > s->best[1]) memcpy(s->best, s->marks, 2 * (s->program->groups + 1) * sizeof(int));
            return;
        }
    }
}

int regexec(const regex_t *regex, const char *text, size_t wanted, regmatch_t matches[], int flags) {
    struct program *p = (void *)regex->buffer;
    int marks = 2 * (p->groups + 1), both[2 * marks], start = flags & REG_STARTEND ? matches->rm_so : 0;
    struct search s = {p, (void *)text, flags & REG_STARTEND ? matches->rm_eo : strlen(text), flags, both, both + marks};
    if (!(flags & REG_STARTEND)) __cordon_require_ascii(text);
    memset(both, -1, sizeof both);
    s.tried = calloc(s.length + 1, p->count / 8 + 1);
    for (; start <= s.length && s.best[1] < 0; start++)
        for (follow(&s, 0, start); s.count;) {
            struct choice next = s.choices[--s.count];
            if (next.step < 0) s.marks[~next.step] = next.at;
            else follow(&s, next.step, next.at);
        }
    free(s.tried), free(s.choices);
    if (s.best[1] < 0) return REG_NOMATCH;
    if (p->repeats_nothing && wanted > 1 && !(p->flags & REG_NOSUB)) cordon_diverge("the place of a repeated group that can be empty, in regexec");
    for (size_t i = 0; i < wanted && !(p->flags & REG_NOSUB); i++)
        matches[i] = i <= p->groups ? (regmatch_t){s.best[2 * i], s.best[2 * i + 1]} : (regmatch_t){-1, -1};
    return 0;
}
