/* Wrappers that follow descriptors as they are made, copied and closed. They work while the program is
 * dormant too, because a connection may outlive that. Each costs a few stores beside a system call. */
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdarg.h>
#include <unistd.h>

#include "../base/next.h"
#include "cordon_runtime.h"
#include "recorder.h"

static uint16_t listeners;
static uint16_t datagram_sockets;
static bool has_accepted;
bool cordon_any_has_edges, cordon_has_served;

static bool is_network(int family) { return family == AF_INET || family == AF_INET6; }

WRAPPER int socket(int family, int type, int protocol) {
    int made = NEXT(socket)(family, type, protocol);
    bool takes_datagrams = is_network(family) && (type & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) == SOCK_DGRAM;
    struct descriptor *entry = cordon_descriptor_reset(made, takes_datagrams ? ROLE_DATAGRAM : ROLE_OTHER);
    if (entry && takes_datagrams) entry->listener = CORDON_UNBOUND;
    return made;
}

/* A socket may have been registered with epoll before it got its role. */
static struct descriptor *change_role(int descriptor, enum role role) {
    const struct descriptor *known = cordon_descriptor(descriptor);
    struct descriptor before = known ? *known : (struct descriptor){0};
    struct descriptor *entry = cordon_descriptor_reset(descriptor, role);
    if (!entry) return NULL;
    entry->duplicated = before.duplicated;
    entry->has_edges = before.has_edges;
    entry->watched = before.watched;
    entry->watcher = before.watcher;
    entry->watch = before.watch;
    return entry;
}

WRAPPER int bind(int descriptor, __CONST_SOCKADDR_ARG address, socklen_t bytes) {
    int result = NEXT(bind)(descriptor, address, bytes);
    if (result || !is_network(address.__sockaddr__->sa_family) || cordon_socket_option(descriptor, SO_TYPE) != SOCK_DGRAM) return result;
    if (address.__sockaddr_in__->sin_port) cordon_has_served = true;
    struct descriptor *entry = change_role(descriptor, ROLE_DATAGRAM);
    if (entry) entry->listener = __atomic_fetch_add(&datagram_sockets, 1, __ATOMIC_RELAXED) % CORDON_UNBOUND;
    return result;
}

WRAPPER int listen(int descriptor, int backlog) {
    int result = NEXT(listen)(descriptor, backlog);
    struct descriptor *entry = cordon_descriptor(descriptor);
    if (result || (entry && entry->role == ROLE_LISTENER)) return result;
    entry = change_role(descriptor, ROLE_LISTENER);
    if (entry) entry->listener = __atomic_fetch_add(&listeners, 1, __ATOMIC_RELAXED), entry->is_late = has_accepted;
    return result;
}

/* Listeners that were inherited are taken to have been made in the order of their descriptors. */
static const struct descriptor *with_position(int listener) {
    enum { INHERITED_MAX = 256 };
    struct descriptor *entry = cordon_descriptor_added(listener);
    if (!entry || entry->role == ROLE_LISTENER || entry->has_position || listeners || listener >= INHERITED_MAX) return entry;
    uint16_t position = 0;
    for (int lower = 0; lower < listener; lower++) position += cordon_socket_option(lower, SO_ACCEPTCONN);
    entry->listener = position, entry->has_position = true;
    return entry;
}

static int accepted(int listener, int client) {
    cordon_has_served = has_accepted = true;
    struct descriptor *entry = cordon_descriptor_reset(client, ROLE_CLIENT);
    if (!entry) return client;
    const struct descriptor *source = with_position(listener);
    entry->listener = source ? source->listener : 0;
    entry->is_late = source && source->is_late;
    if (cordon_contain_enabled) cordon_record(CORDON_OPEN, client, NULL, 0);
    return client;
}

WRAPPER int accept(int listener, __SOCKADDR_ARG address, socklen_t *bytes) {
    return accepted(listener, NEXT(accept)(listener, address, bytes));
}

WRAPPER int accept4(int listener, __SOCKADDR_ARG address, socklen_t *bytes, int flags) {
    return accepted(listener, NEXT(accept4)(listener, address, bytes, flags));
}

WRAPPER int connect(int descriptor, __CONST_SOCKADDR_ARG address, socklen_t bytes) {
    int result = NEXT(connect)(descriptor, address, bytes);
    if ((result && errno != EINPROGRESS) || is_connection(cordon_descriptor(descriptor))) return result;
    if (cordon_socket_option(descriptor, SO_TYPE) != SOCK_STREAM) return result;
    struct descriptor *entry = change_role(descriptor, ROLE_BACK_END);
    if (entry && cordon_contain_enabled) cordon_note_question(entry), cordon_record(CORDON_OPEN, descriptor, NULL, 0);
    return result;
}

