"""On cores with no time to spare, a backlog of true bugs makes connected hosts call themselves isolated.

Trigger: 48 hosts with 31 seats share four cores, and 400 bugs with inputs of 60 KB are detected while half of the
members are cut off for 3 s.
Control: on the same cores, the same cut with one bug leaves a legitimate request a plain `allow` on every host.
Fixed: over 5 s after the cut had ended, a host marked that request as unchecked.
Expected failure: that still happens with 400 more bugs once all the hosts share one core.
"""

import os
import time

from rig.fleet import LabFleet
from rig.network import cut, heal, pile_up
from rig.program import each
from rig.services import bug
from rig.verdict import expect, open_bug, say

HARMLESS, WATCHED_SECONDS = bytes(4), 30


@open_bug("outside-13", alone=True, needs=["nftables"])
def case():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    members, others = LabFleet(hosts=48, committee=31, flags=["--wan-rtt", "80ms"]).split()

    def isolated_after_a_cut(routes, seconds):
        cut(members[:16])
        began = time.time()
        pile_up(others[:4], (bytes(60_000) + bug(route) for route in routes))
        time.sleep(max(0, began + 3 - time.time()))
        heal()
        time.sleep(5)
        end, most = time.time() + seconds, 0
        while not most and time.time() < end:
            most = sum(each(lambda host: host.check(HARMLESS).get("reason") == "isolated", members + others))
            time.sleep(0.5)
        say(f"after {len(routes)} bugs, {most} hosts say that they are isolated")
        return most

    assert not isolated_after_a_cut(range(1), 5)
    assert not isolated_after_a_cut(range(1, 401), WATCHED_SECONDS)
    for host in members + others:
        host.pin(min(os.sched_getaffinity(0)))
    expect(not isolated_after_a_cut(range(401, 801), WATCHED_SECONDS), "no connected host calls itself isolated")
