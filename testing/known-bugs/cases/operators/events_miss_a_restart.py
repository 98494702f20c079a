"""`cordon events` omits what a guard blocked between the last poll and a clean restart of its agent.

Trigger: a host blocks bug 2, and its agent is restarted with SIGTERM. Meanwhile the follower is paused.
Control: the block of bug 3, after the restart and in the same pause, is printed.
Without the fix: the block of bug 2 is never printed.
"""

import signal

from rig.fleet import FoundedFleet
from rig.program import spawn, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("tools-138")
def case():
    fleet = FoundedFleet(hosts=7)
    for number in 1, 2, 3:
        fleet.confirm(bug(number))
    host, events = fleet.split()[1][-1], spawn("events", "--config", fleet.config)

    def is_printed(number):
        return any("blocked" in line and f"route{number} " in line for line in events.said().splitlines())

    wait_for(lambda: host.blocks(bug(1)) and is_printed(1))
    events.send_signal(signal.SIGSTOP)
    assert host.blocks(bug(2))
    host.stop()
    host.start()
    fleet.settle()
    assert host.blocks(bug(3))
    events.send_signal(signal.SIGCONT)
    wait_for(lambda: is_printed(3))
    expect(eventually(lambda: is_printed(2)), "the block before the restart is printed")
