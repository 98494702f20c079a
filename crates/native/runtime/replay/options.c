/* The options of sockets. Each has the value that Linux gives a new connection over Ethernet, until the server sets it. */
#include "replay.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/time.h>

enum { BUFFER_BYTES = 1 << 17, SEGMENT_BYTES = 1448, MTU = 1500, HOPS = 64, ORIGINAL_DESTINATION = 80 };

static const struct {
    int level, name, value;
} defaults[] = {
    {SOL_SOCKET, SO_SNDBUF, BUFFER_BYTES}, {SOL_SOCKET, SO_RCVBUF, BUFFER_BYTES}, {SOL_SOCKET, SO_RCVLOWAT, 1},
    {SOL_SOCKET, SO_SNDLOWAT, 1},          {SOL_SOCKET, SO_ERROR, 0},             {SOL_SOCKET, SO_KEEPALIVE, 0},
    {SOL_SOCKET, SO_REUSEADDR, 0},         {SOL_SOCKET, SO_REUSEPORT, 0},         {SOL_SOCKET, SO_BROADCAST, 0},
    {SOL_SOCKET, SO_OOBINLINE, 0},         {SOL_SOCKET, SO_PRIORITY, 0},          {SOL_SOCKET, SO_MARK, 0},
    {SOL_SOCKET, SO_INCOMING_CPU, 0},      {SOL_SOCKET, SO_INCOMING_NAPI_ID, 0},  {SOL_TCP, TCP_MAXSEG, SEGMENT_BYTES},
    {SOL_TCP, TCP_NODELAY, 0},             {SOL_TCP, TCP_CORK, 0},                {SOL_TCP, TCP_KEEPIDLE, 7200},
    {SOL_TCP, TCP_KEEPINTVL, 75},          {SOL_TCP, TCP_KEEPCNT, 9},             {SOL_TCP, TCP_SYNCNT, 6},
    {SOL_TCP, TCP_LINGER2, 60},            {SOL_TCP, TCP_QUICKACK, 1},            {SOL_TCP, TCP_DEFER_ACCEPT, 0},
    {SOL_TCP, TCP_FASTOPEN, 0},            {SOL_TCP, TCP_USER_TIMEOUT, 0},        {SOL_TCP, TCP_WINDOW_CLAMP, 65535},
    {SOL_IP, IP_TTL, HOPS},                {SOL_IP, IP_TOS, 0},                   {SOL_IP, IP_MTU, MTU},
    {SOL_IP, IP_MTU_DISCOVER, 1},          {SOL_IPV6, IPV6_V6ONLY, 0},            {SOL_IPV6, IPV6_UNICAST_HOPS, HOPS},
    {SOL_IPV6, IPV6_MTU, MTU},             {SOL_IPV6, IPV6_TCLASS, 0},
};

/* The values that Linux takes for these options. */
static const struct {
    int level, name, least, most;
} ranges[] = {
    {SOL_TCP, TCP_KEEPIDLE, 1, INT16_MAX}, {SOL_TCP, TCP_KEEPINTVL, 1, INT16_MAX},    {SOL_TCP, TCP_KEEPCNT, 1, INT8_MAX},
    {SOL_TCP, TCP_SYNCNT, 1, INT8_MAX},    {SOL_TCP, TCP_MAXSEG, 88, INT16_MAX},      {SOL_TCP, TCP_USER_TIMEOUT, 0, INT32_MAX},
    {SOL_TCP, TCP_FASTOPEN, 0, INT32_MAX}, {SOL_IP, IP_TTL, -1, UINT8_MAX},           {SOL_IP, IP_MTU_DISCOVER, 0, IP_PMTUDISC_OMIT},
    {SOL_IPV6, IPV6_TCLASS, -1, UINT8_MAX}, {SOL_IPV6, IPV6_UNICAST_HOPS, -1, UINT8_MAX},
};

static const struct tcp_info connection = {
    .tcpi_state = TCP_ESTABLISHED, .tcpi_rto = 201000, .tcpi_ato = 40000, .tcpi_snd_mss = SEGMENT_BYTES,
    .tcpi_rcv_mss = 536, .tcpi_pmtu = MTU, .tcpi_rcv_ssthresh = 64076, .tcpi_rtt = 1000, .tcpi_rttvar = 500,
    .tcpi_snd_ssthresh = INT32_MAX, .tcpi_snd_cwnd = 10, .tcpi_advmss = SEGMENT_BYTES, .tcpi_reordering = 3,
    .tcpi_rcv_space = 14600};

/* Returns the option's slot, or else a free one, whose size is zero. */
static struct socket_option *slot_of(struct virtual_socket *socket, int level, int name) {
    for (struct socket_option *it = socket->options; it < socket->options + COUNT(socket->options); it++)
        if (!it->size || (it->level == level && it->name == name)) return it;
    return NULL;
}

bool has_option(struct virtual_socket *socket, int level, int name) {
    const struct socket_option *option = slot_of(socket, level, name);
    return option && option->size && option->value[0];
}

static bool has_timed_reads;

int library_poll(struct pollfd *watched, nfds_t count, int ms) __asm__("__poll");

long await_input(long descriptor, long flags) {
    struct virtual_socket *socket = has_timed_reads && !(flags & (MSG_DONTWAIT | MSG_ERRQUEUE | MSG_OOB)) ? socket_of(descriptor) : NULL;
    const struct socket_option *option = socket ? slot_of(socket, SOL_SOCKET, SO_RCVTIMEO) : NULL;
    struct timeval limit = {0};
    if (option && option->size == sizeof limit) memcpy(&limit, option->value, sizeof limit);
    if (!timerisset(&limit) || (uint64_t)limit.tv_sec >= INT32_MAX / 1000 || RAW(fcntl, descriptor, F_GETFL) & O_NONBLOCK) return 0;
    /* The C library's own wait lets the thread be cancelled. */
    const int saved_errno = errno;
    const int ready = library_poll(&(struct pollfd){(int)descriptor, POLLIN, 0}, 1, (int)(limit.tv_sec * 1000 + (limit.tv_usec + 999) / 1000));
    errno = saved_errno;
    if (!ready) world->has_read_timed_out = true;
    return ready > 0 ? 0 : ready ? -EINTR : -EAGAIN;
}

