/* The network. Each of the server's sockets is one end of a pair of Unix sockets, whose other end the
 * supervisor holds. A listener receives its connections as descriptors. */
#include "replay.h"

#include <limits.h>
#include <linux/netlink.h>
#include <sys/mman.h>
#include <sys/socket.h>

enum { SOCKETS_MAX = 1024, FIRST_CLIENT_PORT = 32768, CLIENT_PORTS = 16384 };

static struct virtual_socket sockets[SOCKETS_MAX];
static unsigned sockets_made;
static uint16_t positions_given;

static uint64_t inode_of(long descriptor) {
    struct stat status;
    return RAW(fstat, descriptor, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

struct virtual_socket *socket_at(size_t position) { return position < SOCKETS_MAX && position < sockets_made ? &sockets[position] : NULL; }

struct virtual_socket *socket_of(long descriptor) {
    const uint64_t inode = inode_of(descriptor);
    for (size_t at = 0; inode && at < SOCKETS_MAX && at < sockets_made; at++)
        if (sockets[at].inode == inode) return &sockets[at];
    return NULL;
}

static long no_socket(const struct call *call) { return RAW(fcntl, call->args[0], F_GETFD) < 0 ? -EBADF : -ENOTSOCK; }

/* Reuses the oldest record, except those of listeners and pairs, which tend to stay open. */
static struct virtual_socket *remember(struct virtual_socket socket) {
    struct virtual_socket *record;
    size_t tries = 0;
    do record = &sockets[__atomic_fetch_add(&sockets_made, 1, __ATOMIC_RELAXED) % SOCKETS_MAX];
    while ((record->position || record->twin) && ++tries < SOCKETS_MAX);
    *record = socket;
    return record;
}

long open_socket(struct virtual_socket *socket, int flags) {
    int ends[2];
    /* A pair of true datagram sockets could send to any path, so the sandbox allows none. */
    const long result = RAW(socketpair, AF_UNIX, (socket->datagrams ? SOCK_SEQPACKET : SOCK_STREAM) | flags, 0, ends);
    if (result < 0) return result;
    socket->inode = inode_of(ends[0]);
    tell(MESSAGE_SOCKET, socket->family, socket->inode, ends[1]);
    RAW(close, ends[1]);
    if (socket->is_accepted || socket->back_end) tell(MESSAGE_RESUMED, socket->back_end, socket->inode, -1);
    return ends[0];
}

bool holds_client(void) {
    for (int descriptor = 0; descriptor < SERVER_DESCRIPTORS; descriptor++) {
        const struct virtual_socket *socket = socket_of(descriptor);
        if (socket && socket->is_accepted) return true;
    }
    return false;
}

static void announce(const struct virtual_socket *socket) {
    tell(socket->datagrams ? MESSAGE_DATAGRAMS : MESSAGE_LISTENER, socket->address_hash, socket->inode, -1);
}

/* Those that start-up closed are announced too, because a live server's recorder counts them. */
void announce_listeners(void) {
    for (unsigned position = 1; position <= positions_given; position++)
        for (size_t at = 0; at < SOCKETS_MAX && at < sockets_made; at++)
            if (sockets[at].position == position) announce(&sockets[at]);
}

void note_wait_for(long descriptor) {
    if (replaying || serves_requests) return;
    struct virtual_socket *socket = socket_of(descriptor);
    if (!socket || !socket->position || socket->awaited_by == virtual_process) return;
    socket->awaited_by = virtual_process;
    tell(MESSAGE_WAITING, RAW(getpid), (uint64_t)socket->datagrams << 32 | socket->address_hash, -1);
}

uint16_t free_port(const struct virtual_socket *socket) { return FIRST_CLIENT_PORT - 1 - (socket - sockets); }

static long answer_socket(const struct call *call) {
    const int family = (int)call->args[0];
    const int flags = (int)call->args[1] & (SOCK_NONBLOCK | SOCK_CLOEXEC);
    const int type = (int)call->args[1] & ~flags;
    if (family == AF_NETLINK && (int)call->args[2] == NETLINK_ROUTE)
        return open_socket(remember((struct virtual_socket){.family = family, .datagrams = true}), flags);
    if (family != AF_INET && family != AF_INET6 && family != AF_UNIX) return -ENOSYS;
    if (type != SOCK_STREAM && type != SOCK_DGRAM) return -ENOSYS;
    return open_socket(remember((struct virtual_socket){.family = family, .datagrams = type == SOCK_DGRAM}), flags);
}

static long answer_socketpair(const struct call *call) {
    const int flags = (int)call->args[1] & (SOCK_NONBLOCK | SOCK_CLOEXEC);
    const bool datagrams = ((int)call->args[1] & ~flags) != SOCK_STREAM;
    const int *ends = (int *)call->args[3];
    const long result = RAW(socketpair, call->args[0], (datagrams ? SOCK_SEQPACKET : SOCK_STREAM) | flags, 0, ends);
    for (int end = 0; result == 0 && end < 2; end++) {
        remember((struct virtual_socket){
            .inode = inode_of(ends[end]), .twin = inode_of(ends[!end]), .family = AF_UNIX, .datagrams = datagrams});
    }
    return result;
}

static long take_clients(struct virtual_socket *socket) {
    if (socket->position) return 0;
    socket->position = __atomic_add_fetch(&positions_given, 1, __ATOMIC_RELAXED);
    if (!socket->address_hash) socket->address_hash = socket->position;
    if (replaying) announce(socket);
    return 0;
}

static long answer_listen(const struct call *call) {
    struct virtual_socket *socket = socket_of(call->args[0]);
    if (!socket) return no_socket(call);
    if (socket->datagrams && socket->family != AF_UNIX) return -EOPNOTSUPP;
    return socket->bound.bytes && !socket->position && is_port_taken(socket) ? -EADDRINUSE : take_clients(socket);
}

static long answer_bind(const struct call *call) {
    struct virtual_socket *socket = socket_of(call->args[0]);
    if (!socket) return no_socket(call);
    if (socket->family == AF_NETLINK) return 0;
    if (socket->port || (socket->family != AF_UNIX && (socklen_t)call->args[2] < sizeof(struct sockaddr_in))) return -EINVAL;
    const long bound = bind_address(socket, call->args[1], call->args[2]);
    if (bound < 0) return bound;
    /* The supervisor treats listeners that share an address, as with SO_REUSEPORT, as one. */
    for (socklen_t at = 0; socket->port && at < (socklen_t)call->args[2]; at++)
        socket->address_hash = (socket->address_hash ^ ((const uint8_t *)call->args[1])[at]) * 16777619U;
    if (!socket->port) socket->port = free_port(socket);
    return socket->datagrams && socket->family != AF_UNIX ? take_clients(socket) : 0;
}

static long answer_accept(const struct call *call) {
    const struct virtual_socket *listener = socket_of(call->args[0]);
    if (!listener || !listener->position) return listener ? -EINVAL : no_socket(call);
    note_wait_for(call->args[0]);
    bool is_to_skip_tls;
    int received[3];
    const long result = receive_with((int)call->args[0], &is_to_skip_tls, 1, received);
    if (result <= 0 || received[0] < 0) return result < 0 ? result : -ECONNABORTED;
    /* Only a supervisor from before 0.4.0 asks for that. It must not take the request for a clean one. */
    if (is_to_skip_tls) give_up("skip a TLS handshake");
    /* A snapshot gives the listener a new inode while this call waits, but keeps its record. */
    struct virtual_socket *connection = remember((struct virtual_socket){
        .inode = inode_of(received[0]), .family = listener->family, .port = listener->port, .bound = listener->bound,
        .peer_port = FIRST_CLIENT_PORT + sockets_made % CLIENT_PORTS, .is_accepted = true});
    take_notes(connection);
    memcpy(connection->options, listener->options, sizeof listener->options);
    doubt_low_water_mark(connection);
    const long flags = call->number == SYS_accept4 ? call->args[3] : 0;
    if (flags & SOCK_NONBLOCK) RAW(fcntl, received[0], F_SETFL, O_NONBLOCK);
    if (flags & SOCK_CLOEXEC) RAW(fcntl, received[0], F_SETFD, FD_CLOEXEC);
    write_peer_address(connection, call->args[1], call->args[2]);
    return received[0];
}

/* The C library needs no cache of names. */
static bool is_name_cache(const struct sockaddr_un *address) { return address->sun_family == AF_UNIX && !strcmp(address->sun_path, "/var/run/nscd/socket"); }

/* A transcript says which back ends answer, and a bare request cannot. */
static long refuse_connection(const struct sockaddr_un *address) {
    if (!replaying || is_name_cache(address)) return -ECONNREFUSED;
    if (serves_requests) return -ENOSYS;
    if (world->dozing) note_missing("back end", IN_EXISTENCE);
    return -ECONNREFUSED;
}

static long answer_connect(const struct call *call) {
    struct virtual_socket *socket = socket_of(call->args[0]);
    if (!socket) return no_socket(call);
    if (socket->peer_port && !socket->datagrams) return -EISCONN;
    const unsigned rehearsed = socket->datagrams ? 0 : rehearsed_back_end((void *)call->args[1], call->args[2]);
    if (rehearsed && !world->dials) {
        socket->back_end = rehearsed;
        tell(MESSAGE_DIALLED, rehearsed, socket->inode, -1);
        return connect_address(socket, call->args[1], call->args[2]), 0;
    }
    if (socket->datagrams || !world->dials) doubt_if_own(socket, call->args[1], call->args[2]);
    if (!socket->datagrams) {
        uint64_t dials = __atomic_load_n(&world->dials, __ATOMIC_RELAXED);
        do {
            if (!dials) return refuse_connection((void *)call->args[1]);
        } while (!__atomic_compare_exchange_n(&world->dials, &dials, dials - 1, true, __ATOMIC_RELAXED, __ATOMIC_RELAXED));
        take_notes(socket);
        tell(MESSAGE_DIALLED, 0, socket->inode, -1);
    }
    connect_address(socket, call->args[1], call->args[2]);
    return 0;
}

static long answer_name(const struct call *call) {
    const struct virtual_socket *socket = socket_of(call->args[0]);
    if (!socket) return no_socket(call);
    const bool peer = call->number == SYS_getpeername;
    if (peer && !socket->peer_port && !socket->twin) return -ENOTCONN;
    return (peer ? write_peer_address : write_own_address)(socket, call->args[1], call->args[2]);
}

static long answer_getsockopt(const struct call *call) {
    struct virtual_socket *socket = socket_of(call->args[0]);
    return socket ? get_option(socket, call) : no_socket(call);
}

/* The library has no record of a socket that another process has sent. */
static long answer_setsockopt(const struct call *call) {
    struct virtual_socket *socket = socket_of(call->args[0]);
    if (socket) return set_option(socket, call);
    return inode_of(call->args[0]) ? 0 : no_socket(call);
}

/* Comes before output of this size, with an address if that has any bytes. */
static long check_datagram(long descriptor, size_t size, long address, socklen_t address_bytes) {
    enum { IPV4_BYTES_MAX = 65507, IPV6_BYTES_MAX = 65527 };
    const struct virtual_socket *socket = size > IPV4_BYTES_MAX || (address && address_bytes) ? socket_of(descriptor) : NULL;
    if (!socket || !socket->datagrams) return 0;
    if (address && address_bytes) doubt_if_own(socket, address, address_bytes);
    return is_of_internet(socket) && size > (socket->family == AF_INET ? IPV4_BYTES_MAX : IPV6_BYTES_MAX) ? -EMSGSIZE : 0;
}

ssize_t library_write(int descriptor, const void *bytes, size_t size) __asm__("__write");

EXPORTED ssize_t write(int descriptor, const void *bytes, size_t size) {
    return check_datagram(descriptor, size, 0, 0) ? (errno = EMSGSIZE, -1) : library_write(descriptor, bytes, size);
}

/* TCP ignores an address, which the Unix socket in its place would refuse. */
static long answer_sendto(const struct call *call) {
    const long *args = call->args;
    return check_datagram(args[0], args[2], args[4], args[5]) ?: RAW(sendto, args[0], args[1], args[2], args[3]);
}

static size_t size_of(const struct msghdr *message) {
    size_t size = 0;
    for (size_t at = 0; at < message->msg_iovlen; at++) size += message->msg_iov[at].iov_len;
    return size;
}

static long answer_sendmsg(const struct call *call) {
    struct msghdr message = *(struct msghdr *)call->args[1];
    if (message.msg_iovlen > IOV_MAX || check_datagram(call->args[0], size_of(&message), (long)message.msg_name, message.msg_namelen)) return -EMSGSIZE;
    message.msg_name = NULL, message.msg_namelen = 0;
    const long result = RAW(sendmsg, call->args[0], &message, call->args[2]);
    /* That error depends on this host's limit, and on its other processes. */
    return result == -ETOOMANYREFS ? -ENOSYS : result;
}

static void write_sender(struct virtual_socket *socket, long address, long size) {
    if (!socket->datagrams) return;
    if (socket->noted_peer != world->peer) socket->notes = (struct bytes){0};
    socket->noted_peer = world->peer;
    if (is_of_internet(socket)) take_notes(socket);
    struct virtual_socket sender = *socket;
    if (!sender.peer_port) sender.peer_port = FIRST_CLIENT_PORT + world->peer % CLIENT_PORTS;
    write_peer_address(&sender, address, size);
}

/* A Unix socket ignores these flags. TCP and UDP then read their queue of errors, or for TCP drop the input. */
static bool has_own_meaning(long descriptor, long flags) {
    const struct virtual_socket *socket = flags & (MSG_ERRQUEUE | MSG_TRUNC) ? socket_of(descriptor) : NULL;
    return socket && is_of_internet(socket) && (flags & MSG_ERRQUEUE || !socket->datagrams);
}

static long receive_nothing(long descriptor, size_t size, long flags) {
    enum { DROPPED_BYTES_MAX = 1 << 26 };
    if (flags & MSG_ERRQUEUE) return -EAGAIN;
    if (size > DROPPED_BYTES_MAX) size = DROPPED_BYTES_MAX;
    const long spare = must(RAW(mmap, NULL, size + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), "drop input");
    const long result = await_input(descriptor, flags) ?: fail_if_reset(descriptor, RAW(recvfrom, descriptor, spare, size, flags, 0, 0));
    RAW(munmap, spare, size + 1);
    return result;
}

static long answer_recvfrom(const struct call *call) {
    const long *args = call->args;
    if (has_own_meaning(args[0], args[3])) {
        const long dropped = receive_nothing(args[0], args[2], args[3]);
        if (dropped >= 0 && args[4]) *(socklen_t *)args[5] = 0;
        return dropped;
    }
    note_wait_for(args[0]);
    const socklen_t room = args[4] ? *(socklen_t *)args[5] : 0;
    const long result = await_input(args[0], args[3]) ?: fail_if_reset(args[0], pass_on(call));
    struct virtual_socket *socket = args[4] ? socket_of(args[0]) : NULL;
    if (result < 0 || !socket) return result;
    if (socket->datagrams) *(socklen_t *)args[5] = room;
    write_sender(socket, args[4], args[5]);
    return result;
}

static long receive_message(long descriptor, struct msghdr *message, long flags) {
    if (has_own_meaning(descriptor, flags)) {
        const long dropped = receive_nothing(descriptor, size_of(message), flags);
        if (dropped >= 0) message->msg_namelen = message->msg_controllen = message->msg_flags = 0;
        return dropped;
    }
    note_wait_for(descriptor);
    const socklen_t room = message->msg_namelen;
    const size_t control_room = message->msg_controllen;
    const long result = await_input(descriptor, flags) ?: fail_if_reset(descriptor, RAW(recvmsg, descriptor, message, flags));
    struct virtual_socket *socket = message->msg_name || control_room ? socket_of(descriptor) : NULL;
    if (result < 0 || !socket || !socket->datagrams) return result;
    describe_datagram(socket, message, control_room);
    message->msg_namelen = room;
    write_sender(socket, (long)message->msg_name, (long)&message->msg_namelen);
    return result;
}

static long answer_recvmsg(const struct call *call) {
    return receive_message(call->args[0], (struct msghdr *)call->args[1], call->args[2]);
}

static long answer_recvmmsg(const struct call *call) {
    struct mmsghdr *first = (struct mmsghdr *)call->args[1];
    if (!call->args[2]) return 0;
    const long result = receive_message(call->args[0], &first->msg_hdr, call->args[3] & ~MSG_WAITFORONE);
    if (result >= 0) first->msg_len = result;
    return result < 0 ? result : 1;
}

const struct diversion socket_calls[] = {
    {.number = SYS_socket, answer_socket},
    {.number = SYS_socketpair, answer_socketpair},
    {.number = SYS_bind, answer_bind},
    {.number = SYS_listen, answer_listen},
    {.number = SYS_accept, answer_accept},
    {.number = SYS_accept4, answer_accept},
    {.number = SYS_connect, answer_connect},
    {.number = SYS_getsockname, answer_name},
    {.number = SYS_getpeername, answer_name},
    {.number = SYS_getsockopt, answer_getsockopt},
    {.number = SYS_setsockopt, answer_setsockopt},
    {.number = SYS_sendto, answer_sendto},
    {.number = SYS_sendmsg, answer_sendmsg},
    {.number = SYS_recvfrom, answer_recvfrom},
    {.number = SYS_recvmsg, answer_recvmsg},
    {.number = SYS_recvmmsg, answer_recvmmsg},
    {0},
};
