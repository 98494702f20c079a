"""A client that stalls in a large body keeps its connection, although the API is full and others wait.

Trigger: more clients than the API has connections each send 300 KB of a check, which leaves memory to spare.
Control: the guard blocks a confirmed attack before that.
Before the fix: the first client is never cut off, and no other is accepted for 30 s.
"""

import os
import resource
import select
import socket

from rig.clients import read_status, send
from rig.fleet import LabFleet
from rig.program import background, wait_for
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug

START = b"POST /v1/services/toy/check HTTP/1.1\r\nContent-Length: 500000\r\n\r\n" + bug(1).ljust(300_000)


def connect(host):
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(host.api)
    return connection


def crowd(host, descriptors):
    """Returns the first client, and a hundred that come behind it."""
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (descriptors, descriptors))
    first, others = connect(host), []
    first.sendall(START)
    for _ in range(100):
        # Each sends as it connects, since a full API closes silent connections, and would then have room.
        others.append(connect(host))
        background(send, others[-1], START)
    return first, others


@fixed_bug("core-300")
def case():
    fleet = LabFleet(services=[toy(max_request_bytes=500_000)])
    fleet.confirm(bug(1))
    full, short = fleet.split()[1][:2]
    wait_for(lambda: full.blocks(bug(1)) and short.blocks(bug(1)))
    # One API may now have 20 connections. The first 13 are kept alive, so no other limit ends them.
    # The other runs out of descriptors before it has as many connections as it may.
    crowds = crowd(full, 80), crowd(short, len(os.listdir(f"/proc/{short.pid}/fd")) + 6)
    for first, _ in crowds:
        is_answered = eventually(lambda first=first: select.select([first], [], [], 0)[0])
        expect(is_answered and read_status(first) == 400, "the stalled client makes room")
