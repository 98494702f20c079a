"""A member that cannot start a sandbox says so, and the fleet is not called healthy.

Trigger: one member restarts under a hard limit of descriptors that is too low for a sandbox.
Control: the fleet is healthy before, and the member's log names the cause.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.verdict import expect, fixed_bug


@fixed_bug("core-2")
def case():
    # The fleet has no host to spare, so the member keeps its seat.
    fleet = LabFleet(hosts=6)
    member = fleet.split()[0][0]
    fleet.command("status", "--wait")
    member.stop()
    member.start(prefix=["prlimit", "--nofile=1024"])
    wait_for(lambda: member.is_ready() and "this host cannot replay" in member.said())
    expect(member.status().get("paused_because") == "no_sandbox", "the member says why it cannot confirm")
    expect(not fleet.query("status")["healthy"], "the fleet is not healthy")
