/* A server that reacts to every kind of event in a transcript. Input that begins with "!" trips a planted bug. */
#include <netinet/in.h>
#include <poll.h>
#include <sys/random.h>
#include <unistd.h>

enum { SOCKETS_MAX = 16 };

static struct pollfd sockets[SOCKETS_MAX];
static unsigned count;
static char request[24];
static volatile size_t past_end = sizeof request;

static int watch(int descriptor) {
    if (count < SOCKETS_MAX) sockets[count++] = (struct pollfd){.fd = descriptor, .events = POLLIN};
    else close(descriptor);
    return descriptor;
}

int main(void) {
    const struct sockaddr_in local = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}};
    const struct sockaddr_in remote = {AF_INET, htons(7001), {htonl(INADDR_LOOPBACK)}};
    // NOLINTBEGIN: a failed call only leaves the server with less to do.
    bind(watch(socket(AF_INET, SOCK_STREAM, 0)), (const struct sockaddr *)&local, sizeof local);
    bind(watch(socket(AF_INET, SOCK_DGRAM, 0)), (const struct sockaddr *)&local, sizeof local);
    listen(sockets[0].fd, SOCKETS_MAX);
    while (poll(sockets, count, 1000) >= 0) {
        if (sockets[0].revents) watch(accept(sockets[0].fd, NULL, NULL));
        for (struct pollfd *each = sockets + 1; each < sockets + count; each++) {
            if (!each->revents) continue;
            if (read(each->fd, request, sizeof request) <= 0) each->fd = -1;
            else if (*request == '!') request[past_end] = 1;
            else if (*request == 'r') getrandom(request, sizeof request, 0);
            else if (*request == 'd') connect(watch(socket(AF_INET, SOCK_STREAM, 0)), (const struct sockaddr *)&remote, sizeof remote);
        }
    }
    // NOLINTEND
}
