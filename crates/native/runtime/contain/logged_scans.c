/* Stand-ins for the reads of a client's stream whose length is not known beforehand: `fscanf`, `scanf` and `getdelim`.
 *
 * The C library reads into memory of its own choosing, which is then exchanged with the program's. So that memory has the
 * displaced bytes until the commit, and a second exchange after a rewind puts them back. */
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>

#include "../record/descriptors.h"
#include "cordon_scan.h"
#include "logged_io.h"

static void exchange(char *one, char *other, size_t bytes) {
    char spare[256];
    for (size_t at = 0; at < bytes; at += sizeof spare) {
        const size_t part = bytes - at < sizeof spare ? bytes - at : sizeof spare;
        memcpy(spare, one + at, part);
        memcpy(one + at, other + at, part);
        memcpy(other + at, spare, part);
    }
}

static void discard(void *block) {
    const int saved_errno = errno;
    free(block);
    errno = saved_errno;
}

static void discard_at_commit(void *block) {
    if (block && !cordon_undo_at_commit(discard, block, 0)) discard(block);
}

/* ---- getdelim */

enum { FIRST_LINE_BYTES = 120 };

/* It leaves `displaced` null if the program had no buffer, or the stream is not a client's. */
static ssize_t receive_line(char **line, size_t *capacity, int delimiter, FILE *stream, char **displaced) {
    const bool is_staged = *line && *capacity && is_live_client(stream->_fileno);
    size_t room = *capacity < FIRST_LINE_BYTES ? *capacity : FIRST_LINE_BYTES;
    if (!is_staged || !(*displaced = malloc(room))) return getdelim(line, capacity, delimiter, stream);
    const ssize_t length = getdelim(displaced, &room, delimiter, stream);
    if (length < 0) return length;
    if ((size_t)length >= *capacity) {
        if (room < 2 * *capacity) room = 2 * *capacity;
        char *grown = realloc(*line, room);
        if (!grown) return -1;
        *line = grown;
        *capacity = room;
    }
    exchange(*line, *displaced, length + 1);
    return length;
}

static void discard_line(void *displaced) { discard(*(char **)displaced); }

static __attribute__((noinline)) ssize_t await_line(char **line, size_t *capacity, int delimiter, FILE *stream, char **displaced) {
    ssize_t length = -1;
    pthread_cleanup_push(discard_line, (void *)displaced);
    length = receive_line(line, capacity, delimiter, stream, displaced);
    pthread_cleanup_pop(false);
    return length;
}

static ssize_t get_line(char **line, size_t *capacity, int delimiter, FILE *stream, struct frame *caller) {
    char *displaced = NULL;
    cordon_undo_commit();
    if (!line || !capacity) return errno = EINVAL, -1;
    const ssize_t length = await_line(line, capacity, delimiter, stream, &displaced);
    if (!cordon_stream_rewound(stream, length > 0, caller)) return discard_at_commit(displaced), length;
    displaced ? memcpy(*line, displaced, length + 1) : memset(*line, 0, length);
    discard(displaced);
    return getdelim(line, capacity, delimiter, stream);
}

ssize_t cordon_logged_getdelim(char **line, size_t *capacity, int delimiter, FILE *stream) {
    return get_line(line, capacity, delimiter, stream, CALLER);
}

ssize_t cordon_logged_getline(char **line, size_t *capacity, FILE *stream) { return get_line(line, capacity, '\n', stream, CALLER); }

/* ---- fscanf */

enum { UNREACHED = -1, LONG_DOUBLE_BYTES = 10, POINTERS_PER_FIELD = 3, FORMAT_BYTES_PER_FIELD = sizeof " %lnm%ln" };

/* A conversion that stores something. */
struct field {
    enum { NUMBER, POSITION, NEW_BLOCK, TEXT } kind;
    char *target;
    size_t bytes; /* In the end, how many the scan has stored. */
    char *text;
    long start, end; /* The text's positions in the input. */
    union {
        long word;
        void *block;
        long double widest;
    } value;
};

struct scan {
    struct field *fields;
    size_t count;
    /* What the C library is given in place of the program's format and targets. */
    char *format;
    void **pointers;
};
#define EACH_FIELD(it, scan) struct field *it = (scan)->fields; (it) < (scan)->fields + (scan)->count; (it)++

static char *target_at(va_list targets, size_t number) {
    char *target = NULL;
    va_list rest;
    va_copy(rest, targets);
    while (number--) target = va_arg(rest, char *);
    va_end(rest);
    return target;
}

