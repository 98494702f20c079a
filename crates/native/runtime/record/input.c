/* Wrappers that record what the program reads, and fail its reads from a connection that was dropped. */
#include <errno.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "../base/next.h"
#include "cordon_notes.h"
#include "recorder.h"
#include "waits.h"

_Noreturn void __chk_fail(void);

/* As after a real reset, only the first read fails, and later ones find the end of the stream. */
static ssize_t refuse(int descriptor) {
    struct descriptor *entry = cordon_descriptor(descriptor);
    if (entry->has_failed) return 0;
    entry->has_failed = true;
    errno = ECONNRESET;
    return -1;
}

void cordon_serve(int descriptor, const struct descriptor *entry) {
    cordon_serving.descriptor = descriptor;
    cordon_serving.connection = entry->connection;
    cordon_serving.has_read_client |= entry->role == ROLE_CLIENT;
    cordon_serving.has_peeked = false;
    cordon_serving.is_dropped = cordon_serving.is_redone = cordon_serving.runs_on = false;
}

static void note_peek(int descriptor, const struct descriptor *entry, const struct iovec *parts, ssize_t length) {
    if (!is_connection(entry) || entry->tls || length <= 0) return;
    cordon_serve(descriptor, entry);
    cordon_serving.has_peeked = true;
    cordon_record(RECORD_PEEKED, descriptor, parts, length);
}

void cordon_note_end(int descriptor, uint8_t note) {
    struct descriptor *entry = cordon_descriptor(descriptor);
    if (!is_connection(entry) || entry->finished) return;
    cordon_serve(descriptor, entry);
    entry->finished = true;
    cordon_record(CORDON_CLOSE, descriptor, NULL, 0);
    if (note) cordon_record_flag(descriptor, note);
}

static void note_stream(int descriptor, struct descriptor *entry, const struct iovec *parts, ssize_t length) {
    if (cordon_tls_call.is_under_way && cordon_tls_call.descriptor < 0) cordon_tls_call.descriptor = descriptor;
    if (length > 0) {
        cordon_serve(descriptor, entry);
        if (entry->tls) return;
        cordon_record(CORDON_DATA, descriptor, parts, length);
        cordon_watch_for_hello(descriptor, entry, parts, length);
    } else if (entry->tls && cordon_tls_call.is_under_way) {
        cordon_tls_call.end_note = length < 0 ? CORDON_NOTE_RESET : CORDON_NOTE_CUT_SHORT;
    } else {
        cordon_note_end(descriptor, length < 0 ? CORDON_NOTE_RESET : 0);
    }
}

/* Notes the result of a read into the buffers of `message`, whose name is the sender's, if it has one. */
static ssize_t note_result(int descriptor, const struct msghdr *message, int flags, ssize_t result) {
    /* The request may yet load a library that has a signature. */
    if (!cordon_contain_enabled && result > 0 && has_role(descriptor, ROLE_CLIENT)) cordon_serving.has_read_client = true;
    if (!cordon_contain_enabled || flags & (MSG_OOB | MSG_ERRQUEUE)) return result;
    if (result < 0 && errno != ECONNRESET) return result;
    struct descriptor *entry = cordon_descriptor_classified(descriptor);
    if (!entry) return result;
    size_t capacity = 0;
    for (size_t i = 0; i < message->msg_iovlen; i++) capacity += message->msg_iov[i].iov_len;
    ssize_t length = result > 0 && (size_t)result > capacity ? (ssize_t)capacity : result;
    if (entry->role == ROLE_DATAGRAM && length >= 0) {
        cordon_serve(descriptor, entry);
        bool named = message->msg_name && message->msg_namelen <= sizeof cordon_serving.sender;
        cordon_serving.sender_bytes = named ? message->msg_namelen : 0;
        if (named) memcpy(&cordon_serving.sender, message->msg_name, message->msg_namelen);
        cordon_record(flags & MSG_PEEK ? RECORD_PEEKED_DATAGRAM : CORDON_DATAGRAM, descriptor, message->msg_iov, length);
        cordon_record_sender();
    } else if (flags & MSG_PEEK) {
        if (!(flags & MSG_TRUNC)) note_peek(descriptor, entry, message->msg_iov, length);
    } else if (entry->role == ROLE_RANDOM) {
        cordon_note_random(message->msg_iov, length);
    } else if (is_connection(entry) && capacity && !(flags & MSG_TRUNC)) {
        note_stream(descriptor, entry, message->msg_iov, length);
    }
    return result;
}

/* The caller may be a library, to which the pass has added no step that takes up a new table. */
static ssize_t note(int descriptor, const struct msghdr *message, int flags, ssize_t result) {
    return THEN_POLL(note_result(descriptor, message, flags, result));
}

/* A signature may have come during a dormant wait, and nothing but this call knows who sent the datagram. */
static ssize_t note_with_sender(int descriptor, const struct msghdr *message, int flags, ssize_t result) {
    if (!cordon_contain_enabled) cordon_poll();
    return note(descriptor, message, flags, result);
}

