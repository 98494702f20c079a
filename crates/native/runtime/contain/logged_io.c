/* What code that logs its stores calls in place of the functions that read, write and wait.
 *
 * A read from a client is a checkpoint, and so is a reply to that client, because the program must already cope
 * with either failing. Other input and output commits the log. */
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <poll.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/select.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <unistd.h>

#include "../base/next.h"
#include "../record/descriptors.h"
#include "../record/recorder.h"
#include "logged_io.h"
#include "undo.h"

/* Returns true after a rewind, once the peer or its datagram has been dropped. */
static bool take_checkpoint(enum checkpoint_kind kind, int descriptor, struct frame *caller) {
    uint64_t input_ns = kind == AT_BACK_END ? cordon_serving.recorded_ns : owner()->input_ns;
    const enum tie tie = owner()->tie;
    bool is_rewound = cordon_checkpoint(kind, caller) == RESUME_FAILING;
    cordon_resume_owner(tie, kind == AT_BACK_END ? owner()->awaits_reply : kind == AT_READ && !is_rewound);
    if (!is_rewound) return false;
    cordon_redo_finish();
    if (kind == AT_READ && has_role(descriptor, ROLE_BACK_END)) cordon_note_lost_answer(cordon_descriptor(descriptor));
    cordon_drop(descriptor, input_ns);
    return true;
}

bool cordon_input_rewound(int descriptor, bool received, struct frame *caller) {
    return cordon_note_input(descriptor, received, caller) && !cordon_descriptor(descriptor)->dropped &&
           take_checkpoint(is_owner(descriptor) ? AT_READ : AT_BACK_END, descriptor, caller);
}

/* Many clients share a datagram socket or a back end. */
bool cordon_reply_rewound(int descriptor, bool sent, struct frame *caller) {
    cordon_note_answer(descriptor);
    return sent && is_owner(descriptor) && is_live_client(descriptor) && take_checkpoint(AT_REPLY, descriptor, caller);
}

bool cordon_before_write(int descriptor) {
    const struct descriptor *entry = cordon_descriptor(descriptor);
    if (!cordon_is_own_log(descriptor)) cordon_undo_commit();
    if (owner()->tie == IN_LOOP && !is_owner(descriptor) && is_connection(entry)) cordon_disown();
    if (!cordon_is_dropped(descriptor)) return true;
    /* The real call would raise SIGPIPE, which a reset does not do at once. */
    errno = EPIPE;
    return false;
}

/* After a datagram has been dropped, another read could block an event loop. Any sender can make a read
 * return an empty datagram, so the program copes with that. */
static bool may_read_again(int descriptor, int flags) {
    if (!has_role(descriptor, ROLE_DATAGRAM)) return true;
    /* What the program has learnt of this datagram would not hold for the next. */
    if (cordon_descriptor(descriptor)->is_examined && !(flags & MSG_PEEK)) return false;
    bool has_loop = owner()->loop_frame_count || cordon_descriptor(descriptor)->is_polled || cordon_descriptor(descriptor)->watched;
    return !has_loop || flags & MSG_DONTWAIT || fcntl(descriptor, F_GETFL) & O_NONBLOCK;
}

static void note_examined(int descriptor) {
    if (has_role(descriptor, ROLE_DATAGRAM)) cordon_descriptor(descriptor)->is_examined = true;
}

/* The pass calls this before `ioctl`. */
void cordon_undo_control(int descriptor, unsigned long request) {
    cordon_undo_commit();
    if (request == FIONREAD) note_examined(descriptor);
}

/* A datagram that was only peeked at is still queued. */
static void discard_peeked(int descriptor, int flags) {
    if (flags & MSG_PEEK && has_role(descriptor, ROLE_DATAGRAM)) NEXT(recv)(descriptor, NULL, 0, MSG_DONTWAIT);
}

/* Whether this read gathers another datagram, before the last has been served. */
static bool gathers_datagrams(int descriptor) {
    if (cordon_redo.has_drained && cordon_redo.reads) return false;
    return is_owner(descriptor) && owner()->awaits_reply && !cordon_descriptor(descriptor)->is_examined && cordon_has_only_read();
}

