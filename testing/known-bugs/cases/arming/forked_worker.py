"""A master that takes no input stays dormant, and so does each new worker until its first read has returned.

Trigger: the bug is that first read, and the worker is forked after the signature.
Control: the workers answer a harmless datagram.
Before the fix: the exploit overwrote the block next to the worker's buffer.
"""

import os
import socket

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import PATIENCE, wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

MAIN = r"""
#include <arpa/inet.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
__attribute__((noinline)) static int answer_one(int own) {
    static struct sockaddr_in sender;
    char *volatile packet = malloc(64), *volatile role = strcpy(malloc(64), "guest");
    long length;
    do length = recvfrom(own, packet, 1500, 0, (void *)&sender, &(socklen_t){sizeof sender}); /* The planted bug. */
    while (length != 4);
    return sendto(own, role, 5, 0, (void *)&sender, sizeof sender) < 0;
}
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    int own = socket(AF_INET, SOCK_DGRAM, 0);
    if (bind(own, (void *)&address, sizeof address)) return 1;
    getsockname(own, (void *)&address, &(socklen_t){sizeof address});
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (const char *way = getenv("WAY") ?: "fork";; wait(0))
        if (!(*way == 'f' ? fork() : *way == '_' ? _Fork() : syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)))
            return answer_one(own);
}
"""
EXPLOIT = b"x" * 1400


def role_after(server, *packets):
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(PATIENCE)
        for packet in *packets, b"ROLE":
            client.sendto(packet, ("127.0.0.1", server.port))
        return client.recv(8)


@fixed_bug("cc-32", "clients-70")
def case():
    fleet = LabFleet(services=[folder := command_server("roles", "", MAIN)])
    host, servers = fleet.hosts[0], {}
    for way in "fork", "_Fork", "clone":
        os.environ["WAY"] = way
        servers[way] = Server(host, folder)
    fleet.confirm(EXPLOIT)
    wait_for(lambda: signatures(host) == [1, 1, 1])
    for way, server in servers.items():
        assert role_after(server) == b"guest"
        expect(role_after(server, EXPLOIT) == b"guest", f"the first read after {way} stays in its buffer")
