"""With `--fail open` and `block_unchecked`, clients that keep the proxy busy can have an exploit passed unchecked.

Trigger: many connections send chunks of one byte, so that each turn of the proxy's one thread is slow.
Control: the exploit gets 403 before the flood.
Before the fix: the proxy takes its own slowness for an agent that is down, and the exploit reaches the server.
"""

import time
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import background, wait_for
from rig.proxy import ask, dial, post, serve_http, start_proxy
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug

CONNECTIONS = 300
CHUNKED = b"POST / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"


def flood(connections):
    chunks = b"1\r\nx\r\n" * 10_000
    unsent = dict.fromkeys(connections, CHUNKED)
    while True:
        for connection, rest in unsent.items():
            with suppress(OSError):
                unsent[connection] = rest[connection.send(rest) :] or chunks
        time.sleep(0.01)


@fixed_bug("proxy-7", alone=True)
def case():
    fleet = LabFleet(services=[toy(settings="block_unchecked = true")])
    fleet.confirm(bug(1))
    port = start_proxy(fleet.hosts[0], "http-body", serve_http(), fail="open")
    exploit = post(bug(1))
    wait_for(lambda: ask(port, exploit) == 403)
    connections = [dial(port) for _ in range(CONNECTIONS)]
    for connection in connections:
        connection.setblocking(False)
    background(flood, connections)
    time.sleep(2)
    answers = [ask(port, exploit) for _ in range(2)]
    expect(200 not in answers, "the exploit is stopped while the agent is up")
