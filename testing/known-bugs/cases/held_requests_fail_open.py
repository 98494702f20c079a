"""With `--fail open` and `block_unchecked`, requests that are held for a paused committee let an exploit pass.

Trigger: the committee has no quorum. Requests that trip an undecided fault come through five other proxies, and fill the agent's API.
Control: the exploit gets 403 before the flood.
Before the fix: the call for the service's policy is not accepted in time, and the exploit reaches the server.
"""

import signal
import socket
import time

from rig.fleet import LabFleet
from rig.program import background, each, wait_for
from rig.proxy import ask, dial, post, read_status, send, serve_http, start_proxy
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug, say

PROXIES, CLIENTS_EACH = 5, 320


def flood(port):
    while True:
        clients = [dial(port) for _ in range(CLIENTS_EACH)]
        for client in clients:
            send(client, post(bug(2)))
        for client in clients:
            with client:
                read_status(client)


@fixed_bug("agent-30", alone=True)
def case():
    fleet = LabFleet(services=[toy(settings="block_unchecked = true")])
    fleet.confirm(bug(1))
    (members, (host, *_)), server, exploit = fleet.split(), serve_http(), post(bug(1))
    port, *others = (start_proxy(host, "http-body", server, fail="open") for _ in range(1 + PROXIES))
    wait_for(lambda: ask(others[0], exploit) == 403)
    for member in members[:2]:
        member.signal(signal.SIGSTOP)
    # These stand for the idle pools of the host's other proxies, which a burst leaves behind.
    idle = [socket.socket(socket.AF_UNIX) for _ in range(512)]
    for connection in idle:
        connection.connect(host.api)
    for other in others:
        background(flood, other)
        time.sleep(0.3)
    answers = each(lambda number: time.sleep(number / 4) or ask(port, exploit), range(32), threads=32)
    say(answers)
    expect(200 not in answers, "the exploit is stopped while the agent is up")
