"""With `--fail open` and `block_unchecked`, a flood through dozens of proxies of one host lets an exploit pass.

Trigger: bursts of costly requests through thirty other proxies fill the agent's API. The exploit is sent 16 times meanwhile.
Control: the exploit gets 403 before the flood, and during the same flood through five proxies.
Expected failure: the proxy takes the agent to be down, and the exploit reaches the server.
"""

import time

from rig.fleet import LabFleet
from rig.program import background, each, wait_for
from rig.proxy import ask, dial, post, send, serve_http, start_proxy
from rig.services import COSTLY, bug, toy
from rig.verdict import expect, open_bug, say

EXPLOIT = post(bug(1))


def burst(connections, after):
    time.sleep(after)
    for connection in connections:
        send(connection, post(COSTLY))


def status_in_a_flood(host, proxies):
    server = serve_http()
    port, *others = (start_proxy(host, "http-body", server, fail="open") for _ in range(1 + proxies))
    wait_for(lambda: ask(others[0], EXPLOIT) == 403)
    first, second = ([dial(other) for other in others * count] for count in (220, 100))
    bursts = [background(burst, first, 1), background(burst, second, 1.7)]
    statuses = each(lambda nth: time.sleep(1 + nth / 10) or ask(port, EXPLOIT), range(16))
    say(proxies, "proxies:", statuses)
    for thread in bursts:
        thread.join()
    assert set(statuses) <= {200, 403} and host.is_alive()
    return min(statuses)


@open_bug("agent-25", alone=True)
def case():
    budget = "budget = { steps = 200_000_000, steps_per_byte = 0 }"
    fleet = LabFleet(services=[toy(settings=f"block_unchecked = true\n{budget}")])
    fleet.confirm(bug(1))
    control, victim, *_ = fleet.split()[1]
    assert status_in_a_flood(control, 5) == 403
    expect(status_in_a_flood(victim, 30) == 403, "the exploit is stopped while the agent is up")
