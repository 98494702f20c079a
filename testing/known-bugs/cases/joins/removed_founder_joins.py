"""`cordon join` with the founding token tells a removed founder that it has joined.

Trigger: a founder is removed, and the command with which it once joined is run again.
Control: that command succeeds for a founder that is still enrolled, whether its agent is running or not.
Before the fix: it succeeds for the removed one too.
"""

from rig.fleet import FoundedFleet
from rig.program import summary, wait_for
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-40")
def case():
    fleet = FoundedFleet()
    leaver, stayer, *_ = fleet.split()[1]

    def joins(host):
        say(summary(done := fleet.found_again(host)))
        return done.returncode == 0

    fleet.command("host", "leave", leaver.name)
    wait_for(lambda: leaver.status().get("not_ready_because") == "removed")
    assert joins(stayer)
    expect(not joins(leaver), "a removed founder is not told that it has joined")
    for host in (leaver, stayer):
        host.stop()
    assert joins(stayer)
    expect(not joins(leaver), "nor is it while its agent is stopped")
