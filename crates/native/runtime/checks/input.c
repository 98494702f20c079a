/* The checks around calls that fill a buffer with as much as there is.
 *
 * Correct programs give `read` more capacity than the buffer has, if they know that less will come. So the call is
 * limited to the buffer and its padding, and what it did write is judged afterwards. */
#include <errno.h>
#include <limits.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>

#include "checks.h"
#include "cordon_undo.h"

size_t cordon_limit_input(const char *buffer, size_t count, size_t item_bytes) {
    struct object object;
    size_t bytes;
    if (__builtin_mul_overflow(count, item_bytes, &bytes)) bytes = SIZE_MAX;
    if (!item_bytes || !cordon_find_start(NULL, buffer, bytes, &object)) return count;
    const bool is_block = cordon_is_block(object.start);
    size_t padded = is_block ? slot_at(object.start).region->slot_bytes : cordon_padded_bytes(object.bytes);
    if (is_block && is_annex(slot_at(buffer))) padded = object.bytes + PIECE_PADDING;
    const char *end = object.start + padded;
    return buffer < end ? smaller(count, (size_t)(end - buffer) / item_bytes ?: 1) : count;
}

/* No limit makes a call harmless if it starts before its base's object, or in another. */
static bool starts_astray(const struct cordon_site *site, const char *buffer, size_t count, const char *base) {
    if (!buffer || !count || is_clear(site, buffer, 1)) return false;
    struct object landed, meant;
    if (cordon_find_array(site, base, &meant)) return true;
    if (!cordon_find_object(base, &meant) || !contains(&meant, base, 0)) return false;
    return buffer < meant.start || !cordon_find_object(buffer, &landed) || landed.start != meant.start;
}

void cordon_check_start(const struct cordon_site *site, const char *buffer, size_t count, const char *base) {
    if (starts_astray(site, buffer, count, base)) cordon_check_write(site, buffer, 1, base);
}

/* Returns where a read is to store. A fault can be contained only after the read, which takes the checkpoint. So input
 * that would land astray waits in the runtime's memory until it has been judged, if it fits there. */
char *cordon_check_place(const struct cordon_site *site, char *buffer, size_t bytes, const char *base) {
    if (!starts_astray(site, buffer, bytes, base)) return buffer;
    char *scratch = bytes <= THREAD_SCRATCH_BYTES ? cordon_thread_scratch() : NULL;
    if (!scratch) cordon_check_write(site, buffer, 1, base);
    return scratch ?: buffer;
}

void cordon_check_delivery(char *buffer, const char *place, long result, size_t limit) {
    if (LIKELY(place == buffer) || result <= 0) return;
    cordon_undo_save(buffer, smaller(result, limit));
    memcpy(buffer, place, smaller(result, limit));
}

/* A bound that ends before the object does is that of a field, which only the C library checks. It also keeps
 * the bound wherever an overrun would go unseen. */
size_t cordon_limit_fortified_at(const struct cordon_site *site, const char *buffer, size_t bound) {
    struct object object;
    if (!cordon_find_object(buffer, &object) || bound != (size_t)(object.start + object.bytes - buffer)) return bound;
    const bool is_watched = cordon_mode & WATCHES_EVERYTHING || (site && roles_of(named_site(site)->key) & SITE_OF_BOUNDS) ||
                            roles_of(object.key) & NAMED_FOR_BOUNDS;
    return is_watched ? SIZE_MAX : bound;
}

/* A library that an earlier pass compiled calls this. */
size_t cordon_limit_fortified(const char *buffer, size_t bound) { return cordon_limit_fortified_at(NULL, buffer, bound); }

/* On TCP, this flag makes a call drop the bytes that it receives. */
bool cordon_check_discards(long socket, long flags) {
    if (!(flags & MSG_TRUNC)) return false;
    int protocol = 0, saved_errno = errno;
    getsockopt((int)socket, SOL_SOCKET, SO_PROTOCOL, &protocol, &(socklen_t){sizeof protocol});
    errno = saved_errno;
    return protocol == IPPROTO_TCP || protocol == IPPROTO_MPTCP;
}

