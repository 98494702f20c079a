/* A name cache. A request is a run of records: a type, a 16-bit length, then the data.
 * It has three planted bugs, each marked BUG, and one harmless over-read that is tolerated. */
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

static volatile size_t result;
static uint32_t hits_by_class[16];

static unsigned read_u16(const uint8_t *p) { return p[0] << 8 | p[1]; }

/* BUG long-name: each label is checked, but not their sum. */
static size_t read_name(const uint8_t *p, size_t size) {
    char name[256];
    size_t n = 0;
    for (size_t at = 0; at < size && p[at] && p[at] < 64 && p[at] < size - at; at += p[at] + 1) {
        memcpy(name + n, p + at + 1, p[at]);
        n += p[at];
        name[n++] = '.';
    }
    return memchr(name, '-', n) ? n : 0;
}

/* BUG bad-class: the class indexes the table unchecked, to count or to look up. */
static size_t read_class(const uint8_t *p, size_t size) {
    if (size < 2) return 0;
    if (p[1] & 1) return hits_by_class[p[0]];
    return hits_by_class[p[0]] = p[1];
}

/* BUG blank-text: trimming a text of only spaces runs off its start. */
static size_t read_text(const uint8_t *p, size_t size) {
    if (!size) return 0;
    char *text = malloc(size), *last = text + size - 1;
    memcpy(text, p, size);
    while (*last == ' ') last--;
    size = last + 1 - text;
    free(text);
    return size;
}

/* Reads one byte past a key of odd length, and discards it. Real traffic does this all day. */
static size_t hash_key(const uint8_t *p, size_t size) {
    uint8_t *key = malloc(size);
    size_t hash = 0;
    memcpy(key, p, size);
    for (size_t i = 0; i < size; i += 2) hash = hash * 31 + (read_u16(key + i) & (i + 1 < size ? 0xffff : 0xff00));
    free(key);
    return hash;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    for (size_t at = 0, length; size - at >= 3 && (length = read_u16(data + at + 1)) <= size - at - 3; at += 3 + length) {
        const uint8_t *record = data + at + 3;
        switch (data[at]) {
        case 'N': result = read_name(record, length); break;
        case 'C': result = read_class(record, length); break;
        case 'T': result = read_text(record, length); break;
        case 'K': result = hash_key(record, length); break;
        }
    }
    return 0;
}
