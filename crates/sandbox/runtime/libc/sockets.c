/* Sockets. A harness opens /dev/null for the client's, and both of its ends are on the loopback
 * address. What is sent there is checked, and goes nowhere. */
#include <cordon_files.h>
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>

/* These calls succeed only during start-up, when a server makes sockets and pipes for later use. A
 * request that makes one, or reads from one, expects a response, which the sandbox cannot give. */
#define AT_START_UP(value, name, ...) DEFINE(name, __VA_ARGS__) { return cordon_require_start_up(), value; }

/* Each kind of descriptor has the values of O_NONBLOCK and O_CLOEXEC for its own flags. */
static int channel(int type, int access, int flags) {
    return __cordon_install((struct description){.mode = type | 0600, .is_unknown = 1}, access | (flags & (O_NONBLOCK | O_CLOEXEC)));
}
static int new_socket(int type) { return channel(S_IFSOCK, O_RDWR, type); }
static int unconnected(int socket) { return __cordon_described(socket)->is_shut = 1, socket; }
static int new_pipe(int ends[2], int flags) { return ends[0] = channel(S_IFIFO, O_RDONLY, flags), ends[1] = channel(S_IFIFO, O_WRONLY, flags), 0; }

static long on_socket(int socket) {
    struct description *file = __cordon_described(socket);
    return !file ? -1 : S_ISSOCK(file->mode) || S_ISCHR(file->mode) ? 0 : (errno = ENOTSOCK, -1);
}

AT_START_UP(unconnected(new_socket(type)), socket, int family, int type)
AT_START_UP(channel(0, O_RDWR, flags), eventfd, unsigned count, int flags)
AT_START_UP(old < 0 ? channel(0, O_RDWR, flags) : old, signalfd, int old, void *signals, int flags)
AT_START_UP(channel(0, O_RDWR, flags), timerfd_create, int clock, int flags)
AT_START_UP(channel(0, O_RDWR, 0), epoll_create, void)
AT_START_UP(channel(0, O_RDWR, flags), epoll_create1, int flags)
AT_START_UP((ends[0] = new_socket(type), ends[1] = new_socket(type), 0), socketpair, int family, int type, int protocol, int ends[2])
AT_START_UP(new_pipe(ends, 0), pipe, int ends[2])
AT_START_UP(new_pipe(ends, flags), pipe2, int ends[2], int flags)
AT_START_UP(on_socket(socket), bind, int socket)
AT_START_UP(on_socket(socket), listen, int socket)
AT_START_UP(0, epoll_wait, void)

static long give_address(int socket, void *to, socklen_t *room) {
    struct sockaddr_in address = {AF_INET, htons(40000), {htonl(INADDR_LOOPBACK)}};
    if (on_socket(socket)) return -1;
    memcpy(to, &address, *room < sizeof address ? *room : sizeof address);
    return *room = sizeof address, 0;
}
DEFINE(getsockname, int socket, void *to, socklen_t *room) { return give_address(socket, to, room); }
DEFINE(getpeername, int socket, void *to, socklen_t *room) { return give_address(socket, to, room); }

int getsockopt(int socket, int level, int option, void *to, socklen_t *room) {
    int is_buffer = option == SO_SNDBUF || option == SO_RCVBUF;
    if (on_socket(socket)) return -1;
    if (level != SOL_SOCKET || *room < sizeof(int) || !(is_buffer || option == SO_ERROR || option == SO_TYPE)) cordon_unsupported();
    *(int *)to = is_buffer ? 212992 : option == SO_TYPE ? SOCK_STREAM : 0;
    return *room = sizeof(int), 0;
}
DEFINE(setsockopt, int socket) { return on_socket(socket); }

DEFINE(shutdown, int socket, unsigned how) {
    if (on_socket(socket)) return -1;
    if (how > SHUT_RDWR) return errno = EINVAL, -1;
    return __cordon_described(socket)->is_shut |= how != SHUT_RD, 0;
}

DEFINE(send, int socket, const void *from, size_t size) {
    return on_socket(socket) ? -1 : (__cordon_count_written(socket, size), cordon_read(from, size), size);
}
/* A datagram for an address needs no connection. */
DEFINE(sendto, int socket, const void *from, size_t size, int flags, void *address) {
    return !address ? stands_for_send(socket, from, size) : on_socket(socket) ? -1 : (cordon_read(from, size), size);
}
ssize_t sendmsg(int socket, const struct msghdr *message, int flags) {
    size_t total = 0;
    if (on_socket(socket)) return -1;
    for (size_t part = 0; part < message->msg_iovlen; part++)
        total += stands_for_sendto(socket, message->msg_iov[part].iov_base, message->msg_iov[part].iov_len, flags, message->msg_name);
    return total;
}

DEFINE(sendfile, int socket, int descriptor, long *offset, size_t size) {
    struct description *file = __cordon_described(descriptor);
    if (!file) return -1;
    if (!file->bytes || (offset && *offset < 0)) cordon_unsupported();
    size_t *position = offset ? (size_t *)offset : &file->position, left = *position < file->size ? file->size - *position : 0;
    long sent = __cordon_count_written(socket, size < left ? size : left);
    return *position += sent < 0 ? 0 : sent, sent;
}
