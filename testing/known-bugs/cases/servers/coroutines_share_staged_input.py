"""A server's library of coroutines has its own `recv`, which yields until all that MSG_WAITALL asks for has come.

Trigger: the server is armed, and two legitimate clients each send a request in two parts. There is no attack on it.
Control: each gets its own request echoed while the server is dormant.
Before the fix: the first client's request had the second's bytes.
"""

import socket

from rig.fleet import LabFleet
from rig.program import PATIENCE, WORK, wait_for
from rig.servers import Server, armed_server, command_server
from rig.verdict import expect, fixed_bug

LIBRARY = r"""
#include <errno.h>
#include <sys/socket.h>
void yield(int client);
ssize_t recv(int client, void *buffer, size_t capacity, int flags) {
    for (size_t done = 0;;) {
        ssize_t length = recvfrom(client, (char *)buffer + done, capacity - done, MSG_DONTWAIT, 0, 0);
        if (length < 0 && errno == EAGAIN) yield(client);
        else if (length <= 0 || (done += length) == capacity || !(flags & MSG_WAITALL)) return done ?: length;
    }
}
"""
SOURCE = r"""
/* The planted bug. */
__attribute__((noinline)) static void do_NAME(char *s) { char name[9]; sink = *(volatile char *)strcpy(name, s); }
"""
MAIN = r"""
#include <arpa/inet.h>
#include <sys/epoll.h>
#include <ucontext.h>
#include <unistd.h>
static ucontext_t loop, tasks[64];
void yield(int client) { swapcontext(&tasks[client], &loop); }
static void serve(int client) {
    for (uint8_t request[16]; recv(client, request, sizeof request, MSG_WAITALL) == sizeof request;)
        LLVMFuzzerTestOneInput(request, sizeof request), send(client, request, sizeof request, MSG_NOSIGNAL);
    close(client);
}
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0), set = epoll_create1(0);
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    epoll_ctl(set, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {.fd = listener}});
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (struct epoll_event event;;) {
        if (epoll_wait(set, &event, 1, -1) < 1) continue;
        int client = event.data.fd;
        if (client != listener) {
            swapcontext(&loop, &tasks[client]), dprintf(1, "turn\n");
            continue;
        }
        getcontext(&tasks[client = event.data.fd = accept(listener, 0, 0)]);
        tasks[client].uc_stack = (stack_t){malloc(1 << 20), 0, 1 << 20}, tasks[client].uc_link = &loop;
        makecontext(&tasks[client], (void *)serve, 1, client);
        epoll_ctl(set, EPOLL_CTL_ADD, client, &event);
    }
}
"""
REQUESTS = [b"ada:0000:0000001", b"bob:secret-token"]


def echoes(server):
    clients = [socket.create_connection(("127.0.0.1", server.port), PATIENCE) for _ in REQUESTS]
    for turns, (client, request) in enumerate(zip(clients, REQUESTS, strict=True), 1):
        client.sendall(request[:8])
        wait_for(lambda turns=turns: server.process.said().count("turn") == turns)
    for client, request in zip(clients, REQUESTS, strict=True):
        client.sendall(request[8:])
    return [client.recv(16) for client in clients] == REQUESTS


@fixed_bug("undo-381")
def case():
    (library := WORK / "tasks.c").write_text(LIBRARY)
    folder = command_server("tasks", SOURCE, MAIN, [library])
    fleet = LabFleet(services=[folder])
    assert echoes(Server(fleet.hosts[-1], folder))
    fleet.confirm(b"NAME " + b"!" * 11)
    expect(echoes(armed_server(fleet.hosts[-2], folder)), "each client's request has its own bytes")
