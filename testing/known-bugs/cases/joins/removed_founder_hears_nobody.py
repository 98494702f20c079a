"""`cordon join` tells a founder that was removed while it was down that it has joined, if no running host answers.

Trigger: a founder is stopped and removed. Every other host stops too, and its founding command is run again.
Control: while the fleet is running, that command succeeds for a founder that is still enrolled.
Before the fix: it warns, but exits with 0.
"""

from rig.fleet import FoundedFleet
from rig.program import summary
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-40")
def case():
    fleet = FoundedFleet()
    removed, stayer, *_ = fleet.split()[1]

    removed.stop()
    fleet.command("host", "leave", removed.name)
    assert fleet.found_again(stayer).returncode == 0
    fleet.stop()
    say(summary(done := fleet.join(fleet.founding_token, int(removed.name[1:]))))
    assert done.returncode or "no running host answers" in done.stderr
    expect(done.returncode == 3, "a removed founder that reaches no host is told that the outcome is unknown")
