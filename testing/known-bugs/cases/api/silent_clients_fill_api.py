"""Clients that connect to the API and then stall keep others from having a request checked.

Trigger: connections send nothing, or half of a check. They fill the API.
Control: the guard blocks a confirmed attack before that. Slow clients are served while the API has room.
Before the fix: no other client is accepted for 30 s.
"""

import resource
import select
import socket

from rig.clients import read_status
from rig.fleet import LabFleet
from rig.program import wait_for
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug, never

CHECK = b"POST /v1/services/toy/check HTTP/1.1\r\nContent-Length: 4\r\n\r\n" + bug(1)
STARTS = (b"", CHECK[:-2])


def connect(host, sent):
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(host.api)
    connection.sendall(sent)
    return connection


@fixed_bug("agent-34")
def case():
    fleet = LabFleet(services=[toy(settings="block_unchecked = true")])
    fleet.confirm(bug(1))
    host = fleet.split()[1][0]
    wait_for(lambda: host.blocks(bug(1)))
    # The API may now have 20 connections, of which 13 are kept alive.
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (80, 80))
    slow = {connect(host, sent): CHECK[len(sent) :] for sent in STARTS * 8}
    assert never(lambda: select.select(slow, [], [], 0)[0])
    for connection, rest in slow.items():
        with connection:
            connection.sendall(rest)
            assert read_status(connection) == 200
    for sent in STARTS:
        # Each stalled client is closed after 30 s in any case, so there are too many to wait for that.
        stalled = [connect(host, sent) for _ in range(80)]
        expect(eventually(lambda: host.check(bug(1), timeout=2).get("verdict") == "block"), f"the attack is refused after {len(sent)} bytes each")
        for connection in stalled:
            connection.close()
