"""With `--fail open` and `block_unchecked`, clients that starve a host's other proxies can have an exploit passed.

Trigger: clients send tiny chunks to three proxies that share a core. These then open connections to the agent, and are slow to write to them.
Control: the exploit gets 403 before the flood.
Before the fix: the API is full, the call for the service's policy is not accepted in time, and now and then the exploit reaches the server.
"""

import os
import socket
import time
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import background, each, wait_for
from rig.proxy import ask, dial, post, serve_http, start_proxy
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug, say

PROXIES, CHUNKERS_EACH, ASKERS_EACH = 3, 3500, 320
CHUNKED = b"POST / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"


def flood(connections, first, piece):
    unsent = dict.fromkeys(connections, first)
    for connection in connections:
        connection.setblocking(False)
    while True:
        for connection, rest in unsent.items():
            with suppress(OSError):
                unsent[connection] = rest[connection.send(rest) :] or piece
            with suppress(OSError):
                connection.recv(1 << 16)
        time.sleep(0.5)


@fixed_bug("agent-34", alone=True)
def case():
    fleet = LabFleet(services=[toy(settings="block_unchecked = true")])
    fleet.confirm(bug(1))
    host, server, exploit = fleet.split()[1][0], serve_http(), post(bug(1))
    port = start_proxy(host, "http-body", server, fail="open")
    # The flooded proxies share one core, as on a small server.
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    others = [start_proxy(host, "http-body", server, fail="open") for _ in range(PROXIES)]
    os.sched_setaffinity(0, cores)
    wait_for(lambda: ask(others[0], exploit) == 403)
    # These stand for the idle pools of the host's other proxies, which a burst leaves behind.
    idle = [socket.socket(socket.AF_UNIX) for _ in range(512)]
    for connection in idle:
        connection.connect(host.api)
    chunkers = [dial(other) for other in others * CHUNKERS_EACH]
    askers = [dial(other) for other in others * ASKERS_EACH]
    background(flood, chunkers, CHUNKED, b"1\r\nx\r\n" * 1000)
    time.sleep(2)
    background(flood, askers, b"", post(b"x" * 250_000))
    answers = each(lambda number: time.sleep(number / 4) or ask(port, exploit), range(80), threads=80)
    say(answers)
    expect(200 not in answers, "the exploit is stopped while the agent is up")