/* A process that has left its copies of a client to a child may still fault on what that reads, and passes on. */
static bool lives_on(const struct descriptor *entry) {
    return entry->duplicated && (cordon_is_input_shared(&(struct record){.connection = entry->connection}) || cordon_has_other_copy(entry));
}

/* This runs before the descriptor is closed, because another thread may reuse its number at once. */
static void closing(int descriptor) {
    struct descriptor *entry = cordon_descriptor(descriptor);
    if (!entry) return;
    /* The server may have learnt of the peer's departure from epoll, with no read. */
    if (cordon_contain_enabled && is_connection(entry) && !entry->finished && !entry->dropped && !lives_on(entry))
        cordon_record(CORDON_CLOSE, descriptor, NULL, 0);
    cordon_note_request_over(entry);
    *entry = (struct descriptor){0};
}

WRAPPER int close(int descriptor) {
    if (cordon_live_keeps(descriptor)) return 0;
    closing(descriptor);
    cordon_note_standard(descriptor, false);
    return NEXT(close)(descriptor);
}

static int copied(int original, int copy) {
    if (copy < 0 || copy == original) return copy;
    closing(copy);
    struct descriptor *source = cordon_descriptor_added(original);
    struct descriptor *entry = source ? cordon_descriptor_reset(copy, ROLE_UNKNOWN) : NULL;
    if (!entry) return copy;
    cordon_note_copy(original), cordon_note_copy(copy);
    *entry = *source;
    entry->watched = false;
    return copy;
}

static int redirected(int original, int copy) {
    cordon_note_standard(copy, true);
    return copied(original, copy);
}

WRAPPER int dup(int original) { return copied(original, NEXT(dup)(original)); }
WRAPPER int dup2(int original, int copy) { return redirected(original, NEXT(dup2)(original, copy)); }
WRAPPER int dup3(int original, int copy, int flags) { return redirected(original, NEXT(dup3)(original, copy, flags)); }

/* Every command takes at most one argument, which fits a register. */
#define WRAP_FCNTL(name)                                                                                  \
    WRAPPER int name(int descriptor, int command, ...) {                                                  \
        if (command == F_SETFD && cordon_live_keeps(descriptor)) return 0;                                \
        va_list rest;                                                                                     \
        va_start(rest, command);                                                                          \
        int result = NEXT(name)(descriptor, command, va_arg(rest, void *));                               \
        va_end(rest);                                                                                     \
        if (command == F_SETLK || command == F_SETLKW) cordon_note_file_lock(descriptor);                 \
        return command == F_DUPFD || command == F_DUPFD_CLOEXEC ? copied(descriptor, result) : result;    \
    }
WRAP_FCNTL(fcntl)
WRAP_FCNTL(fcntl64)

/* Nothing says which epoll descriptors are copies of each other, so all that have copies count as one set. */
static int set_of(int watcher) {
    const struct descriptor *set = cordon_descriptor(watcher);
    return set && set->duplicated ? -1 : watcher;
}

struct changer *cordon_changer_in(struct descriptor *entry, int watcher) {
    const int set = set_of(watcher);
    return entry->changers[0].set == set ? &entry->changers[0] : entry->changers[1].set == set ? &entry->changers[1] : NULL;
}

/* The call may wake a thread that changes the registration again, so the note comes first. */
WRAPPER int epoll_ctl(int watcher, int operation, int descriptor, struct epoll_event *event) {
    struct descriptor *entry = event || operation == EPOLL_CTL_DEL ? cordon_descriptor_added(descriptor) : NULL;
    if (!entry) return NEXT(epoll_ctl)(watcher, operation, descriptor, event);
    const struct descriptor before = *entry;
    struct changer *changer = cordon_changer_in(entry, watcher) ?: &entry->changers[before.changers[0].set == set_of(before.watcher)];
    __atomic_store_n(&changer->thread, THIS_THREAD, __ATOMIC_SEQ_CST);
    changer->set = set_of(watcher);
    entry->watched = operation != EPOLL_CTL_DEL;
    entry->watcher = watcher;
    if (operation != EPOLL_CTL_DEL) entry->watch = *event;
    if (entry->watch.events & EPOLLET) entry->has_edges = cordon_any_has_edges = true;
    const int result = NEXT(epoll_ctl)(watcher, operation, descriptor, event);
    if (!result || __atomic_load_n(&changer->thread, __ATOMIC_SEQ_CST) != THIS_THREAD) return result;
    *changer = before.changers[changer - entry->changers];
    if (entry->watcher != watcher) return result;
    entry->watched = before.watched;
    entry->watcher = before.watcher;
    entry->watch = before.watch;
    return result;
}
