"""With `--fail open` and `block_unchecked`, a flood through several proxies of one host lets an exploit pass.

Trigger: bursts of costly requests through five other proxies, just before and after the exploit, fill the agent's API.
The call for the service's policy then waits to be accepted.
Control: the exploit gets 403 before the flood.
Before the fix: the proxy takes the agent to be down, and the exploit reaches the server.
"""

import time

from rig.fleet import LabFleet
from rig.program import background, wait_for
from rig.proxy import ask, dial, post, serve_http, start_proxy
from rig.services import COSTLY, bug, toy
from rig.verdict import expect, fixed_bug

PROXIES = 5


def burst(connections, after):
    time.sleep(after)
    for connection in connections:
        connection.sendall(post(COSTLY))


@fixed_bug("agent-25", alone=True)
def case():
    budget = "budget = { steps = 200_000_000, steps_per_byte = 0 }"
    fleet = LabFleet(services=[toy(settings=f"block_unchecked = true\n{budget}")])
    fleet.confirm(bug(1))
    host, server, exploit = fleet.split()[1][0], serve_http(), post(bug(1))
    port, *others = (start_proxy(host, "http-body", server, fail="open") for _ in range(1 + PROXIES))
    wait_for(lambda: ask(others[0], exploit) == 403)
    first, second = ([dial(other) for other in others * count] for count in (220, 100))
    burst(first, after=1)
    background(burst, second, 0.7)
    time.sleep(0.3)
    expect(ask(port, exploit) == 403, "the exploit is stopped while the agent is up")
