/* The machine's network interfaces. `sandbox/routing.rs` in the crate `cordon-replay` lists the same over netlink. */
#include "replay.h"

#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/time.h>

enum { LOOPBACK_INDEX = 1, MTU = 1500, HOPS = 64 };

static const struct {
    char name[IFNAMSIZ];
    short flags;
    in_addr_t address;
} interfaces[] = {{"lo", IFF_UP | IFF_RUNNING | IFF_LOOPBACK, INADDR_LOOPBACK},
                  {"eth0", IFF_UP | IFF_RUNNING | IFF_MULTICAST, 192U << 24 | 2 << 8 | 1}};

long describe_interface(unsigned request, struct ifreq *about) {
    if (request != SIOCGIFNAME && request != SIOCGIFINDEX && request != SIOCGIFFLAGS && request != SIOCGIFMTU &&
        request != SIOCGIFADDR)
        return -ENOSYS;
    for (int at = 0; at < (int)COUNT(interfaces); at++) {
        const bool is_meant = request == SIOCGIFNAME ? about->ifr_ifindex == LOOPBACK_INDEX + at
                                                     : strncmp(about->ifr_name, interfaces[at].name, IFNAMSIZ) == 0;
        if (!is_meant) continue;
        if (request == SIOCGIFNAME) memcpy(about->ifr_name, interfaces[at].name, IFNAMSIZ);
        if (request == SIOCGIFINDEX) about->ifr_ifindex = LOOPBACK_INDEX + at;
        if (request == SIOCGIFFLAGS) about->ifr_flags = interfaces[at].flags;
        if (request == SIOCGIFMTU) about->ifr_mtu = MTU;
        const struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(interfaces[at].address)}};
        if (request == SIOCGIFADDR) memcpy(&about->ifr_addr, &address, sizeof address);
        return 0;
    }
    return -ENODEV;
}

static void add_control(struct msghdr *message, size_t room, int level, int type, const void *data, size_t size) {
    if (room < message->msg_controllen + CMSG_LEN(size)) {
        message->msg_flags |= MSG_CTRUNC;
        return;
    }
    struct cmsghdr *header = (struct cmsghdr *)((char *)message->msg_control + message->msg_controllen);
    *header = (struct cmsghdr){CMSG_LEN(size), level, type};
    memcpy(CMSG_DATA(header), data, size);
    message->msg_controllen += CMSG_SPACE(size);
    if (message->msg_controllen > room) message->msg_controllen = room;
}

#define ADD_IF(level, option, type, data) \
    if (has_option(socket, level, option)) add_control(message, room, level, type, &(data), sizeof(data))

void describe_datagram(struct virtual_socket *socket, struct msghdr *message, size_t room) {
    const int hops = HOPS, traffic_class = 0;
    const uint8_t service = 0;
    struct timespec exact = {0};
    struct timeval rough;
    if (has_option(socket, SOL_SOCKET, SO_TIMESTAMP) || has_option(socket, SOL_SOCKET, SO_TIMESTAMPNS))
        clock_gettime(CLOCK_REALTIME, &exact);
    TIMESPEC_TO_TIMEVAL(&rough, &exact);
    ADD_IF(SOL_SOCKET, SO_TIMESTAMPNS, SCM_TIMESTAMPNS, exact);
    else ADD_IF(SOL_SOCKET, SO_TIMESTAMP, SCM_TIMESTAMP, rough);
    if (socket->family == AF_INET) {
        const struct in_pktinfo arrival = {LOOPBACK_INDEX, {htonl(INADDR_LOOPBACK)}, {htonl(INADDR_LOOPBACK)}};
        const struct sockaddr_in destination = {AF_INET, htons(socket->port), arrival.ipi_addr, {0}};
        ADD_IF(SOL_IP, IP_PKTINFO, IP_PKTINFO, arrival);
        ADD_IF(SOL_IP, IP_RECVTTL, IP_TTL, hops);
        ADD_IF(SOL_IP, IP_RECVTOS, IP_TOS, service);
        ADD_IF(SOL_IP, IP_RECVORIGDSTADDR, IP_ORIGDSTADDR, destination);
    } else {
        const struct in6_pktinfo arrival = {IN6ADDR_LOOPBACK_INIT, LOOPBACK_INDEX};
        const struct sockaddr_in6 destination = {AF_INET6, htons(socket->port), 0, arrival.ipi6_addr, 0};
        ADD_IF(SOL_IPV6, IPV6_RECVPKTINFO, IPV6_PKTINFO, arrival);
        ADD_IF(SOL_IPV6, IPV6_RECVHOPLIMIT, IPV6_HOPLIMIT, hops);
        ADD_IF(SOL_IPV6, IPV6_RECVTCLASS, IPV6_TCLASS, traffic_class);
        ADD_IF(SOL_IPV6, IPV6_RECVORIGDSTADDR, IPV6_ORIGDSTADDR, destination);
    }
}