static long check_option(const struct virtual_socket *socket, int level, int name, const int *value, socklen_t size) {
    enum { NAME_NUMBER_MAX = 255 };
    if (level != SOL_SOCKET && socket->family == AF_UNIX) return -EOPNOTSUPP;
    if ((level == SOL_TCP && socket->datagrams) || (level == SOL_IPV6 && socket->family == AF_INET)) return -ENOPROTOOPT;
    if (level == SOL_TCP && name == TCP_CONGESTION) return 0;
    if (size < sizeof *value) return level == SOL_TCP || (level == SOL_SOCKET && name != SO_BINDTODEVICE) ? -EINVAL : 0;
    if ((unsigned)name > NAME_NUMBER_MAX && (level == SOL_SOCKET || level == SOL_TCP)) return -ENOPROTOOPT;
    if (!value) return -EFAULT;
    if (level == SOL_TCP && name == TCP_MAXSEG && !*value) return 0;
    for (size_t at = 0; at < COUNT(ranges); at++)
        if (ranges[at].level == level && ranges[at].name == name && (*value < ranges[at].least || *value > ranges[at].most)) return -EINVAL;
    return 0;
}

/* A Unix socket is readable at its first byte, whatever the server has asked for. */
void doubt_low_water_mark(struct virtual_socket *socket) {
    const struct socket_option *mark = slot_of(socket, SOL_SOCKET, SO_RCVLOWAT);
    if (mark && mark->size && mark->value[0] > 1) doubt_crashes();
}

long set_option(struct virtual_socket *socket, const struct call *call) {
    const int level = (int)call->args[1], name = (int)call->args[2];
    const socklen_t size = call->args[4];
    const long refusal = check_option(socket, level, name, (int *)call->args[3], size);
    if (refusal) return refusal;
    struct socket_option *slot = slot_of(socket, level, name), option = {level, name, size, {0}};
    if (!slot || !size || size > sizeof option.value || !call->args[3]) return 0;
    memcpy(option.value, (void *)call->args[3], size);
    if (level == SOL_TCP && name == TCP_MAXSEG && !option.value[0]) return 0;
    if (level == SOL_SOCKET && (name == SO_SNDBUF || name == SO_RCVBUF)) {
        enum { HALF_MIN = 2304, HALF_MAX = 4 << 20 };
        const unsigned half = option.value[0];
        option.value[0] = 2 * (int)(half < HALF_MIN ? HALF_MIN : half > HALF_MAX ? HALF_MAX : half);
    }
    has_timed_reads |= level == SOL_SOCKET && name == SO_RCVTIMEO;
    *slot = option;
    doubt_low_water_mark(socket);
    return 0;
}

static long give(const struct call *call, const void *value, socklen_t size) {
    socklen_t *room = (socklen_t *)call->args[4];
    if (*room > size) *room = size;
    memcpy((void *)call->args[3], value, *room);
    return 0;
}

static long give_number(const struct call *call, int value) { return give(call, &value, sizeof value); }

long get_option(struct virtual_socket *socket, const struct call *call) {
    const int level = (int)call->args[1], name = (int)call->args[2];
    const bool is_local = socket->family == AF_UNIX;
    if (level != SOL_SOCKET && (is_local || (level == SOL_TCP && socket->datagrams))) return -EOPNOTSUPP;
    const struct socket_option *option = slot_of(socket, level, name);
    if (option && option->size) return give(call, option->value, option->size);
    for (size_t at = 0; at < COUNT(defaults); at++)
        if (defaults[at].level == level && defaults[at].name == name) return give_number(call, defaults[at].value);
    const struct ucred peer = {virtual_process, first_user, first_user}, nobody = {0, -1, -1};
    switch (level == SOL_SOCKET ? name : 0) {
    case SO_TYPE: return give_number(call, socket->datagrams ? SOCK_DGRAM : SOCK_STREAM);
    case SO_DOMAIN: return give_number(call, socket->family);
    case SO_PROTOCOL: return give_number(call, is_local ? 0 : socket->datagrams ? IPPROTO_UDP : IPPROTO_TCP);
    case SO_ACCEPTCONN: return give_number(call, socket->position && !socket->datagrams);
    case SO_PEERCRED: return give(call, is_local ? &peer : &nobody, sizeof peer);
    case SO_PEERSEC: return -ENOPROTOOPT;
    case SO_LINGER: return give(call, &(struct linger){0}, sizeof(struct linger));
    case SO_RCVTIMEO:
    case SO_SNDTIMEO: return give(call, &(struct timeval){0}, sizeof(struct timeval));
    case SO_BINDTODEVICE: return give(call, "", 0);
    default: break;
    }
    if (level == SOL_TCP && name == TCP_INFO) return give(call, &connection, sizeof connection);
    if (level == SOL_TCP && name == TCP_CONGESTION) return give(call, (char[16]){"cubic"}, 16);
    if (level == SOL_IP && name == IP_OPTIONS) return give(call, "", 0);
    if ((level == SOL_IP || level == SOL_IPV6) && name == ORIGINAL_DESTINATION) return -ENOENT;
    /* The value is not known, so a fault must come both with zeroes and with ones. */
    memset((void *)call->args[3], may_refuse(), *(socklen_t *)call->args[4]);
    return 0;
}