/* A read that would find nothing is not made, so that the last datagram keeps its checkpoint. A search's runs find the same. */
static bool finds_no_datagram(int descriptor, int flags) {
    if (flags & ~MSG_DONTWAIT || owner()->is_handler_shared || !cordon_redo.input_bytes || cordon_has_foreign_reads) return false;
    cordon_redo.reads++;
    if (cordon_redo.stage == REDO_RUNNING) return cordon_redo.has_drained;
    const int status = fcntl(descriptor, F_GETFL);
    const bool may_wait = status < 0 || !(flags || status & O_NONBLOCK);
    return cordon_redo.has_drained = !may_wait && !NEXT(poll)(&(struct pollfd){descriptor, POLLIN, 0}, 1, 0) && cordon_undo_open();
}

/* A request may run only once its stream has ended. */
static bool ends_request(int descriptor) {
    return is_owner(descriptor) && is_live_client(descriptor) && owner()->awaits_reply && cordon_is_owner_certain();
}

#define ONE_PART(bytes, length) (&(struct iovec){(void *)(bytes), length})

/* A null buffer counts as too large to stage, so that the kernel can refuse it. */
static size_t capacity_of(const struct iovec *parts, size_t count) {
    size_t capacity = 0;
    for (size_t index = 0; index < count; index++)
        if (count > IOV_MAX || (!parts[index].iov_base && parts[index].iov_len) ||
            __builtin_add_overflow(capacity, parts[index].iov_len, &capacity))
            return SIZE_MAX;
    return capacity;
}

static size_t stored_bytes(ssize_t length, size_t capacity) { return length < 0 ? 0 : (size_t)length < capacity ? (size_t)length : capacity; }

/* The `call` reads into `into_count` parts at `into`. After a rewind it is made again, and on a dropped connection it
 * fails with ECONNRESET. */
#define RECEIVE(descriptor, given_parts, count, flags, call, caller)                                            \
    for (const struct iovec *own = (given_parts);;) {                                                           \
        bool is_next_datagram = owner()->descriptor == (descriptor) && has_role(descriptor, ROLE_DATAGRAM);     \
        bool gathers = is_next_datagram && gathers_datagrams(descriptor);                                       \
        if (gathers && finds_no_datagram(descriptor, flags)) return errno = EAGAIN, -1;                         \
        cordon_undo_commit();                                                                                   \
        struct iovec stage = {NULL, capacity_of(own, count)};                                                   \
        stage.iov_base = cordon_stage_input(descriptor, stage.iov_len, flags);                                  \
        const struct iovec *into = stage.iov_base ? &stage : own;                                               \
        __attribute__((unused)) size_t into_count = stage.iov_base ? 1 : (count);                               \
        ssize_t length = (call);                                                                                \
        size_t stored = stored_bytes(length, stage.iov_len);                                                    \
        if (stage.iov_base) cordon_deliver_input(own, stage.iov_base, stored);                                  \
        bool received = length > 0 && !((flags) & MSG_PEEK && has_role(descriptor, ROLE_BACK_END));             \
        received |= !length && stage.iov_len && ends_request(descriptor);                                       \
        if ((flags) & MSG_PEEK) note_examined(descriptor);                                                      \
        if (received && is_next_datagram) cordon_share_handler(gathers);                                        \
        if (!cordon_input_rewound(descriptor, received, caller))                                                \
            return cordon_redo_input((flags) & MSG_TRUNC ? NULL : own, length);                                 \
        if (stage.iov_base || !((flags) & MSG_TRUNC)) cordon_take_back_input(own, 0, stored);                   \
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
    if (buffer && cordon_sequel_read(descriptor, buffer, capacity, flags, &result)) return result;
    if (buffer && cordon_batch_read(descriptor, buffer, capacity, flags, &result)) {
        if (cordon_note_input(descriptor, result > 0, caller)) cordon_watch_return(caller);
        return result;
    }
    struct redo *redo = &cordon_redo;
    bool drains_again = redo->stage == REDO_RUNNING && redo->has_drained && !redo->replied && is_owner(descriptor);
    if (drains_again && redo->reads++ < READS_MAX) return errno = EAGAIN, -1;
    char *staged = flags & MSG_TRUNC || !buffer ? NULL : cordon_staging_for_read(descriptor, capacity, flags);
    if (staged) {
        result = read_or_recv(descriptor, staged, capacity, given_flags);
        if (is_owner(descriptor)) {
            cordon_sequel_keep(staged, result, flags);
            redo->has_drained = result < 0 && errno == EAGAIN && redo->reads++ < READS_MAX;
            cordon_undo.repeatable &= redo->has_drained;
        }
        if (result < 0 || (!result && !ends_request(descriptor)) || !starts_request(descriptor))
            return cordon_unstage(buffer, staged, result), result;
        cordon_deliver_input(ONE_PART(buffer, capacity), staged, result);
        cordon_undo_commit();
        if (!cordon_input_rewound(descriptor, true, caller)) return cordon_redo_input(ONE_PART(buffer, capacity), result);
        cordon_take_back_input(ONE_PART(buffer, capacity), 0, result);
    }
    RECEIVE(descriptor, ONE_PART(buffer, capacity), 1, flags, read_or_recv(descriptor, into->iov_base, into->iov_len, given_flags), caller)
}

