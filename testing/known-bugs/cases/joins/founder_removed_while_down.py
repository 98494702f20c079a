"""`cordon join` with the founding token tells a founder that was removed while it was down that it has joined.

Trigger: a founder is stopped and removed, and the command with which it once joined is run again. The fleet is running.
Control: that command succeeds for a founder that is still enrolled, and fails for one that was removed while it ran.
Before the fix: it exits with 0.

"""

from rig.fleet import FoundedFleet
from rig.program import summary, wait_for
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-40")
def case():
    fleet = FoundedFleet()
    running, stopped, stayer, *_ = fleet.split()[1]

    def joins(host):
        say(summary(done := fleet.found_again(host)))
        return done.returncode == 0

    fleet.command("host", "leave", running.name)
    wait_for(lambda: running.status().get("not_ready_because") == "removed")
    stopped.stop()
    fleet.command("host", "leave", stopped.name)
    assert joins(stayer) and not joins(running)
    say(summary(done := fleet.join(fleet.founding_token, int(stopped.name[1:]), "--timeout", "5s")))
    expect(done.returncode != 0, "a founder that was removed while it was down is not told that it has joined")
