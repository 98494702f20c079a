"""A server reads from two clients before it runs their requests, and the second is an attack.

Trigger: the server sets SO_LINGER to reset a client whose read has failed, as the search makes the first client's do.
Control: the first client gets its whole reply if the server only closes such a client, or if there is no attack.
Before the fix: the option stayed on the first client, whose reply was cut off by a reset.
"""

import socket
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import PATIENCE, wait_for
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
/* The planted bug. */
__attribute__((noinline)) static void do_NAME(char *s) { char name[8]; sink = *(volatile char *)strcpy(name, s); }
"""
MAIN = r"""
#include <arpa/inet.h>
#include <poll.h>
#include <unistd.h>
static struct pollfd clients[2];
static uint8_t requests[2][64], reply[1 << 20];
static long lengths[2];
__attribute__((noinline)) static void read_from(int at) {
    if ((lengths[at] = read(clients[at].fd, requests[at], sizeof *requests)) > 0) return;
    if (RESETS) setsockopt(clients[at].fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
    close(clients[at].fd);
}
__attribute__((noinline)) static void answer(int at) {
    LLVMFuzzerTestOneInput(requests[at], lengths[at]);
    dprintf(1, "sent %ld\n", send(clients[at].fd, reply, sizeof reply, MSG_NOSIGNAL | MSG_DONTWAIT));
    close(clients[at].fd);
}
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0), wanted = atoi(words[1]) ? 1 : 2;
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (;;) {
        /* A live server waits for two clients, which settles the race. */
        for (int at = 0; at < wanted; at++) clients[at] = (struct pollfd){accept(listener, 0, 0), POLLIN};
        while (poll(clients, wanted, -1) < wanted);
        for (int at = 0; at < wanted; at++) read_from(at);
        for (int at = wanted; at--;) if (lengths[at] > 0) answer(at);
        dprintf(1, "done\n");
    }
}
"""
ATTACK = b"NAME " + b"!" * 20


def gets_reply(host, folder, second):
    host.service = folder.name
    server = armed_server(host, folder)
    clients = [socket.create_connection(("127.0.0.1", server.port), PATIENCE) for _ in range(2)]
    for client, request in zip(clients, [b"NAME ada", second], strict=True):
        client.sendall(request)
    wait_for(lambda: "done" in server.process.said())
    sent, received = int(server.process.said().split()[-2]), 0
    with suppress(ConnectionResetError):
        while part := clients[0].recv(1 << 20):
            received += len(part)
    return received == sent


@fixed_bug("undo-385")
def case():
    closes = command_server("closes", SOURCE, MAIN, ["-DRESETS=0"])
    resets = command_server("resets", SOURCE, MAIN, ["-DRESETS=1"])
    fleet = LabFleet(services=[closes, resets])
    fleet.confirm(ATTACK, "closes")
    fleet.confirm(ATTACK, "resets")
    assert gets_reply(fleet.hosts[-1], closes, ATTACK) and gets_reply(fleet.hosts[-2], resets, b"NAME bob")
    expect(gets_reply(fleet.hosts[-3], resets, ATTACK), "the innocent client gets its whole reply")
