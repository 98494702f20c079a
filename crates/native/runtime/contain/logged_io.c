/* What code that logs its stores calls in place of the functions that read, write and wait.
 *
 * A read from a client is a checkpoint, and so is a reply to that client, because the program must already cope
 * with either failing. Other input and output commits the log. */
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <string.h>
#include <sys/select.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <unistd.h>

#include "descriptors.h"
#include "logged_io.h"
#include "next.h"
#include "undo.h"

_Noreturn void __chk_fail(void);

static bool has_role(int descriptor, enum role role) {
    const struct descriptor *entry = cordon_descriptor(descriptor);
    return entry && entry->role == role;
}

static bool is_owner(int descriptor) { return cordon_undo.owned && cordon_undo.owner == descriptor; }

/* Returns true after a rewind, once the client or its datagram has been dropped. */
static bool take_checkpoint(int descriptor, struct frame *caller) {
    enum resumption resumption;
    do resumption = cordon_checkpoint(AT_CLIENT, caller);
    while (resumption == RESUME_REPEATING && cordon_undo.redo.stage == REDO_REWINDING);
    cordon_undo.owned = true;
    if (resumption != RESUME_FAILING) return false;
    cordon_redo_finish();
    cordon_undo.owner = descriptor;
    cordon_drop(descriptor, cordon_undo.owner_input_ns);
    return true;
}

/* Returns whether the read has made its source the handler's client. */
static bool takes_over(int descriptor, bool received, const struct frame *caller) {
    struct undo *undo = &cordon_undo;
    cordon_poll();
    if (!is_owner(descriptor) && is_connection(cordon_descriptor(descriptor))) undo->owned = false;
    if (!received || !cordon_undo_wanted()) return false;
    if (!is_live_client(descriptor) && !has_role(descriptor, ROLE_DATAGRAM) && !has_role(descriptor, ROLE_BACK_END))
        return false;
    undo->is_handler_shared |= undo->owner_awaits_reply && undo->owner != descriptor && is_live_client(undo->owner) &&
                               cordon_descriptor(undo->owner)->connection == undo->owner_connection;
    undo->owner_awaits_reply = true;
    undo->has_refused = false;
    undo->owned_by_loop = cordon_undo_is_loop(caller);
    undo->owned = true;
    undo->owner = descriptor;
    undo->owner_connection = cordon_descriptor(descriptor)->connection;
    undo->owner_input_ns = cordon_serving.recorded_ns;
    return true;
}

bool cordon_input_rewound(int descriptor, bool received, struct frame *caller) {
    if (!takes_over(descriptor, received, caller) || cordon_descriptor(descriptor)->dropped) return false;
    bool is_rewound = take_checkpoint(descriptor, caller);
    cordon_undo.owner_awaits_reply = !is_rewound;
    return is_rewound;
}

/* Many clients share a datagram socket or a back end. */
bool cordon_reply_rewound(int descriptor, bool sent, struct frame *caller) {
    if (cordon_undo.owner == descriptor) cordon_undo.owner_awaits_reply = false;
    return sent && is_owner(descriptor) && is_live_client(descriptor) && take_checkpoint(descriptor, caller);
}

char *cordon_staging(size_t capacity) {
    if (!cordon_undo_open() || capacity > LOG_BYTES / 8 || !cordon_undo_is_roomy()) return NULL;
    /* It lies in the log's free part, beyond the entries that `cordon_unstage` will add. A file that was opened with
     * O_DIRECT can be read only into aligned memory. */
    return __builtin_align_up(cordon_undo_log.cursor + capacity + capacity / 1024 + 64, 4096);
}

char *cordon_staging_for_read(int descriptor, size_t capacity) {
    /* The checkpoint's own client will be dropped at a rewind, so its input need not be read again. */
    bool same_client = cordon_undo.kind == AT_CLIENT && is_owner(descriptor) && is_live_client(descriptor);
    if (is_owner(descriptor) && (cordon_undo.redo.replied || cordon_undo.redo.stage != REDO_IDLE)) return NULL;
    if (same_client && (cordon_serving.has_peeked || cordon_undo.is_handler_shared || cordon_batch_count())) return NULL;
    /* Other threads wait for a claimant's commit, so it must not wait for its client. */
    if (same_client && cordon_undo.has_claims && !(fcntl(descriptor, F_GETFL) & O_NONBLOCK)) return NULL;
    if (!same_client && !cordon_opened_since_checkpoint(descriptor)) return NULL;
    return cordon_staging(capacity);
}

