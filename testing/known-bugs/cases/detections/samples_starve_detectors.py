"""With `detect` set, sampled requests fill the queue of detections, and a real detection waits behind them.

Trigger: four clients send harmless requests of 64 KB that use their budget, to a host with `detect = 1.0`.
Control: if the requests are cheap, a detection on that host protects another within 2 s.
Before the fix: it takes longer.
"""

import threading
import time

from rig.fleet import LabFleet
from rig.program import background, timed, wait_for
from rig.services import COSTLY, bug
from rig.verdict import expect, fixed_bug, say


def protects_in_time(host, other, traffic, attack):
    done = threading.Event()

    def client():
        while not done.wait(0.02):
            host.check(traffic.ljust(65536, b"\0"), report=True)

    for _ in range(4):
        background(client)
    time.sleep(5)
    seconds = timed(lambda: wait_for(lambda: host.detect(attack)[0] in (200, 202), every=0.25))
    seconds += timed(lambda: wait_for(lambda: other.blocks(attack)))
    done.set()
    say(f"protected after {seconds:.1f} s")
    return seconds < 2


@fixed_bug("agent-7", alone=True)
def case():
    host, other, *_ = LabFleet(hosts=10).split()[1]
    host.restart(detect=1.0)
    assert protects_in_time(host, other, b"ping", bug(1))
    expect(protects_in_time(host, other, COSTLY, bug(2)), "a detection amid costly samples protects within 2 s")
