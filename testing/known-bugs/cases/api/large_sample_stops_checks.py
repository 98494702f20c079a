"""A large sampled request is replayed on the API's own thread, and stops the checks of small ones.

Trigger: one harmless, costly request of 3.9 MB, to a host with `detect = 1.0`.
Control: with `detect = 0.0`, no check of a small attack takes a second meanwhile.
Before the fix: one does.
"""

import time

from rig.fleet import LabFleet
from rig.program import background, timed
from rig.services import COSTLY, bug, toy
from rig.verdict import expect, fixed_bug, say


def slowest_check(host):
    def upload():
        host.check(COSTLY.ljust(3_900_000, b"\0"), report=True)
        time.sleep(2)

    uploading, slowest = background(upload), 0
    while uploading.is_alive():
        slowest = max(slowest, timed(lambda: host.check(bug(1))))
        time.sleep(0.01)
    say(f"the slowest check took {slowest:.2f} s")
    return slowest


@fixed_bug("agent-13", alone=True)
def case():
    fleet = LabFleet(services=[toy(max_request_bytes=4_000_000)])
    fleet.confirm(bug(1))
    host = fleet.split()[1][0]
    assert slowest_check(host) < 1
    host.restart(detect=1.0)
    expect(slowest_check(host) < 1, "small requests do not wait for a large sample")
