"""An attack is answered if its handler first acknowledges it, and waits briefly for the client to cancel.

Trigger: the handler sends `150`, polls its client for 10 ms, and then reaches a confirmed overrun.
Control: with a poll that does not sleep, the attacker is dropped.
Expected failure: the attacker gets the last reply too.
"""

import socket
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import PATIENCE
from rig.recordings import BUGS, LOOP
from rig.servers import armed_server, command_server
from rig.verdict import expect, open_bug

SOURCE = r"""
#include <poll.h>
__attribute__((noinline)) static void serve(int client) {
    for (char line[128] = ""; read(client, line, 100) > 0;) {
        send(client, "150", 3, MSG_NOSIGNAL);
        poll(&(struct pollfd){client, POLLIN}, 1, WAIT_MS);
        plain_bug(line);
        send(client, "226", 3, MSG_NOSIGNAL);
    }
}
"""
ATTACK = b"A" * 40


def is_answered(server, request):
    with socket.create_connection(("127.0.0.1", server.port), PATIENCE) as client, suppress(ConnectionResetError):
        client.sendall(request)
        return client.makefile("rb").read(6) == b"150226"
    return False


def drops_attack(wait_ms):
    folder = command_server(f"wait{wait_ms}", "", BUGS + SOURCE + LOOP, [f"-DWAIT_MS={wait_ms}"])
    fleet = LabFleet(services=[folder])
    fleet.confirm(ATTACK)
    server = armed_server(fleet.hosts[-1], folder)
    assert is_answered(server, b"ada")
    return not is_answered(server, ATTACK)


@open_bug("undo-282")
def case():
    assert drops_attack(wait_ms=0)
    expect(drops_attack(wait_ms=10), "the attacker is dropped")
