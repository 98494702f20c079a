/* The addresses of the server's sockets: those that it has given, and those that are made up for its clients. */
#include "replay.h"

#include <linux/netlink.h>

static bool is_given(const struct address *address) { return address->bytes; }

static struct address address_at(long start, long bytes) {
    struct address address = {.bytes = (socklen_t)bytes < sizeof address.local ? (socklen_t)bytes : sizeof address.local};
    memcpy(&address.local, (void *)start, address.bytes);
    return address;
}

/* An IPv4 address is given as IPv6 shows it. */
static struct in6_addr host_of(const struct address *address) {
    if (address->six.sin6_family == AF_INET6) return address->six.sin6_addr;
    return (struct in6_addr){.s6_addr32 = {0, 0, htonl(0xffff), address->four.sin_addr.s_addr}};
}

static bool is_wildcard(struct in6_addr host) { return IN6_IS_ADDR_UNSPECIFIED(&host) || (IN6_IS_ADDR_V4MAPPED(&host) && !host.s6_addr32[3]); }

static bool is_loopback(struct in6_addr host) {
    return IN6_IS_ADDR_LOOPBACK(&host) || (IN6_IS_ADDR_V4MAPPED(&host) && host.s6_addr[12] == IN_LOOPBACKNET);
}

/* Whether a bound socket would get what is sent to `host`, if that is one of this machine's. */
static bool takes(struct virtual_socket *socket, struct in6_addr host) {
    const struct in6_addr own = host_of(&socket->bound);
    if (!is_wildcard(own)) return IN6_ARE_ADDR_EQUAL(&own, &host);
    if (IN6_IS_ADDR_V4MAPPED(&own)) return IN6_IS_ADDR_V4MAPPED(&host);
    return !IN6_IS_ADDR_V4MAPPED(&host) || !has_option(socket, SOL_IPV6, IPV6_V6ONLY);
}

static bool both_have(struct virtual_socket *one, struct virtual_socket *other, int option) {
    return has_option(one, SOL_SOCKET, option) && has_option(other, SOL_SOCKET, option);
}

static bool conflict(struct virtual_socket *socket, struct virtual_socket *other) {
    if (other == socket || !is_of_internet(other) || !is_given(&other->bound) || other->is_accepted) return false;
    if (other->port != socket->port || other->datagrams != socket->datagrams) return false;
    if (!takes(socket, host_of(&other->bound)) && !takes(other, host_of(&socket->bound))) return false;
    return !both_have(socket, other, SO_REUSEPORT) && !(both_have(socket, other, SO_REUSEADDR) && (other->datagrams || !other->position));
}

/* The library does not see a socket being closed, so it looks for one that is still open. */
static bool is_open(const struct virtual_socket *socket) {
    struct stat status = {0};
    for (int it = 0; it < SERVER_DESCRIPTORS; it++)
        if (openings[it] && RAW(fstat, it, &status) == 0 && S_ISSOCK(status.st_mode) && status.st_ino == socket->inode) return true;
    /* Another process may have it. */
    if (world->forks) doubt_crashes();
    return false;
}

bool is_port_taken(struct virtual_socket *socket) {
    struct virtual_socket *other;
    for (size_t at = 0; is_of_internet(socket) && (other = socket_at(at)); at++)
        if (conflict(socket, other) && is_open(other)) return true;
    return false;
}

static long bind_path(struct virtual_socket *socket, struct address address) {
    char name[sizeof address.local.sun_path + 1] = "", path[PATH_BYTES];
    memcpy(name, address.local.sun_path, sizeof address.local.sun_path);
    if (*name) address.bytes = offsetof(struct sockaddr_un, sun_path) + strlen(name) + 1;
    const long made = *name ? resolve_name(AT_FDCWD, name, false, path) ?: make_socket_file(path) : 0;
    if (made == 0) socket->bound = address;
    return made == -EEXIST ? -EADDRINUSE : made;
}

long bind_address(struct virtual_socket *socket, long start, long bytes) {
    const struct address address = address_at(start, bytes);
    if (socket->family == AF_UNIX) return bind_path(socket, address);
    socket->bound = address, socket->port = ntohs(address.four.sin_port);
    if (!socket->port || !is_port_taken(socket)) return 0;
    socket->bound.bytes = socket->port = 0;
    return -EADDRINUSE;
}