void cordon_unstage(void *buffer, const char *staged, ssize_t length) {
    if (length <= 0) return;
    cordon_undo_save(buffer, length);
    memcpy(buffer, staged, length);
}

bool cordon_before_write(int descriptor) {
    const struct descriptor *entry = cordon_descriptor(descriptor);
    if (!cordon_is_own_log(descriptor)) cordon_undo_commit();
    if (cordon_undo.owned_by_loop && !is_owner(descriptor) && is_connection(entry)) cordon_undo.owned = false;
    if (!cordon_is_dropped(descriptor)) return true;
    /* The real call would raise SIGPIPE, which a reset does not do at once. */
    errno = EPIPE;
    return false;
}

/* After a datagram has been dropped, another read could block an event loop. Any sender can make a read
 * return an empty datagram, so the program copes with that. */
static bool may_read_again(int descriptor, int flags) {
    return !has_role(descriptor, ROLE_DATAGRAM) || !cordon_undo.loop_frame_count || flags & MSG_DONTWAIT ||
           fcntl(descriptor, F_GETFL) & O_NONBLOCK;
}

/* A datagram that was only peeked at is still queued. */
static void discard_peeked(int descriptor, int flags) {
    if (flags & MSG_PEEK && has_role(descriptor, ROLE_DATAGRAM)) NEXT(recv)(descriptor, NULL, 0, MSG_DONTWAIT);
}

/* Whether this read gathers another datagram, before the last has been served. */
static bool gathers_datagrams(int descriptor) {
    return is_owner(descriptor) && cordon_undo.owner_awaits_reply && !cordon_serving.has_peeked && cordon_has_only_read();
}

#define ONE_PART(bytes, length) (&(struct iovec){(void *)(bytes), length})

/* After a rewind the call is made again. On a dropped connection it fails with ECONNRESET. */
#define RECEIVE(descriptor, parts, flags, call, caller)                                                         \
    for (;;) {                                                                                                  \
        bool is_next_datagram = cordon_undo.owner == (descriptor) && has_role(descriptor, ROLE_DATAGRAM);       \
        bool gathers = is_next_datagram && gathers_datagrams(descriptor);                                       \
        cordon_undo_commit();                                                                                   \
        ssize_t length = (call);                                                                                \
        bool received = length > 0 && !((flags) & MSG_PEEK && has_role(descriptor, ROLE_BACK_END));             \
        if (received && is_next_datagram) cordon_undo.is_handler_shared = gathers;                              \
        if (!cordon_input_rewound(descriptor, received, caller))                                                \
            return cordon_redo_input((flags) & MSG_TRUNC ? NULL : (parts), length);                             \
        if (!may_read_again(descriptor, flags)) return 0;                                                       \
        discard_peeked(descriptor, flags);                                                                      \
    }

static ssize_t read_or_recv(int descriptor, void *buffer, size_t capacity, const int *flags) {
    return flags ? recv(descriptor, buffer, capacity, *flags) : read(descriptor, buffer, capacity);
}

/* `given_flags` is null for `read`. */
static ssize_t receive(int descriptor, void *buffer, size_t capacity, const int *given_flags, struct frame *caller) {
    int flags = given_flags ? *given_flags : 0;
    ssize_t result;
    if (cordon_batch_read(descriptor, buffer, capacity, flags, &result)) {
        if (takes_over(descriptor, result > 0, caller)) cordon_watch_return(caller);
        return result;
    }
    struct redo *redo = &cordon_undo.redo;
    bool drains_again = redo->stage == REDO_RUNNING && redo->has_drained && !redo->replied && is_owner(descriptor);
    if (drains_again && redo->reads++ < READS_MAX) return errno = EAGAIN, -1;
    char *staged = flags & MSG_TRUNC ? NULL : cordon_staging_for_read(descriptor, capacity);
    if (staged) {
        result = read_or_recv(descriptor, staged, capacity, given_flags);
        if (is_owner(descriptor)) {
            redo->has_drained = result < 0 && errno == EAGAIN && redo->reads++ < READS_MAX;
            cordon_undo.repeatable &= redo->has_drained;
        }
        cordon_unstage(buffer, staged, result);
        return result;
    }
    RECEIVE(descriptor, ONE_PART(buffer, capacity), flags, read_or_recv(descriptor, buffer, capacity, given_flags), caller)
}

ssize_t cordon_logged_read(int descriptor, void *buffer, size_t capacity) {
    return receive(descriptor, buffer, capacity, NULL, CALLER);
}

