"""A host whose server is busy takes far more than 5 s to catch up.

Trigger: it misses 600 blocks of operators' commands from 31 seats, and shares its core with four busy processes.
Control: a host with that core to itself catches up within 5 s.
Without the fix: the busy one does not.
"""

import os
import subprocess
import time

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import timed, wait_for
from rig.verdict import expect, fixed_bug, say


@fixed_bug("outside-5", alone=True, needs=["nftables"])
def case():
    core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    fleet = LabFleet(hosts=48, committee=31)
    idle, busy, near, *_ = fleet.split()[1]
    for host in idle, busy:
        fleet.command("host", "update", host.name, "--eligible", "false")
        host.pin(core)
    fleet.settle()
    cut([idle, busy])
    for _ in range(600):
        fleet.command("observe", "fresh", "off")
    time.sleep(2)
    goal = near.height()

    def catches_up(host, still_away):
        heal()
        if still_away:
            cut(still_away)
        seconds = timed(lambda: wait_for(lambda: host.height() >= goal, every=0.2))
        say(f"{host.name} caught up after {seconds:.1f} s")
        return seconds < 5

    assert catches_up(idle, still_away=[busy])
    for _ in range(4):
        subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
    expect(catches_up(busy, still_away=[]), "a busy server catches up within 5 s")