/* Returns false for wide text, and for anything else that it does not follow. */
static bool plan(struct scan *scan, const char *format, va_list targets) {
    char *out = scan->format;
    void **pointer = scan->pointers;
    for (const char *start; (start = strchr(format, '%'));) {
        out = mempcpy(out, format, start - format);
        const char *after_digits = start + 1 + strspn(start + 1, "0123456789");
        const char *flags = *after_digits == '$' ? after_digits + 1 : start + 1;
        const char *width = flags + strspn(flags, "*'I"), *modifier = width + strspn(width, "0123456789");
        char letter = '%';
        if (!(format = *flags == '%' ? flags + 1 : end_of_conversion(width, &letter))) return false;
        if (letter == '%' || memchr(flags, '*', width - flags)) {
            out = mempcpy(out, start, format - start);
            continue;
        }
        struct field *field = &scan->fields[scan->count++];
        *field = (struct field){
            .kind = *modifier == 'm' ? NEW_BLOCK : letter == 'n' ? POSITION : strchr("sc[", letter) ? TEXT : NUMBER,
            .target = target_at(targets, *after_digits == '$' ? strtoul(start + 1, NULL, 10) : scan->count),
            .bytes = number_bytes(modifier, letter),
            .value.word = UNREACHED,
        };
        if (!field->target) return false;
        if (field->bytes > LONG_DOUBLE_BYTES) field->bytes = LONG_DOUBLE_BYTES; /* The rest is padding. */
        if (field->kind != TEXT) {
            out = field->kind == POSITION ? stpcpy(out, "%ln") : mempcpy(stpcpy(out, "%"), flags, format - flags);
            *pointer++ = &field->value;
            continue;
        }
        /* The C library overruns its own block for a long `%mc`. */
        const bool is_counted = letter == 'c';
        if (*modifier != letter || (is_counted && !(field->text = malloc(strtoul(width, NULL, 10) ?: 1)))) return false;
        field->bytes = !is_counted;
        out = mempcpy(stpcpy(out, letter == 's' ? " %ln%" : "%ln%"), flags, modifier - flags);
        out = stpcpy(mempcpy(stpcpy(out, is_counted ? "" : "m"), modifier, format - modifier), "%ln");
        *pointer++ = &field->start;
        *pointer++ = is_counted ? field->text : (void *)&field->text;
        *pointer++ = &field->end;
    }
    stpcpy(out, format);
    return true;
}

static void discard_texts(void *scan) {
    for (EACH_FIELD(field, (struct scan *)scan)) discard(field->text);
    ((struct scan *)scan)->count = 0;
}

static __attribute__((noinline)) int await_fields(struct scan *scan, FILE *stream) {
    /* A list that has used up its registers takes all the rest from an array. */
    enum { INTEGER_REGISTER_BYTES = 48 };
    va_list pointers = {{.gp_offset = INTEGER_REGISTER_BYTES, .overflow_arg_area = (void *)scan->pointers}};
    int result = EOF;
    pthread_cleanup_push(discard_texts, scan);
    result = vfscanf(stream, scan->format, pointers); /* NOLINT: the list needs no `va_start`. */
    pthread_cleanup_pop(false);
    int left = result;
    for (EACH_FIELD(field, scan)) {
        const bool is_assigned = field->kind != POSITION && left-- > 0;
        /* A position is not counted, and nor is the null pointer of a conversion that fails. */
        field->bytes = is_assigned || field->value.word != UNREACHED ? field->bytes + field->end - field->start : 0;
    }
    return result;
}

static void exchange_field(struct field *field) { exchange(field->target, field->text ?: (char *)&field->value, field->bytes); }

/* A variable may be the target of several fields. */
static void take_back_fields(struct scan *scan) {
    for (size_t left = scan->count; left--;) {
        struct field *field = &scan->fields[left];
        exchange_field(field);
        if (field->kind == NEW_BLOCK && field->bytes) discard(field->value.block);
    }
    discard_texts(scan);
}

static int scan_client(FILE *stream, const char *format, va_list targets, struct frame *caller) {
    size_t count_max = 1;
    for (const char *at = format; *at; at++) count_max += *at == '%';
    struct field fields[count_max];
    void *pointers[POINTERS_PER_FIELD * count_max];
    char own_format[strlen(format) + FORMAT_BYTES_PER_FIELD * count_max];
    struct scan scan = {fields, 0, own_format, pointers};

    const bool is_staged = plan(&scan, format, targets);
    if (!is_staged) discard_texts(&scan);
    const int result = is_staged ? await_fields(&scan, stream) : vfscanf(stream, format, targets);
    for (EACH_FIELD(field, &scan)) exchange_field(field);
    if (cordon_stream_rewound(stream, result > 0, caller)) return take_back_fields(&scan), vfscanf(stream, format, targets);
    if (!is_staged) cordon_undo_commit();
    for (EACH_FIELD(field, &scan)) discard_at_commit(field->text);
    return result;
}

static int scan_stream(FILE *stream, const char *format, va_list targets, struct frame *caller) {
    cordon_undo_commit();
    if (is_live_client(stream->_fileno)) return scan_client(stream, format, targets, caller);
    const int result = vfscanf(stream, format, targets);
    cordon_note_input(stream->_fileno, false, caller);
    return result;
}

int cordon_logged_fscanf(FILE *stream, const char *format, ...) {
    va_list targets;
    va_start(targets, format);
    const int result = scan_stream(stream, format, targets, CALLER);
    va_end(targets);
    return result;
}

int cordon_logged_scanf(const char *format, ...) {
    va_list targets;
    va_start(targets, format);
    const int result = scan_stream(stdin, format, targets, CALLER);
    va_end(targets);
    return result;
}
