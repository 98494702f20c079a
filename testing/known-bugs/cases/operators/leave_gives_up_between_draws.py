"""`cordon host leave` gives up as soon as one draw has failed, although the members draw again.

Trigger: the hosts that could take the seat are paused until the members have given that draw up.
Control: the host then leaves, with no further command.
Without the fix: the command has failed by then.
"""

import signal

from rig.fleet import FoundedFleet
from rig.program import PATIENCE, spawn, wait_for
from rig.verdict import expect, fixed_bug


@fixed_bug("tools-305")
def case():
    fleet = FoundedFleet()
    (leaver, member, *_), others = fleet.split()
    for host in others:
        host.signal(signal.SIGSTOP)
    leave = spawn("host", "leave", leaver.name, "--config", fleet.config)
    wait_for(lambda: member.status()["rotation_stalled"])
    for host in others:
        host.signal(signal.SIGCONT)
    wait_for(lambda: leaver.id not in member.status()["committee"])
    expect(leave.wait(PATIENCE) == 0, f"the command succeeds: {leave.said()}")
