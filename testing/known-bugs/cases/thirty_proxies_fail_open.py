"""With `--fail open` and `block_unchecked`, a flood through dozens of proxies of one host lets an exploit pass.

Trigger: bursts of costly requests through thirty other proxies fill the agent's API. The exploit is sent 16 times meanwhile.
Control: the exploit gets 403 before the flood, and during the same floods through five proxies.
Before the fix: the proxy takes the agent to be down, and the exploit reaches the server.
"""

import time

from rig.fleet import LabFleet
from rig.program import background, each, wait_for
from rig.proxy import ask, dial, post, send, serve_http, start_proxy
from rig.services import COSTLY, bug, toy
from rig.verdict import expect, fixed_bug, say

EXPLOIT = post(bug(1))
# Not every flood lets an exploit pass, and an attacker can repeat it.
FLOODS = 6


def burst(connections, after):
    time.sleep(after)
    for connection in connections:
        send(connection, post(COSTLY))


def passes_in_a_flood(port, others):
    first, second = ([dial(other) for other in others * count] for count in (220, 100))
    bursts = [background(burst, first, 1), background(burst, second, 1.7)]
    statuses = each(lambda nth: time.sleep(1 + nth / 10) or ask(port, EXPLOIT), range(16))
    say(len(others), "proxies:", statuses)
    for thread in bursts:
        thread.join()
    for connection in first + second:
        connection.close()
    assert set(statuses) <= {200, 403}
    return 200 in statuses


def passes_in_any_flood(host, proxies):
    server = serve_http()
    port, *others = (start_proxy(host, "http-body", server, fail="open") for _ in range(1 + proxies))
    wait_for(lambda: ask(others[0], EXPLOIT) == 403)
    has_passed = any(passes_in_a_flood(port, others) for _ in range(FLOODS))
    assert host.is_alive()
    return has_passed


@fixed_bug("agent-25", alone=True)
def case():
    budget = "budget = { steps = 200_000_000, steps_per_byte = 0 }"
    fleet = LabFleet(services=[toy(settings=f"block_unchecked = true\n{budget}")])
    fleet.confirm(bug(1))
    control, victim, *_ = fleet.split()[1]
    assert not passes_in_any_flood(control, 5)
    expect(not passes_in_any_flood(victim, 30), "the exploit is stopped while the agent is up")