ssize_t cordon_logged_read(int descriptor, void *buffer, size_t capacity) {
    return receive(descriptor, buffer, capacity, NULL, CALLER);
}

ssize_t cordon_logged_readv(int descriptor, const struct iovec *parts, int count) {
    if (count == 1) return receive(descriptor, parts->iov_base, parts->iov_len, NULL, CALLER);
    RECEIVE(descriptor, parts, count, 0, readv(descriptor, into, (int)into_count), CALLER)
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
    RECEIVE(descriptor, ONE_PART(buffer, capacity), 1, flags,
            receive_from(descriptor, into->iov_base, into->iov_len, flags, sender, sender_bytes, room), CALLER)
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
    RECEIVE(descriptor, ONE_PART(buffer, capacity), 1, flags,
            receive_from(descriptor, into->iov_base, into->iov_len, flags, sender, sender_bytes, room), CALLER)
}

/* The program never learns of the descriptors that came with a request that was undone. */
static void close_passed_descriptors(struct msghdr *message) {
    for (struct cmsghdr *part = CMSG_FIRSTHDR(message); part; part = CMSG_NXTHDR(message, part)) {
        if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_RIGHTS) continue;
        for (size_t at = 0; CMSG_LEN((at + 1) * sizeof(int)) <= part->cmsg_len; at++) close(((int *)CMSG_DATA(part))[at]);
    }
}

/* The program's own header is never pointed at staged input, since a signal's handler may jump out of the call. */
static struct msghdr with_parts(struct msghdr header, const struct iovec *parts, size_t count) {
    header.msg_iov = (struct iovec *)parts;
    header.msg_iovlen = count;
    return header;
}

static ssize_t receive_message(int descriptor, struct msghdr *message, int flags, const struct msghdr *given, bool is_repeated,
                               const struct iovec *into, size_t into_count) {
    if (is_repeated) close_passed_descriptors(message);
    *message = *given;
    struct msghdr redirected = with_parts(*given, into, into_count);
    ssize_t length = recvmsg(descriptor, &redirected, flags);
    *message = with_parts(redirected, given->msg_iov, given->msg_iovlen);
    return length;
}

ssize_t cordon_logged_recvmsg(int descriptor, struct msghdr *message, int flags) {
    struct msghdr given = *message;
    size_t calls = 0;
    RECEIVE(descriptor, given.msg_iov, given.msg_iovlen, flags,
            receive_message(descriptor, message, flags, &given, calls++, into, into_count), CALLER)
}

