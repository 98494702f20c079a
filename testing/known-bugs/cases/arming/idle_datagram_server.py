"""A server that is waiting for a datagram when its first signature comes must name the first attacker.

Trigger: the exploit is the first datagram after the signature, and the server waits in `recvmmsg`.
Control: the attacker is named if it waits in `recvfrom` or `recvmsg`.
Expected failure: the record has no client.
"""

import json
import socket

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import WORK, wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

MAIN = r"""
#include <arpa/inet.h>
#include <stdio.h>
static int call;
__attribute__((noinline)) static void take_one(int own) {
    static char packet[1500];
    static struct sockaddr_in sender;
    struct mmsghdr letter = {{&sender, sizeof sender, &(struct iovec){packet, sizeof packet - 1}, 1}};
    if (call == '0') recvfrom(own, packet, sizeof packet - 1, 0, (void *)&sender, &letter.msg_hdr.msg_namelen);
    if (call == '1') recvmsg(own, &letter.msg_hdr, 0);
    if (call == '2') recvmmsg(own, &letter, 1, 0, 0);
    char *volatile name = malloc(24);
    strcpy(name, packet); /* The planted bug. */
    free(name);
}
int main(int count, char **words) {
    FILE *choice = fopen(CHOICE, "r");
    call = choice ? getc(choice) : '0';
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    int own = socket(AF_INET, SOCK_DGRAM, 0);
    if (bind(own, (struct sockaddr *)&address, sizeof address)) return 1;
    getsockname(own, (struct sockaddr *)&address, &(socklen_t){sizeof address});
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (;;) take_one(own);
}
"""
EXPLOIT = b"x" * 100
CALLS = ["recvfrom", "recvmsg", "recvmmsg"]


def blocks(host):
    lines = (host.home / "agent.log").read_text().splitlines(keepends=True)
    records = [json.loads(line) for line in lines if line.startswith("{") and line.endswith("\n")]
    return [record for record in records if record.get("event") == "block"]


@fixed_bug("user-9")
def case():
    choice = WORK / "choice"
    folder = command_server("names", "", MAIN, ["-D_GNU_SOURCE", f'-DCHOICE="{choice}"'])
    fleet, servers = LabFleet(services=[folder]), []
    for number, host in enumerate(fleet.hosts[-len(CALLS) :]):
        choice.write_text(str(number))
        servers.append((host, Server(host, folder)))
    fleet.confirm(EXPLOIT)
    named = {}
    for call, (host, server) in zip(CALLS, servers, strict=True):
        wait_for(lambda host=host: signatures(host) == [1])
        earlier = len(blocks(host))
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            client.sendto(EXPLOIT, ("127.0.0.1", server.port))
        record = wait_for(lambda host=host, earlier=earlier: blocks(host)[earlier:])[0]
        named[call] = record.get("client")
    assert named["recvfrom"] == named["recvmsg"] == "127.0.0.1"
    expect(named["recvmmsg"] == "127.0.0.1", "the first attacker is named after a dormant recvmmsg")