/* This call takes no size, so it is tried first. Even one that fails stores the part of the path that it has resolved. */
void cordon_check_realpath(const struct cordon_site *site, const char *path, const char *to, const char *base) {
    char *trial = to && cordon_limit_input(to, PATH_MAX, 1) < PATH_MAX ? cordon_thread_scratch() : NULL;
    if (!trial) return cordon_check_start(site, to, 1, base);
    int saved_errno = errno;
    *trial = 0;
    (void)!realpath(path, trial);
    errno = saved_errno;
    if (*trial) cordon_check_write(site, to, strlen(trial) + 1, base);
}

void cordon_check_input(const struct cordon_site *site, const char *buffer, long result, size_t limit,
                        size_t item_bytes, const char *base) {
    if (result > 0 && buffer) cordon_check_write(site, buffer, smaller(result, limit) * item_bytes, base);
}

void cordon_check_counted(const struct cordon_site *site, const char *buffer, long result, const size_t *count,
                          const char *base) {
    if (result > 0) cordon_check_write(site, buffer, *count, base);
}

void cordon_check_line(const struct cordon_site *site, const char *line, const char *base) {
    if (line) cordon_check_write(site, line, strlen(line) + 1, base);
}

/* Returns `vectors`, or a copy that ends with the first one that had to be limited. */
struct iovec *cordon_limit_vectors(struct iovec *vectors, long count) {
    for (long at = 0; vectors && count <= UIO_MAXIOV && at < count; at++) {
        size_t limit = cordon_limit_input(vectors[at].iov_base, vectors[at].iov_len, 1);
        struct iovec *copy = limit < vectors[at].iov_len ? cordon_thread_scratch() : NULL;
        if (!copy) continue;
        _Static_assert(UIO_MAXIOV * sizeof *copy <= THREAD_SCRATCH_BYTES, "the copy may not fit");
        memset(copy, 0, count * sizeof *copy);
        memcpy(copy, vectors, at * sizeof *copy);
        copy[at] = (struct iovec){vectors[at].iov_base, limit};
        return copy;
    }
    return vectors;
}

void cordon_check_scattered(const struct cordon_site *site, const struct iovec *vectors, long count, long result) {
    for (long at = 0; at < count && result > 0; at++) {
        size_t bytes = smaller(result, vectors[at].iov_len);
        cordon_check_write(site, vectors[at].iov_base, bytes, NULL);
        result -= (long)bytes;
    }
}

/* Returns the message's own vectors, which `cordon_check_received` puts back. */
struct iovec *cordon_limit_message(struct msghdr *message) {
    struct iovec *own = message ? message->msg_iov : NULL;
    if (own) message->msg_iov = cordon_limit_vectors(own, (long)message->msg_iovlen);
    return own;
}

void cordon_check_received(const struct cordon_site *site, struct msghdr *message, struct iovec *own, long result) {
    if (!own) return;
    message->msg_iov = own;
    cordon_check_scattered(site, own, (long)message->msg_iovlen, result);
}

/* Only the first message is limited, since an armed program mostly gets them one at a time. */
void cordon_check_batch(const struct cordon_site *site, struct mmsghdr *batch, struct iovec *own, long result) {
    if (own) batch->msg_hdr.msg_iov = own;
    for (; result > 0; result--, batch++) {
        cordon_check_received(site, &batch->msg_hdr, batch->msg_hdr.msg_iov, batch->msg_len);
    }
}

/* Where a call of `iconv` began, and how much of its capacity it was not given. */
static __thread struct {
    const char *from, *to;
    size_t withheld;
} conversion;

void *cordon_limit_iconv(const char *const *from, const char *const *to, size_t *capacity) {
    conversion.from = from ? *from : NULL;
    conversion.to = to && capacity ? *to : NULL;
    if (conversion.to) *capacity -= conversion.withheld = *capacity - cordon_limit_input(*to, *capacity, 1);
    return NULL;
}

void cordon_check_iconv(const struct cordon_site *site, const char *const *from, const char *const *to, size_t *capacity) {
    if (conversion.to) *capacity += conversion.withheld;
    if (conversion.from) cordon_check_read(site, conversion.from, *from - conversion.from, conversion.from);
    if (conversion.to) cordon_check_write(site, conversion.to, *to - conversion.to, conversion.to);
}