/* A program may take a short batch to mean that no more are queued. That is harmless only if it is sure to learn of them. */
static bool hears_of_leftovers(int descriptor, int flags) {
    const struct descriptor *entry = cordon_descriptor_added(descriptor);
    if (!entry || entry->has_edges || (entry->duplicated && cordon_any_has_edges)) return false;
    int status = fcntl(descriptor, F_GETFL);
    bool waits_here = !(flags & MSG_DONTWAIT || status & O_NONBLOCK);
    return !(status & O_ASYNC) && (waits_here || entry->watched || entry->is_polled);
}

static void empty(struct mmsghdr *message, size_t stored) {
    cordon_take_back_input(message->msg_hdr.msg_iov, 0, stored);
    close_passed_descriptors(&message->msg_hdr);
    message->msg_len = 0;
}

/* A fault cannot be traced to one datagram of a batch, so the program gets them one at a time. */
int cordon_logged_recvmmsg(int descriptor, struct mmsghdr *messages, unsigned count, int flags,
                           struct timespec *timeout) {
    cordon_undo_commit();
    cordon_end_request();
    cordon_disown();
    if (!count || !cordon_undo_wanted() || (count > 1 && !hears_of_leftovers(descriptor, flags))) {
        /* The program gets the whole batch, but that may be a single datagram. */
        cordon_stage_input(descriptor, SIZE_MAX, flags);
        int received = recvmmsg(descriptor, messages, count, flags, timeout);
        if (received == 1 && has_role(descriptor, ROLE_DATAGRAM) && cordon_input_rewound(descriptor, true, CALLER))
            empty(messages, stored_bytes(messages->msg_len, capacity_of(messages->msg_hdr.msg_iov, messages->msg_hdr.msg_iovlen)));
        return received;
    }
    for (struct mmsghdr given = *messages;; *messages = given) {
        struct msghdr *header = &messages->msg_hdr;
        struct iovec stage = {NULL, capacity_of(header->msg_iov, header->msg_iovlen)};
        stage.iov_base = cordon_stage_input(descriptor, stage.iov_len, flags);
        struct mmsghdr redirected = {stage.iov_base ? with_parts(*header, &stage, 1) : *header, given.msg_len};
        int received = recvmmsg(descriptor, &redirected, 1, flags, timeout);
        *messages = (struct mmsghdr){with_parts(redirected.msg_hdr, header->msg_iov, header->msg_iovlen), redirected.msg_len};
        size_t stored = received > 0 ? stored_bytes(messages->msg_len, stage.iov_len) : 0;
        if (stage.iov_base) cordon_deliver_input(header->msg_iov, stage.iov_base, stored);
        if (!cordon_input_rewound(descriptor, received > 0, CALLER)) return received;
        empty(messages, stored);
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

/* An empty write only tests the connection, so it cannot be the reply to a suspect's attack. */
static bool only_probes_suspect(int descriptor, const struct iovec *parts, size_t count) {
    return owner()->verdict == SUSPECTED && is_live_client(descriptor) && count && !capacity_of(parts, count);
}

#define SEND(descriptor, parts, count, call)                                                                    \
    const struct iovec *reply = (parts);                                                                        \
    if (!only_probes_suspect(descriptor, reply, count)) cordon_note_output(descriptor);                         \
    ssize_t sent = cordon_redo_swallow(descriptor, reply, count);                                               \
    if (sent >= 0) return cordon_redo_is_over() ? after_write(descriptor, sent, CALLER) : sent;                 \
    bool keeps = cordon_redo_can_keep(descriptor, reply, count);                                                \
    if (!keeps && !cordon_before_write(descriptor)) return -1;                                                  \
    sent = (call);                                                                                              \
    if (has_role(descriptor, ROLE_CLIENT) || has_role(descriptor, ROLE_DATAGRAM)) cordon_check_reply(reply, count, sent); \
    if (keeps && !cordon_redo_keep(reply, count, sent)) cordon_undo_commit();                                   \
    return after_write(descriptor, sent, CALLER);

ssize_t cordon_logged_write(int descriptor, const void *bytes, size_t length) {
    if (answers_dropped_datagram(descriptor, NULL, 0)) return (ssize_t)length;
    SEND(descriptor, ONE_PART(bytes, length), 1, write(descriptor, bytes, length))
}

ssize_t cordon_logged_writev(int descriptor, const struct iovec *parts, int count) {
    if (count >= 0 && answers_dropped_datagram(descriptor, NULL, 0)) return (ssize_t)capacity_of(parts, count);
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
    if (answers_dropped_datagram(descriptor, message->msg_name, message->msg_namelen))
        return (ssize_t)capacity_of(message->msg_iov, message->msg_iovlen);
    size_t count = message->msg_controllen ? 0 : message->msg_iovlen;
    SEND(descriptor, message->msg_iov, count, sendmsg(descriptor, message, flags))
}

int cordon_logged_sendmmsg(int descriptor, struct mmsghdr *messages, unsigned count, int flags) {
    cordon_undo_commit();
    cordon_note_replies();
    if (!answers_dropped_datagram(descriptor, NULL, 0)) return sendmmsg(descriptor, messages, count, flags);
    for (unsigned sent = 0; sent < count; sent++) {
        const struct msghdr *header = &messages[sent].msg_hdr;
        if (answers_dropped_datagram(descriptor, header->msg_name, header->msg_namelen))
            messages[sent].msg_len = capacity_of(header->msg_iov, header->msg_iovlen);
        else if (sendmmsg(descriptor, &messages[sent], 1, flags) < 1)
            return sent ? (int)sent : -1;
    }
    return (int)count;
}

ssize_t cordon_logged_sendfile(int descriptor, int file, off_t *offset, size_t length) {
    cordon_note_output(descriptor);
    if (!cordon_before_write(descriptor)) return -1;
    return after_write(descriptor, sendfile(descriptor, file, offset, length), CALLER);
}

/* Comes before a call through a pointer, and returns the function to call. */
const void *cordon_undo_stand_in(const void *callee) {
    if (callee == read) return cordon_logged_read;
    if (callee == recv) return cordon_logged_recv;
    if (callee == write) return cordon_logged_write;
    if (callee == send) return cordon_logged_send;
    return cordon_undo_call(callee), callee;
}

/* The pass calls this before a read whose result is unused. Failing that would stop nothing, so a peek keeps its checkpoint. */
void cordon_undo_discarding(int descriptor) {
    if (is_owner(descriptor)) cordon_serving.has_peeked = false;
}

/* ---- Waits. A wait for one descriptor is usually part of a handler, and not an event loop. */

static void before_wait(bool is_loop, struct frame *caller) {
    cordon_redo.has_reached_wait = is_loop;
    cordon_undo_commit();
    cordon_end_request();
    cordon_record_wait();
    if (is_loop && cordon_undo_wanted()) cordon_undo_waiting(caller);
}

/* A thread that has handed the set over for good never waits on it again. */
static struct descriptor *before_epoll(int watcher, struct frame *caller) {
    struct descriptor *set = cordon_descriptor_added(watcher);
    const bool has_waited = owner()->watcher == watcher;
    cordon_note_watcher(watcher);
    before_wait(true, caller);
    if (!set) return NULL;
    if (set->waiter != THIS_THREAD && __atomic_exchange_n(&set->waiter, THIS_THREAD, __ATOMIC_RELAXED) && has_waited)
        set->has_several_waiters = true;
    __atomic_add_fetch(&set->waiting, 1, __ATOMIC_RELAXED);
    return set;
}

static int after_epoll(struct descriptor *set, int ready) {
    if (set) __atomic_sub_fetch(&set->waiting, 1, __ATOMIC_RELAXED);
    return ready;
}

static void note_polled(int descriptor) {
    struct descriptor *entry = cordon_descriptor_added(descriptor);
    if (entry && !entry->is_polled) entry->is_polled = true;
}

static void before_poll(const struct pollfd *descriptors, nfds_t count, struct frame *caller) {
    before_wait(count > 1, caller);
    for (nfds_t index = 0; descriptors && index < count; index++) note_polled(descriptors[index].fd);
}

static bool awaits_one_connection(int count, const fd_set *readable, const fd_set *writable) {
    int found = 0;
    for (int descriptor = 0; descriptor < count && count <= FD_SETSIZE; descriptor++) {
        if (!(readable && FD_ISSET(descriptor, readable)) && !(writable && FD_ISSET(descriptor, writable))) continue;
        if (found++ || !is_connection(cordon_descriptor(descriptor))) return false;
    }
    return found;
}

static void before_select(int count, const fd_set *readable, const fd_set *writable, struct frame *caller) {
    before_wait(!awaits_one_connection(count, readable, writable), caller);
    for (int descriptor = 0; readable && descriptor < count && descriptor < FD_SETSIZE; descriptor++)
        if (FD_ISSET(descriptor, readable)) note_polled(descriptor);
}

/* These say whether a wait is for more of the owner's input. A loop's wait has ended the ownership by then. */
static bool polls_owner(const struct pollfd *descriptors, nfds_t count) {
    return count == 1 && descriptors && descriptors->events & POLLIN && !(descriptors->events & POLLOUT) && is_owner(descriptors->fd);
}

static bool selects_owner(int count, const fd_set *readable, const fd_set *writable) {
    const int number = owner()->descriptor;
    if (!has_owner() || number >= count || number >= FD_SETSIZE) return false;
    return readable && FD_ISSET(number, readable) && !(writable && FD_ISSET(number, writable));
}

#define WAIT(is_for_owner, may_sleep, call)                              \
    const bool awaits_owner = (is_for_owner);                            \
    const bool is_patient = awaits_owner && (may_sleep);                 \
    const int ready = (call);                                            \
    if (awaits_owner) cordon_note_awaited(is_patient && ready <= 0);     \
    return ready;

static bool is_lengthy(const struct timespec *timeout) { return !timeout || timeout->tv_sec || timeout->tv_nsec; }

int cordon_logged_epoll_wait(int watcher, struct epoll_event *events, int capacity, int timeout_ms) {
    struct descriptor *set = before_epoll(watcher, CALLER);
    return after_epoll(set, epoll_wait(watcher, events, capacity, timeout_ms));
}

int cordon_logged_epoll_pwait(int watcher, struct epoll_event *events, int capacity, int timeout_ms,
                              const sigset_t *signals) {
    struct descriptor *set = before_epoll(watcher, CALLER);
    return after_epoll(set, epoll_pwait(watcher, events, capacity, timeout_ms, signals));
}

int cordon_logged_epoll_pwait2(int watcher, struct epoll_event *events, int capacity, const struct timespec *timeout,
                               const sigset_t *signals) {
    struct descriptor *set = before_epoll(watcher, CALLER);
    return after_epoll(set, NEXT(epoll_pwait2)(watcher, events, capacity, timeout, signals));
}

int cordon_logged_poll(struct pollfd *descriptors, nfds_t count, int timeout_ms) {
    before_poll(descriptors, count, CALLER);
    WAIT(polls_owner(descriptors, count), timeout_ms, poll(descriptors, count, timeout_ms))
}

int cordon_logged_ppoll(struct pollfd *descriptors, nfds_t count, const struct timespec *timeout,
                        const sigset_t *signals) {
    before_poll(descriptors, count, CALLER);
    WAIT(polls_owner(descriptors, count), is_lengthy(timeout), ppoll(descriptors, count, timeout, signals))
}

int cordon_logged_select(int count, fd_set *readable, fd_set *writable, fd_set *failed, struct timeval *timeout) {
    before_select(count, readable, writable, CALLER);
    WAIT(selects_owner(count, readable, writable), !timeout || timeout->tv_sec || timeout->tv_usec,
         select(count, readable, writable, failed, timeout))
}

int cordon_logged_pselect(int count, fd_set *readable, fd_set *writable, fd_set *failed, const struct timespec *timeout,
                          const sigset_t *signals) {
    before_select(count, readable, writable, CALLER);
    WAIT(selects_owner(count, readable, writable), is_lengthy(timeout), pselect(count, readable, writable, failed, timeout, signals))
}
