"""A server reads each update straight into its record, with the C library's own `read`.

Trigger: the signature comes while that read waits, and the same client then attacks. A later attack finds the server
armed, but the record has 4 MB.
Control: the attack is dropped, and the worker goes on.
Before the fix: the record began with zeros.
"""

import socket

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import PATIENCE, wait_for
from rig.servers import MAIN, Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = """
long first, *items[2] = {&first};
static void do_GET(char *s) { sink = *items[*s == '1']; } /* The planted bug. */
"""
# A request of one byte replaces only the record's first.
RECORD = MAIN.replace('"ok"', 'strcmp(request, "GET 0") ? "no" : "ok"').replace("4096", "4 << 20")


@fixed_bug("undo-405")
def case():
    fleet = LabFleet(services=[folder := command_server("records", SOURCE, RECORD)])
    server = Server(host := fleet.hosts[-1], folder)
    with socket.create_connection(("127.0.0.1", server.port), PATIENCE) as client:
        client.sendall(b"GET 0")
        assert client.recv(2) == b"ok"
        fleet.confirm(b"GET 1")
        wait_for(lambda: signatures(host) == [1])
        client.sendall(b"GET 1")
        assert client.recv(2) == b""
    expect(server.serves(b"G"), "the record outlives an attack whose read began dormant")
    assert server.serves(b"GET 0") and not server.serves(b"GET 1")
    expect(server.serves(b"G"), "a long record outlives an attack")