#define ONE_BUFFER(buffer, capacity) .msg_iov = &(struct iovec){buffer, capacity}, .msg_iovlen = 1

/* A socket's descriptor is read with `recv`, which does the same, but fails if the number has meanwhile
 * been closed by a bare system call and given to a file. A file's contents must never be recorded. */
static inline __attribute__((always_inline)) bool try_as_socket(int descriptor, const struct iovec *parts, size_t count, ssize_t *result) {
    const struct descriptor *entry = cordon_contain_enabled && count ? cordon_descriptor(descriptor) : NULL;
    if (!entry || !(is_connection(entry) || entry->role == ROLE_DATAGRAM)) return false;
    int saved_errno = errno;
    struct msghdr message = {.msg_iov = (struct iovec *)parts, .msg_iovlen = count};
    *result = count == 1 ? NEXT(recv)(descriptor, parts->iov_base, parts->iov_len, 0)
                         : NEXT(recvmsg)(descriptor, &message, 0);
    if (*result >= 0 || errno != ENOTSOCK) return true;
    cordon_descriptor_reset(descriptor, ROLE_UNKNOWN);
    errno = saved_errno;
    return false;
}

WRAPPER ssize_t read(int descriptor, void *buffer, size_t capacity) {
    if (cordon_is_dropped(descriptor)) return refuse(descriptor);
    struct msghdr message = {ONE_BUFFER(buffer, capacity)};
    ssize_t result;
    if (!try_as_socket(descriptor, message.msg_iov, capacity != 0, &result))
        result = NEXT(read)(descriptor, buffer, capacity);
    return note(descriptor, &message, 0, result);
}

WRAPPER ssize_t readv(int descriptor, const struct iovec *parts, int count) {
    if (cordon_is_dropped(descriptor)) return refuse(descriptor);
    ssize_t result;
    if (count < 0 || !try_as_socket(descriptor, parts, count, &result)) result = NEXT(readv)(descriptor, parts, count);
    return note(descriptor, &(struct msghdr){.msg_iov = (struct iovec *)parts, .msg_iovlen = count}, 0, result);
}

/* A socket can be read only at the offset -1. */
#define WRAP_PREADV2(name)                                                                                   \
    WRAPPER ssize_t name(int descriptor, const struct iovec *parts, int count, off_t offset, int flags) {    \
        if (offset != -1 || !cordon_contain_enabled || !cordon_inode_of(descriptor, S_IFSOCK))               \
            return NEXT(name)(descriptor, parts, count, offset, flags);                                      \
        if (cordon_is_dropped(descriptor)) return refuse(descriptor);                                        \
        const struct msghdr message = {.msg_iov = (struct iovec *)parts, .msg_iovlen = count};               \
        return note(descriptor, &message, 0, NEXT(name)(descriptor, parts, count, offset, flags));           \
    }
WRAP_PREADV2(preadv2)
WRAP_PREADV2(preadv64v2)

WRAPPER ssize_t recv(int descriptor, void *buffer, size_t capacity, int flags) {
    if (cordon_is_dropped(descriptor)) return refuse(descriptor);
    ssize_t result = NEXT(recv)(descriptor, buffer, capacity, flags);
    return note(descriptor, &(struct msghdr){ONE_BUFFER(buffer, capacity)}, flags, result);
}

/* The kernel gives an address's whole length, even if it wrote less. */
static socklen_t written(socklen_t room, socklen_t length) { return length < room ? length : room; }

/* These take the function that makes the call, since a program may have asked for a bare one. */
static inline ssize_t receive_from(__typeof__(recvfrom) *call, int descriptor, void *buffer, size_t capacity, int flags, __SOCKADDR_ARG sender,
                                   socklen_t *sender_bytes) {
    if (cordon_is_dropped(descriptor)) return refuse(descriptor);
    socklen_t room = sender.__sockaddr__ && sender_bytes ? *sender_bytes : 0;
    ssize_t result = call(descriptor, buffer, capacity, flags, sender, sender_bytes);
    struct msghdr message = {sender.__sockaddr__, room ? written(room, *sender_bytes) : 0, ONE_BUFFER(buffer, capacity)};
    return note_with_sender(descriptor, &message, flags, result);
}

/* A front end that has ended TLS may hand its client on as a local socket, which would otherwise pass for a pipe. */
static void note_handed_over(int descriptor, struct msghdr *message) {
    if (!has_role(descriptor, ROLE_CLIENT)) return;
    for (struct cmsghdr *part = CMSG_FIRSTHDR(message); part; part = CMSG_NXTHDR(message, part)) {
        if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_RIGHTS) continue;
        for (size_t at = 0; CMSG_LEN((at + 1) * sizeof(int)) <= part->cmsg_len; at++) {
            const int handed = ((const int *)CMSG_DATA(part))[at];
            const bool is_stream = cordon_socket_option(handed, SO_TYPE) == SOCK_STREAM && !cordon_socket_option(handed, SO_ACCEPTCONN);
            if (is_stream) cordon_descriptor_reset(handed, ROLE_CLIENT);
        }
    }
}

