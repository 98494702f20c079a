"""After the end of the log is given up, an import does not say that the lost end had retired a service.

Trigger: the lost end signs a second bug, and retires the whole service.
Control: once it is retired again, the import succeeds, and a second enrolment brings both signatures back.
Before the fix: the import succeeds at once.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import sign


@fixed_bug("tools-133")
def case():
    fleet = FoundedFleet(hosts=7)
    sign(fleet, bug(1))
    while_stopped(fleet, back_up)
    sign(fleet, bug(2))
    fleet.command("retire", "toy")
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)

    done = fleet.attempt("import", WORK / "export")
    expect(done.returncode == 1 and "cordon retire" in done.stdout, "the import fails, and names the retirement")
    fleet.command("retire", "toy")
    fleet.command("import", WORK / "export")
    fleet.command("enrol", fleet.service)
    fleet.settle()
    assert all(fleet.hosts[0].verdict(bug(it))["verdict"] == "block" for it in (1, 2))
