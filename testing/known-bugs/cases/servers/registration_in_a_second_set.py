"""A request pauses a subscriber and then trips a signed fault, while a writer thread waits to write to that subscriber.

Trigger: the writer adds the subscriber to an epoll descriptor of its own, between the pause and the rewind.
Control: the subscriber is served after the attack if the writer does not.
Before the fix: the rewind left the pause in place, so the subscriber was never read again.
"""

import socket
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import PATIENCE
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <arpa/inet.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <unistd.h>
long first, *items[2] = {&first};
static int set, client, subscriber = -1, writes;
static volatile long pauses, rounds;
static void watch(int in, int operation, int descriptor, int events) {
    epoll_ctl(in, operation, descriptor, &(struct epoll_event){events, {.fd = descriptor}});
}
/* This settles the race: the writer looks for the pause in the kernel, and so shares no variable with the request. */
static int is_paused(void) {
    char name[64], text[4096] = "", wanted[64];
    sprintf(name, "/proc/self/fdinfo/%d", set);
    sprintf(wanted, "tfd: %8d events: %8x", subscriber, EPOLLERR | EPOLLHUP);
    int file = open(name, O_RDONLY);
    read(file, text, sizeof text - 1), close(file);
    return !!strstr(text, wanted);
}
static void *write_out(void *unused) {
    while (!is_paused()) usleep(1000);
    if (writes) watch(epoll_create1(0), EPOLL_CTL_ADD, subscriber, EPOLLOUT);
    for (rounds = 1;;) pause();
}
static void do_SUBSCRIBE(char *s) {
    subscriber = client, writes = *s == 'w';
    pthread_create(&(pthread_t){0}, 0, write_out, 0);
}
__attribute__((noinline)) static void look_up(char *s) { sink = *items[*s == '1']; /* The planted bug. */ }
static void do_GET(char *s) {
    if (subscriber >= 0) for (watch(set, EPOLL_CTL_MOD, subscriber, 0); !rounds;) sched_yield();
    look_up(s);
    if (subscriber >= 0) watch(set, EPOLL_CTL_MOD, subscriber, EPOLLIN);
}
static void do_PING(char *s) {}
"""
MAIN = r"""
__attribute__((noinline)) static void on_input(void) {
    uint8_t request[64];
    long length = read(client, request, sizeof request);
    if (length > 0) LLVMFuzzerTestOneInput(request, length), send(client, "ok", 2, MSG_NOSIGNAL);
    else close(client);
}
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    watch(set = epoll_create1(0), EPOLL_CTL_ADD, listener, EPOLLIN);
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (struct epoll_event event;;) {
        if (epoll_wait(set, &event, 1, -1) < 1) continue;
        if ((client = event.data.fd) != listener) on_input();
        else watch(set, EPOLL_CTL_ADD, accept(listener, 0, 0), EPOLLIN);
    }
}
"""


def serves_subscriber(host, folder, kind):
    server = armed_server(host, folder)
    with socket.create_connection(("127.0.0.1", server.port), PATIENCE) as subscriber:
        subscriber.sendall(b"SUBSCRIBE " + kind)
        assert subscriber.recv(2) == b"ok" and not server.serves(b"GET 1")
        subscriber.sendall(b"PING me")
        # The one loop serves in order, so the subscriber's turn has come by the end of these.
        assert server.serves(b"PING me") and server.serves(b"PING me")
        subscriber.setblocking(False)
        with suppress(BlockingIOError):
            return subscriber.recv(2) == b"ok"
    return False


@fixed_bug("undo-340")
def case():
    folder = command_server("feed", SOURCE, MAIN)
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"GET 1")
    assert serves_subscriber(fleet.hosts[-1], folder, b"quiet")
    expect(serves_subscriber(fleet.hosts[-2], folder, b"written"), "the subscriber is served after the attack")
