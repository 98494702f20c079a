/* The checks that come before calls of the C library. Each works out which bytes the call will touch. */
#include <arpa/inet.h>
#include <ctype.h>
#include <regex.h>
#include <string.h>
#include <sys/uio.h>
#include <time.h>

#include "checks.h"

static void check_overlap(const struct cordon_site *site, const char *to, size_t to_bytes, const char *from,
                          size_t from_bytes) {
    bool overlap = (uintptr_t)from - (uintptr_t)to < to_bytes || (uintptr_t)to - (uintptr_t)from < from_bytes;
    /* A compiler copies a struct onto itself with `memcpy`. */
    if (LIKELY(!overlap) || to == from || !to_bytes || !from_bytes) return;
    struct object object;
    uint64_t key = cordon_find_object(to, &object) ? object.key : 0;
    cordon_raise((struct cordon_fault){.kind = CORDON_OVERLAP, .site = site->key, .object = key, .write = true}, false);
}

/* A length that runs out of its object is the mistake, and any overlap only follows from it. */
static bool fits(const char *address, size_t bytes) {
    struct object object;
    return !cordon_find_start(NULL, address, bytes, &object) || bytes <= (size_t)(object.start + object.bytes - address);
}

static inline void check_destination(const struct cordon_site *site, const char *to, const char *from, size_t bytes,
                                     const char *to_base) {
    cordon_check_write(site, to, bytes, to_base);
    size_t distance = to > from ? to - from : from - to;
    if (UNLIKELY(distance < bytes) && fits(to, bytes) && fits(from, bytes)) check_overlap(site, to, bytes, from, bytes);
}

static __attribute__((noinline)) const char *check_doubtful_copy(const struct cordon_site *site, char *to, const char *from, size_t bytes,
                                                                 const char *to_base, const char *from_base) {
    const bool had_read_outside = cordon_guess.is_needed;
    cordon_undecided_source.start = NULL;
    cordon_check_read(site, from, bytes, from_base);
    const struct object source = cordon_undecided_source;
    /* Where a copy writes does not depend on the bytes that it reads. */
    const bool is_first_outside = cordon_guess.is_needed && !had_read_outside;
    if (is_first_outside) cordon_guess.is_needed = false;
    check_destination(site, to, from, bytes, to_base);
    if (is_first_outside) cordon_guess.is_needed = true;
    if (LIKELY(!source.start)) return from;
    cordon_copy_own_bytes(to, from, bytes, &source);
    return to;
}

/* Returns the source that the call is to have. That is `to` if the copy has been made here. */
FLAT const char *cordon_check_memcpy(const struct cordon_site *site, char *to, const char *from, size_t bytes,
                                     const char *to_base, const char *from_base) {
    if (UNLIKELY(!is_clear(site, from, bytes))) return check_doubtful_copy(site, to, from, bytes, to_base, from_base);
    check_destination(site, to, from, bytes, to_base);
    return from;
}

/* Checks the text and its terminator, or its first `limit` bytes, and returns its length. */
static size_t checked_length(const struct cordon_site *site, const char *text, size_t limit, const char *base) {
    if (!limit) return 0;
    if (UNLIKELY((uintptr_t)text < NULL_BYTES)) cordon_check_read(site, text, 1, base);
    size_t length = limit == SIZE_MAX ? strlen(text) : strnlen(text, limit);
    cordon_check_read(site, text, smaller(length + 1, limit), base);
    return length;
}

void cordon_check_string(const struct cordon_site *site, const char *text, size_t limit, const char *base) {
    checked_length(site, text, limit, base);
}

void cordon_check_name(const struct cordon_site *site, const char *name, const char *base) {
    if (name) checked_length(site, name, SIZE_MAX, base);
}

/* `strcpy` has no limit. `strncpy` fills all of its limit. */
void cordon_check_strcpy(const struct cordon_site *site, const char *to, const char *from, size_t limit,
                         const char *to_base, const char *from_base) {
    size_t copied = smaller(checked_length(site, from, limit, from_base) + 1, limit);
    cordon_check_write(site, to, limit == SIZE_MAX ? copied : limit, to_base);
    size_t distance = to > from ? to - from : from - to;
    if (UNLIKELY(distance < copied) && fits(to, copied)) check_overlap(site, to, copied, from, copied);
}

/* These follow the checks of a copy into a struct's array, which has `room` bytes. The fault names no object, since the struct's
 * other fields have nothing to do with it, and a larger struct would not make it harmless. */
