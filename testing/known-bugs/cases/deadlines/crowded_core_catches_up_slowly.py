"""Hosts that share a core took far more than 5 s to catch up on 10,000 signatures.

Trigger: 83 hosts on one core, as in the runs of 40,000, miss those signatures and a handover, and come back together.
Control: if they miss 100 signatures and a handover, all catch up within 5 s.
Before the fix, the slowest did not.
"""

import os
import time

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import each, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, say


def confirm_many(fleet, away, numbers):
    detectors = [host for host in fleet.split()[1] if host not in away]
    goal = detectors[0].height() + len(numbers)
    each(lambda n: wait_for(lambda: detectors[n % len(detectors)].detect(bug(n))[0] in (200, 202), 0.2), numbers, 128)
    wait_for(lambda: detectors[0].height() >= goal, every=0.2)


def seconds_to_catch_up(fleet, away, numbers):
    fleet.settle()
    cut(away)
    third = len(numbers) // 3
    confirm_many(fleet, away, numbers[:third])
    fleet.command("rotate")
    time.sleep(1)
    confirm_many(fleet, away, numbers[third : 2 * third])
    confirm_many(fleet, away, numbers[2 * third :])
    time.sleep(3)
    goal = max(host.height() for host in fleet.hosts)
    heal()
    began = time.time()
    time.sleep(5)
    wait_for(lambda: all(host.height() >= goal for host in away), every=1)
    last = max(host.call(f"/v1/log?from={goal}")[1]["entries"][0]["logged_at_us"] for host in away) / 1e6
    say(f"after {len(numbers)} signatures, the slowest host took {last - began:.1f} s")
    return last - began


@fixed_bug("outside-9", alone=True, needs=["nftables"])
def case():
    core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    fleet = LabFleet(hosts=83 + 48, committee=31, flags=["--datacenters", 3])
    away = fleet.split()[1][-83:]
    for host in away:
        fleet.command("host", "update", host.name, "--eligible", "false")
        host.pin(core)
    assert seconds_to_catch_up(fleet, away, range(100)) < 5
    expect(seconds_to_catch_up(fleet, away, range(100, 10_100)) < 5, "every host catches up within 5 s")
