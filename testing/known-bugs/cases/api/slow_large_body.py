"""A client that pauses in a large body is cut off, although no other client waits.

Trigger: a check and a detection each send 400 KB of 500 KB to an idle host, and the rest 12 s later.
Control: a small check with the same pause is answered, and so is a large one with no pause.
Before the fix: both get 400.
"""

import select
import socket

from rig.clients import read_status, send
from rig.fleet import LabFleet
from rig.services import bug, toy
from rig.verdict import expect, never, fixed_bug

PAUSE_SECONDS = 12
LARGE = bug(1).ljust(500_000)


def begin(host, call, body):
    """Sends four fifths of the body. Returns the connection and the rest."""
    connection, part = socket.socket(socket.AF_UNIX), len(body) * 4 // 5
    connection.connect(host.api)
    head = f"POST /v1/services/toy/{call} HTTP/1.1\r\nContent-Length: {len(body)}\r\n\r\n"
    connection.sendall(head.encode() + body[:part])
    return connection, body[part:]


def finish(connection, rest):
    with connection:
        send(connection, rest)
        return read_status(connection)


@fixed_bug("record-220")
def case():
    fleet = LabFleet(services=[toy(max_request_bytes=len(LARGE))])
    fleet.confirm(bug(1))
    host = fleet.split()[1][0]
    assert finish(*begin(host, "check", LARGE)) == 200
    small = begin(host, "check", bug(1))
    check, detection = begin(host, "check", LARGE), begin(host, "detections", LARGE)
    large = [check[0], detection[0]]
    select.select(large, [], [], PAUSE_SECONDS)
    expect(never(lambda: len(select.select(large, [], [], 0)[0]) == 2), "the host waits for the rest")
    assert finish(*small) == 200
    expect(finish(*check) == 200, "the large check gets a verdict")
    expect(finish(*detection) in (200, 429), "the large detection is read")