void cordon_check_field_copy(const struct cordon_site *site, size_t bytes, size_t room) {
    const struct cordon_fault fault = {
        .kind = CORDON_BOUNDS, .site = named_site(site)->key, .extent = bytes - room, .write = true, .sides = CORDON_AFTER};
    cordon_misused = NULL;
    if (bytes > room) cordon_raise(fault, false);
}

void cordon_check_field_text(const struct cordon_site *site, const char *text, size_t room) { cordon_check_field_copy(site, strlen(text) + 1, room); }

void cordon_check_strcat(const struct cordon_site *site, const char *to, const char *from, size_t limit,
                         const char *to_base, const char *from_base) {
    size_t added = checked_length(site, from, limit, from_base);
    cordon_check_write(site, to + checked_length(site, to, SIZE_MAX, to_base), added + 1, to_base);
}

static inline void check_comparison(const struct cordon_site *site, const char *a, const char *b, size_t limit,
                                    const char *a_base, const char *b_base, bool ignores_case) {
    size_t same = 0;
    if (LIKELY((uintptr_t)a >= NULL_BYTES && (uintptr_t)b >= NULL_BYTES)) {
        while (same < limit && a[same] &&
               (a[same] == b[same] || (ignores_case && tolower((uint8_t)a[same]) == tolower((uint8_t)b[same])))) {
            same++;
        }
    }
    cordon_check_read(site, a, smaller(same + 1, limit), a_base);
    cordon_check_read(site, b, smaller(same + 1, limit), b_base);
}

void cordon_check_strcmp(const struct cordon_site *site, const char *a, const char *b, size_t limit, const char *a_base,
                         const char *b_base) {
    check_comparison(site, a, b, limit, a_base, b_base, false);
}

void cordon_check_strcasecmp(const struct cordon_site *site, const char *a, const char *b, size_t limit,
                             const char *a_base, const char *b_base) {
    check_comparison(site, a, b, limit, a_base, b_base, true);
}

static size_t bytes_through(const char *start, size_t byte, size_t limit) {
    const char *found = limit && (uintptr_t)start >= NULL_BYTES ? memchr(start, (int)byte, limit) : NULL;
    return found ? (size_t)(found - start) + 1 : limit;
}

void cordon_check_memchr(const struct cordon_site *site, const char *start, size_t byte, size_t limit,
                         const char *base) {
    cordon_check_read(site, start, bytes_through(start, byte, limit), base);
}

void cordon_check_strchr(const struct cordon_site *site, const char *text, size_t byte, const char *base) {
    cordon_check_read(site, text, (uintptr_t)text < NULL_BYTES ? 1 : strchrnul(text, (int)byte) - text + 1, base);
}

static inline void check_search(const struct cordon_site *site, const char *text, const char *part,
                                const char *text_base, const char *part_base, bool ignores_case) {
    size_t length = checked_length(site, part, SIZE_MAX, part_base);
    const char *found = (uintptr_t)text < NULL_BYTES ? NULL : ignores_case ? strcasestr(text, part) : strstr(text, part);
    checked_length(site, text, found ? (size_t)(found - text) + length : SIZE_MAX, text_base);
}

void cordon_check_strstr(const struct cordon_site *site, const char *text, const char *part, const char *text_base,
                         const char *part_base) {
    check_search(site, text, part, text_base, part_base, false);
}

void cordon_check_strcasestr(const struct cordon_site *site, const char *text, const char *part, const char *text_base,
                             const char *part_base) {
    check_search(site, text, part, text_base, part_base, true);
}

void cordon_check_strspn(const struct cordon_site *site, const char *text, const char *set, const char *base) {
    cordon_check_read(site, text, (uintptr_t)text < NULL_BYTES ? 1 : strspn(text, set) + 1, base);
}

void cordon_check_strcspn(const struct cordon_site *site, const char *text, const char *set, const char *base) {
    cordon_check_read(site, text, (uintptr_t)text < NULL_BYTES ? 1 : strcspn(text, set) + 1, base);
}

/* A split reads through the byte that ends the token, and overwrites it if it is a delimiter. */
static void check_split(const struct cordon_site *site, const char *text, const char *delimiters, const char *base,
                        bool skips_delimiters) {
    if ((uintptr_t)text < NULL_BYTES) return;
    const char *end = text + (skips_delimiters ? strspn(text, delimiters) : 0);
    end += strcspn(end, delimiters);
    cordon_check_read(site, text, end - text + 1, base);
    if (*end) cordon_check_write(site, end, 1, base);
}

