"""A detector gets an overrun on a Unix socket.

Trigger: the socket takes datagrams.
Control: the attack is signed if it takes connections.
Expected failure: the datagram is not recorded, so the host logs `unreproduced`.
"""

import socket

from rig.fleet import LabFleet
from rig.names import NAME, SOURCE, signatures
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, open_bug

MAIN = r"""
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
int main(void) {
    struct sockaddr_un address = {AF_UNIX, "server.sock"};
    int bound = socket(AF_UNIX, TYPE, 0);
    unlink(address.sun_path);
    if (bind(bound, (void *)&address, sizeof address)) return 1;
    listen(bound, 16), dprintf(1, "listening on 0\n");
    for (uint8_t request[64];;) {
        int source = TYPE == SOCK_STREAM ? accept(bound, 0, 0) : bound;
        for (long length; (length = recv(source, request, sizeof request, 0)) > 0;)
            LLVMFuzzerTestOneInput(request, length);
        if (source != bound) close(source);
    }
}
"""


def is_signed(kind):
    folder = command_server(kind.name.lower().replace("_", "-"), SOURCE, MAIN, [f"-DTYPE={kind.name}"])
    host = LabFleet(services=[folder]).hosts[-1]
    Server(host, folder, "always")
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))
    with socket.socket(socket.AF_UNIX, kind) as client:
        client.connect("server.sock")
        client.send(NAME)
        wait_for(lambda: signatures(host) == [1] or '"event":"unreproduced"' in host.said())
    return signatures(host) == [1]


@open_bug("clients-383")
def case():
    assert is_signed(socket.SOCK_STREAM)
    expect(is_signed(socket.SOCK_DGRAM), "the attack is signed")