ssize_t cordon_logged_readv(int descriptor, const struct iovec *parts, int count) {
    if (count == 1) return receive(descriptor, parts->iov_base, parts->iov_len, NULL, CALLER);
    RECEIVE(descriptor, parts, 0, readv(descriptor, parts, count), CALLER)
}

ssize_t cordon_logged_recv(int descriptor, void *buffer, size_t capacity, int flags) {
    return receive(descriptor, buffer, capacity, &flags, CALLER);
}

/* The kernel overwrites the lengths that it is given, so each further call needs them afresh. */
static ssize_t receive_from(int descriptor, void *buffer, size_t capacity, int flags, struct sockaddr *sender,
                            socklen_t *sender_bytes, socklen_t room) {
    if (sender && sender_bytes) *sender_bytes = room;
    return recvfrom(descriptor, buffer, capacity, flags, sender, sender_bytes);
}

ssize_t cordon_logged_recvfrom(int descriptor, void *buffer, size_t capacity, int flags, struct sockaddr *sender,
                               socklen_t *sender_bytes) {
    socklen_t room = sender && sender_bytes ? *sender_bytes : 0;
    RECEIVE(descriptor, ONE_PART(buffer, capacity), flags,
            receive_from(descriptor, buffer, capacity, flags, sender, sender_bytes, room), CALLER)
}

/* Code that was built with _FORTIFY_SOURCE calls these, and passes the size of the buffer too. */
ssize_t cordon_logged___read_chk(int descriptor, void *buffer, size_t capacity, size_t size) {
    if (capacity > size) __chk_fail();
    return receive(descriptor, buffer, capacity, NULL, CALLER);
}

ssize_t cordon_logged___recv_chk(int descriptor, void *buffer, size_t capacity, size_t size, int flags) {
    if (capacity > size) __chk_fail();
    return receive(descriptor, buffer, capacity, &flags, CALLER);
}

ssize_t cordon_logged___recvfrom_chk(int descriptor, void *buffer, size_t capacity, size_t size, int flags,
                                     struct sockaddr *sender, socklen_t *sender_bytes) {
    if (capacity > size) __chk_fail();
    socklen_t room = sender && sender_bytes ? *sender_bytes : 0;
    RECEIVE(descriptor, ONE_PART(buffer, capacity), flags,
            receive_from(descriptor, buffer, capacity, flags, sender, sender_bytes, room), CALLER)
}

ssize_t cordon_logged_recvmsg(int descriptor, struct msghdr *message, int flags) {
    struct msghdr given = *message;
    RECEIVE(descriptor, given.msg_iov, flags, (*message = given, recvmsg(descriptor, message, flags)), CALLER)
}

/* A program may take a short batch to mean that no more are queued. That is harmless only if it is sure to learn of them. */
static bool hears_of_leftovers(int descriptor, int flags) {
    const struct descriptor *entry = cordon_descriptor_added(descriptor);
    if (!entry || entry->has_edges || (entry->duplicated && cordon_any_has_edges)) return false;
    int status = fcntl(descriptor, F_GETFL);
    bool waits_here = !(flags & MSG_DONTWAIT || status & O_NONBLOCK);
    return !(status & O_ASYNC) && (waits_here || entry->watched || cordon_undo.has_polled);
}

/* A fault cannot be traced to one datagram of a batch, so the program gets them one at a time. */
int cordon_logged_recvmmsg(int descriptor, struct mmsghdr *messages, unsigned count, int flags,
                           struct timespec *timeout) {
    cordon_undo_commit();
    cordon_undo.owned = false;
    if (!count || !cordon_undo_wanted() || (count > 1 && !hears_of_leftovers(descriptor, flags)))
        return recvmmsg(descriptor, messages, count, flags, timeout);
    for (struct mmsghdr given = *messages;; *messages = given) {
        int received = recvmmsg(descriptor, messages, 1, flags, timeout);
        if (!cordon_input_rewound(descriptor, received > 0, CALLER)) return received;
        messages->msg_len = 0;
        if (!may_read_again(descriptor, flags)) return 1;
    }
}

static ssize_t after_write(int descriptor, ssize_t sent, struct frame *caller) {
    if (!cordon_reply_rewound(descriptor, sent >= 0, caller)) return sent;
    errno = EPIPE;
    return -1;
}

/* A datagram has no connection to cut, so its reply is lost, as any may be. A null address means the connected peer. */
static bool answers_dropped_datagram(int descriptor, const void *to, socklen_t to_bytes) {
    return cordon_serving.is_dropped && is_owner(descriptor) && has_role(descriptor, ROLE_DATAGRAM) &&
           (!to || cordon_is_sender(to, to_bytes));
}

