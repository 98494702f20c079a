/* An armed program that queues input for itself, drains it as a loop that waits for edges would, and prints how many
 * bytes it got. It has no bug. */
#include <netinet/tcp.h>
#include <poll.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include "saving.h"

#define IS(name) !strcmp(shape, name)
static const char *shape;

// NOLINTBEGIN: a call that fails shows in the count.
static int drain_datagrams(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    /* No wrapper sees an inherited socket being made. */
    int own = (int)syscall(SYS_socket, AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    syscall(SYS_bind, own, &address, sizeof address);
    getsockname(own, (void *)&address, &(socklen_t){sizeof address});
    if (IS("signalled"))
        fcntl(own, F_SETFL, O_NONBLOCK | O_ASYNC);
    else if (IS("ticking"))
        poll(NULL, 0, 0);
    else
        epoll_ctl(epoll_create1(0), EPOLL_CTL_ADD, own, &(struct epoll_event){EPOLLIN | EPOLLET, {0}});
    if (IS("copied")) own = dup(own);
    for (int sent = 0; sent < 3; sent++) sendto(own, "x", 1, 0, (void *)&address, sizeof address);
    struct mmsghdr messages[8] = {0};
    return recvmmsg(own, messages, 8, 0, NULL);
}

static void send_with_descriptor(int peer) {
    union {
        struct cmsghdr header;
        char bytes[CMSG_SPACE(sizeof peer)];
    } rights = {{CMSG_LEN(sizeof peer), SOL_SOCKET, SCM_RIGHTS}};
    memcpy(rights.bytes + CMSG_LEN(0), &peer, sizeof peer);
    sendmsg(peer, &(struct msghdr){NULL, 0, &(struct iovec){"x", 1}, 1, &rights, sizeof rights, 0}, 0);
}

/* The second client's reads join the first's batch. */
static int drain_second_client(void) {
    struct sockaddr_storage address = {IS("urgent") ? AF_INET : AF_UNIX};
    ((struct sockaddr_in *)&address)->sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    int type = IS("messages") ? SOCK_SEQPACKET : SOCK_STREAM, listener = socket(address.ss_family, type, 0), clients[2], total = 0;
    socklen_t bytes = sizeof address;
    bind(listener, (void *)&address, IS("urgent") ? bytes : sizeof address.ss_family), listen(listener, 2);
    getsockname(listener, (void *)&address, &bytes);
    for (int at = 0; at < 2; at++) {
        int peer = socket(address.ss_family, type, 0);
        setsockopt(peer, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
        connect(peer, (void *)&address, bytes);
        at && IS("descriptors") ? send_with_descriptor(peer) : (void)send(peer, "x", 1, 0);
        if (at && IS("urgent")) send(peer, "!", 1, MSG_OOB);
        send(peer, "x", 1, 0), send(peer, "x", 1, 0);
        clients[at] = accept4(listener, NULL, NULL, SOCK_NONBLOCK);
    }
    char input[16];
    for (int at = 0; at < 2; at++)
        for (ssize_t length; (length = read(clients[at], input, sizeof input)) > 0;) total += at * (int)length;
    return total;
}
// NOLINTEND

int main(int count, char **arguments) {
    shape = arguments[count - 1];
    cordon_contain_enable(true);
    cordon_arm(NULL, 0, true);
    int (*volatile drain)(void) = IS("inherited") || IS("copied") || IS("signalled") || IS("ticking") ? drain_datagrams : drain_second_client;
    printf("%d", drain());
}
