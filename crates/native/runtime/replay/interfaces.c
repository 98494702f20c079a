/* The machine's network interfaces. `sandbox/routing.rs` in the crate `cordon-replay` lists the same over netlink. */
#include "replay.h"

#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

enum { LOOPBACK_INDEX = 1, MTU = 1500 };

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

void write_destination(int family, struct msghdr *message, size_t room) {
    const struct in_pktinfo four = {LOOPBACK_INDEX, {htonl(INADDR_LOOPBACK)}, {htonl(INADDR_LOOPBACK)}};
    const struct in6_pktinfo six = {IN6ADDR_LOOPBACK_INIT, LOOPBACK_INDEX};
    const bool is_four = family == AF_INET;
    const size_t size = is_four ? sizeof four : sizeof six;
    if (room < CMSG_SPACE(size)) return;
    struct cmsghdr *header = message->msg_control;
    *header = (struct cmsghdr){CMSG_LEN(size), is_four ? IPPROTO_IP : IPPROTO_IPV6, is_four ? IP_PKTINFO : IPV6_PKTINFO};
    memcpy(CMSG_DATA(header), is_four ? (const void *)&four : &six, size);
    message->msg_controllen = CMSG_SPACE(size);
}