#define SEND(descriptor, parts, count, call)                                                                    \
    const struct iovec *reply = (parts);                                                                        \
    ssize_t sent = cordon_redo_swallow(descriptor, reply, count);                                               \
    if (sent >= 0) return cordon_redo_is_over() ? after_write(descriptor, sent, CALLER) : sent;                 \
    bool keeps = cordon_redo_can_keep(descriptor, reply, count);                                                \
    if (!keeps && !cordon_before_write(descriptor)) return -1;                                                  \
    sent = (call);                                                                                              \
    if (keeps && cordon_redo_keep(reply, count, sent)) return sent;                                             \
    if (keeps) cordon_undo_commit();                                                                            \
    return after_write(descriptor, sent, CALLER);

ssize_t cordon_logged_write(int descriptor, const void *bytes, size_t length) {
    SEND(descriptor, ONE_PART(bytes, length), 1, write(descriptor, bytes, length))
}

ssize_t cordon_logged_writev(int descriptor, const struct iovec *parts, int count) {
    SEND(descriptor, parts, count > 0 ? count : 0, writev(descriptor, parts, count))
}

ssize_t cordon_logged_send(int descriptor, const void *bytes, size_t length, int flags) {
    if (answers_dropped_datagram(descriptor, NULL, 0)) return (ssize_t)length;
    SEND(descriptor, ONE_PART(bytes, length), 1, send(descriptor, bytes, length, flags))
}

ssize_t cordon_logged_sendto(int descriptor, const void *bytes, size_t length, int flags, const struct sockaddr *to,
                             socklen_t to_bytes) {
    if (answers_dropped_datagram(descriptor, to, to_bytes)) return (ssize_t)length;
    SEND(descriptor, ONE_PART(bytes, length), 1, sendto(descriptor, bytes, length, flags, to, to_bytes))
}

ssize_t cordon_logged_sendmsg(int descriptor, const struct msghdr *message, int flags) {
    if (answers_dropped_datagram(descriptor, message->msg_name, message->msg_namelen)) {
        size_t length = 0;
        for (size_t index = 0; index < message->msg_iovlen; index++) length += message->msg_iov[index].iov_len;
        return (ssize_t)length;
    }
    size_t count = message->msg_controllen ? 0 : message->msg_iovlen;
    SEND(descriptor, message->msg_iov, count, sendmsg(descriptor, message, flags))
}

ssize_t cordon_logged_sendfile(int descriptor, int file, off_t *offset, size_t length) {
    if (!cordon_before_write(descriptor)) return -1;
    return after_write(descriptor, sendfile(descriptor, file, offset, length), CALLER);
}

/* The pass calls this before `accept`. */
void cordon_undo_accept(void) {
    cordon_undo_commit();
    cordon_undo.owned = false;
}

/* ---- Waits. A wait for one descriptor is usually part of a handler, and not an event loop. */

static void before_wait(bool is_loop, struct frame *caller) {
    cordon_undo_commit();
    if (is_loop && cordon_undo_wanted()) cordon_undo_waiting(caller);
}

static void before_poll(bool is_loop, struct frame *caller) {
    cordon_undo.has_polled = true;
    before_wait(is_loop, caller);
}

int cordon_logged_epoll_wait(int watcher, struct epoll_event *events, int capacity, int timeout_ms) {
    cordon_undo.watcher = watcher;
    before_wait(true, CALLER);
    return epoll_wait(watcher, events, capacity, timeout_ms);
}

int cordon_logged_epoll_pwait(int watcher, struct epoll_event *events, int capacity, int timeout_ms,
                              const sigset_t *signals) {
    cordon_undo.watcher = watcher;
    before_wait(true, CALLER);
    return epoll_pwait(watcher, events, capacity, timeout_ms, signals);
}

int cordon_logged_poll(struct pollfd *descriptors, nfds_t count, int timeout_ms) {
    before_poll(count > 1, CALLER);
    return poll(descriptors, count, timeout_ms);
}

int cordon_logged_ppoll(struct pollfd *descriptors, nfds_t count, const struct timespec *timeout,
                        const sigset_t *signals) {
    before_poll(count > 1, CALLER);
    return ppoll(descriptors, count, timeout, signals);
}

int cordon_logged_select(int count, fd_set *readable, fd_set *writable, fd_set *failed, struct timeval *timeout) {
    before_poll(true, CALLER);
    return select(count, readable, writable, failed, timeout);
}
