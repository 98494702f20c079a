"""A plain `cordon host leave` empties a correct member's seat, so f faulty members can stop the committee for good.

Trigger: no host can take the member's seat yet. After the command, one of the other three members falls silent.
Control: the command is in the log, and says that the seat is not filled.
Before the fix: nothing is confirmed, and no command can give the seat to another host.
"""

from rig.fleet import FoundedFleet
from rig.program import summary
from rig.services import bug
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-70")
def case():
    fleet = FoundedFleet()
    (leaver, faulty, *_), others = fleet.split()
    for host in others:
        fleet.command("host", "update", host.name, "--eligible", "false")
    fleet.command("status", "--wait")
    say(summary(done := fleet.attempt("host", "leave", leaver.name)))
    assert done.returncode == 1 and "no host has taken its seat" in done.stderr
    faulty.kill()

    say(summary(done := fleet.attempt("host", "update", others[0].name, "--eligible", "true")))
    expect(done.returncode == 0, "the committee still orders commands with f members down")
    if done.returncode == 0:
        fleet.confirm(bug(1))