static inline ssize_t receive_message(__typeof__(recvmsg) *call, int descriptor, struct msghdr *message, int flags) {
    if (cordon_is_dropped(descriptor)) return message->msg_controllen = 0, refuse(descriptor);
    if (!message) return THEN_POLL(call(descriptor, message, flags));
    socklen_t room = message->msg_namelen;
    ssize_t result = call(descriptor, message, flags);
    if (result > 0 && message->msg_controllen) note_handed_over(descriptor, message);
    struct msghdr received = *message;
    received.msg_namelen = written(room, message->msg_namelen);
    return note_with_sender(descriptor, &received, flags, result);
}

static inline int receive_messages(__typeof__(recvmmsg) *call, int descriptor, struct mmsghdr *messages, unsigned count, int flags, struct timespec *timeout) {
    if (cordon_is_dropped(descriptor)) return errno = ECONNRESET, -1;
    if (!messages) return THEN_POLL(call(descriptor, messages, count, flags, timeout));
    socklen_t room = sizeof(struct sockaddr_storage);
    for (unsigned i = 0; i < count; i++) room = written(room, messages[i].msg_hdr.msg_namelen);
    int result = call(descriptor, messages, count, flags, timeout);
    for (int i = 0; i < result; i++) {
        struct msghdr received = messages[i].msg_hdr;
        received.msg_namelen = written(room, received.msg_namelen);
        note_with_sender(descriptor, &received, flags, messages[i].msg_len);
    }
    return THEN_POLL(result);
}

WRAPPER ssize_t recvfrom(int descriptor, void *buffer, size_t capacity, int flags, __SOCKADDR_ARG sender, socklen_t *sender_bytes) {
    return receive_from(NEXT(recvfrom), descriptor, buffer, capacity, flags, sender, sender_bytes);
}

WRAPPER ssize_t recvmsg(int descriptor, struct msghdr *message, int flags) { return receive_message(NEXT(recvmsg), descriptor, message, flags); }

WRAPPER int recvmmsg(int descriptor, struct mmsghdr *messages, unsigned count, int flags, struct timespec *timeout) {
    return receive_messages(NEXT(recvmmsg), descriptor, messages, count, flags, timeout);
}

/* Unlike the C library's functions, these are no points at which a thread can be cancelled. */
static ssize_t bare_recvfrom(int descriptor, void *buffer, size_t capacity, int flags, __SOCKADDR_ARG sender, socklen_t *sender_bytes) {
    return NEXT(syscall)(SYS_recvfrom, descriptor, buffer, capacity, flags, sender.__sockaddr__, sender_bytes);
}

static ssize_t bare_recvmsg(int descriptor, struct msghdr *message, int flags) { return NEXT(syscall)(SYS_recvmsg, descriptor, message, flags); }

static int bare_recvmmsg(int descriptor, struct mmsghdr *messages, unsigned count, int flags, struct timespec *timeout) {
    return (int)NEXT(syscall)(SYS_recvmmsg, descriptor, messages, count, flags, timeout);
}

long cordon_bare_read(long number, int descriptor, void *target, long c, long d, long e, long f) {
    if (number == SYS_recvfrom) return receive_from(bare_recvfrom, descriptor, target, c, (int)d, (struct sockaddr *)e, (socklen_t *)f);
    if (number == SYS_recvmsg) return receive_message(bare_recvmsg, descriptor, target, (int)c);
    if (number == SYS_recvmmsg) return receive_messages(bare_recvmmsg, descriptor, target, c, (int)d, (struct timespec *)e);
    const struct descriptor *entry = cordon_contain_enabled ? cordon_descriptor(descriptor) : NULL;
    const bool is_watched = entry && (is_connection(entry) || entry->role == ROLE_DATAGRAM) && cordon_inode_of(descriptor, S_IFSOCK);
    if (is_watched && cordon_is_dropped(descriptor)) return refuse(descriptor);
    const long result = NEXT(syscall)(number, (long)descriptor, target, c);
    if (!is_watched) return result;
    if (number == SYS_readv) return note(descriptor, &(struct msghdr){.msg_iov = target, .msg_iovlen = c}, 0, result);
    return note(descriptor, &(struct msghdr){ONE_BUFFER(target, c)}, 0, result);
}

/* Code that was built with _FORTIFY_SOURCE calls these, and the C library's own would bypass the wrappers. */
WRAPPER ssize_t __read_chk(int descriptor, void *buffer, size_t capacity, size_t size) {
    if (capacity > size) __chk_fail();
    return read(descriptor, buffer, capacity);
}

WRAPPER ssize_t __recv_chk(int descriptor, void *buffer, size_t capacity, size_t size, int flags) {
    if (capacity > size) __chk_fail();
    return recv(descriptor, buffer, capacity, flags);
}

WRAPPER ssize_t __recvfrom_chk(int descriptor, void *buffer, size_t capacity, size_t size, int flags,
                               struct sockaddr *sender, socklen_t *sender_bytes) {
    if (capacity > size) __chk_fail();
    return recvfrom(descriptor, buffer, capacity, flags, sender, sender_bytes);
}
