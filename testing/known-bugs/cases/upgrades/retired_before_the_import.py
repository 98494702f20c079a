"""An import silently drops a lost end's signatures for a service that has already been retired again.

Trigger: the lost end signs a second bug, and retires the service. An operator retires it again before the import.
Control: a second enrolment brings the first signature back, and another import then brings the second.
Before the fix: the first import succeeds, and after that enrolment the second bug's exploit passes.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import sign


@fixed_bug("tools-112")
def case():
    fleet = FoundedFleet(hosts=7)
    sign(fleet, bug(1))
    while_stopped(fleet, back_up)
    sign(fleet, bug(2))
    fleet.command("retire", "toy")
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)

    fleet.command("retire", "toy")
    done = fleet.attempt("import", WORK / "export")
    fleet.command("enrol", fleet.service)

    def is_blocked(number):
        fleet.settle()
        return fleet.hosts[0].verdict(bug(number))["verdict"] == "block"

    assert is_blocked(1)
    expect(done.returncode == 1 or is_blocked(2), "the lost signature is back, or the import fails")
    fleet.command("import", WORK / "export")
    assert is_blocked(2)