static bool leads_to(const struct address *address, struct virtual_socket *socket) {
    if (!is_given(&socket->bound) || socket->is_accepted || (socket->family == AF_UNIX) != (address->local.sun_family == AF_UNIX)) return false;
    if (socket->family == AF_UNIX) return memcmp(&address->local, &socket->bound.local, sizeof address->local) == 0;
    const struct in6_addr host = host_of(address);
    const bool is_this_machine = is_loopback(host) || is_wildcard(host) || !is_wildcard(host_of(&socket->bound));
    return ntohs(address->four.sin_port) == socket->port && is_this_machine && takes(socket, host);
}

void doubt_if_own(const struct virtual_socket *sender, long start, long bytes) {
    const struct address address = address_at(start, bytes);
    struct virtual_socket *other;
    for (size_t at = 0; (other = socket_at(at)); at++)
        if (other->datagrams == sender->datagrams && leads_to(&address, other)) doubt_crashes();
}

void connect_address(struct virtual_socket *socket, long start, long bytes) {
    socket->peer = address_at(start, bytes);
    socket->mapped = socket->peer.four.sin_family == AF_INET;
    socket->peer_port = (socket->family == AF_UNIX ? 0 : ntohs(socket->peer.four.sin_port)) ?: 1;
}

/* Unless a note says otherwise, an address is 127.0.0.1 or ::1, for which a server's access rules are usually the most
 * lenient. The others are long, since a server may have too little room for their text. */
static struct address made_up(const struct virtual_socket *socket, enum cordon_origin origin) {
    static const uint32_t hosts[] = {INADDR_LOOPBACK, 0x7f646464, 0x0a646464, 0xc63364c8, 0xc63364c8};
    const struct sockaddr_in four = {AF_INET, 0, {htonl(hosts[origin])}, {0}};
    struct sockaddr_in6 six = {AF_INET6, 0, 0, IN6ADDR_LOOPBACK_INIT, 0};
    if (socket->mapped || origin) six.sin6_addr = host_of(&(struct address){.four = four});
    if (origin == CORDON_FROM_IPV6) memset(&six.sin6_addr, 0x11, sizeof six.sin6_addr), six.sin6_addr.s6_addr32[0] = htonl(0x20010db8);
    if (socket->family == AF_INET) return (struct address){.four = four, .bytes = sizeof four};
    if (socket->family == AF_INET6) return (struct address){.six = six, .bytes = sizeof six};
    return (struct address){.local.sun_family = socket->family, .bytes = socket->family == AF_NETLINK ? sizeof(struct sockaddr_nl) : sizeof(sa_family_t)};
}

static long write_address(struct address address, uint16_t port, long out, long size_pointer) {
    socklen_t *size = (socklen_t *)size_pointer;
    if (!out || !size) return 0;
    if (address.four.sin_family == AF_INET || address.four.sin_family == AF_INET6) address.four.sin_port = htons(port);
    memcpy((void *)out, &address, *size < address.bytes ? *size : address.bytes);
    *size = address.bytes;
    return 0;
}

long write_own_address(const struct virtual_socket *socket, long out, long size) {
    struct address address = made_up(socket, CORDON_FROM_LOCALHOST);
    const uint16_t port = socket->port ?: socket->peer_port ? free_port(socket) : 0;
    const bool has_own_host = is_given(&socket->bound) && (!is_of_internet(socket) || !is_wildcard(host_of(&socket->bound)));
    if (has_own_host) memcpy(&address, &socket->bound, is_of_internet(socket) ? address.bytes : sizeof address);
    else if (!socket->peer_port) address = (struct address){.local.sun_family = socket->family, .bytes = address.bytes};
    return write_address(address, port, out, size);
}

long write_peer_address(const struct virtual_socket *socket, long out, long size) {
    const struct bytes note = note_of(socket, CORDON_NOTE_ORIGIN);
    struct address address = made_up(socket, note.length && *note.start <= CORDON_FROM_IPV6 ? *note.start : CORDON_FROM_LOCALHOST);
    if (is_given(&socket->peer) && socket->peer.local.sun_family == socket->family)
        memcpy(&address, &socket->peer, is_of_internet(socket) ? address.bytes : sizeof address);
    return write_address(address, socket->peer_port, out, size);
}