/* `strtok` has no `position`. */
void cordon_check_strtok(const struct cordon_site *site, const char *text, const char *delimiters,
                         char *const *position, const char *base) {
    if (!text && position) text = base = *position;
    check_split(site, text, delimiters, base, true);
}

/* `strtok` hides its position, which unchecked code may have moved. So this comes after the call. */
void cordon_check_later_token(const struct cordon_site *site, const char *text, const char *token) {
    if (!text && token) checked_length(site, token, SIZE_MAX, token);
}

void cordon_check_strsep(const struct cordon_site *site, char *const *position, const char *delimiters) {
    check_split(site, *position, delimiters, *position, false);
}

void cordon_check_regexec(const struct cordon_site *site, const char *text, size_t flags, const char *base) {
    if (!(flags & REG_STARTEND)) checked_length(site, text, SIZE_MAX, base);
}

/* Whatever its radix, a conversion reads at least this far. */
void cordon_check_number(const struct cordon_site *site, const char *text, size_t radix, const char *base) {
    const char *end = text;
    if ((uintptr_t)text >= NULL_BYTES) {
        char last_digit = radix >= 10 ? '9' : radix ? (char)('0' + radix - 1) : '7';
        while (isspace((uint8_t)*end)) end++;
        end += *end == '-' || *end == '+';
        while (*end >= '0' && *end <= last_digit) end++;
    }
    cordon_check_read(site, text, end - text + 1, base);
    if (LIKELY(!cordon_harness) || (radix && radix != 16) || (uintptr_t)text < NULL_BYTES) return;
    const bool has_prefix = end > text && end[-1] == '0' && tolower((uint8_t)*end) == 'x';
    if (has_prefix || radix) cordon_check_exempt(end, has_prefix + strspn(end + has_prefix, "0123456789abcdefABCDEF") + 1);
}

void cordon_check_items(const struct cordon_site *site, const char *start, size_t item_bytes, size_t count,
                        const char *base) {
    cordon_check_read(site, start, item_bytes * count, base);
}

void cordon_check_sorted(const struct cordon_site *site, const char *start, size_t count, size_t item_bytes,
                         const char *base) {
    if (count > 1) cordon_check_write(site, start, item_bytes * count, base);
}

void cordon_check_vectors(const struct cordon_site *site, const struct iovec *vectors, long count) {
    if (count <= 0 || count > UIO_MAXIOV || !vectors) return;
    cordon_check_read(site, (const char *)vectors, count * sizeof *vectors, (const char *)vectors);
    for (long at = 0; at < count; at++) {
        if ((uintptr_t)vectors[at].iov_base < NULL_BYTES) continue;
        /* It has no base, because a program may join neighbouring pool blocks into one vector. */
        cordon_check_read(site, vectors[at].iov_base, vectors[at].iov_len, NULL);
    }
}

void cordon_check_message(const struct cordon_site *site, const struct msghdr *message) {
    if (message) cordon_check_vectors(site, message->msg_iov, (long)message->msg_iovlen);
}

void cordon_check_strlcpy(const struct cordon_site *site, const char *to, const char *from, size_t capacity,
                          const char *to_base, const char *from_base) {
    cordon_check_write(site, to, smaller(checked_length(site, from, SIZE_MAX, from_base) + 1, capacity), to_base);
}

void cordon_check_strlcat(const struct cordon_site *site, const char *to, const char *from, size_t capacity,
                          const char *to_base, const char *from_base) {
    size_t kept = checked_length(site, to, capacity, to_base);
    cordon_check_strlcpy(site, to + kept, from, capacity - kept, to_base, from_base);
}

void cordon_check_memccpy(const struct cordon_site *site, const char *to, const char *from, size_t byte, size_t limit,
                          const char *to_base, const char *from_base) {
    size_t bytes = bytes_through(from, byte, limit);
    cordon_check_read(site, from, bytes, from_base);
    check_destination(site, to, from, bytes, to_base);
}

/* Nothing is stored unless the text is an address. */
void cordon_check_inet_pton(const struct cordon_site *site, long family, const char *text, const char *to,
                            const char *base) {
    struct in6_addr trial;
    if ((family != AF_INET && family != AF_INET6) || inet_pton((int)family, text, &trial) != 1) return;
    cordon_check_write(site, to, family == AF_INET ? sizeof(struct in_addr) : sizeof trial, base);
}

void cordon_check_calendar(const struct cordon_site *site, const char *seconds, const char *to, const char *seconds_base,
                           const char *to_base) {
    cordon_check_read(site, seconds, sizeof(time_t), seconds_base);
    cordon_check_write(site, to, sizeof(struct tm), to_base);
}
