"""After a lost end of the log, an import drops `observe off` for an observation that a second enrolment brought back.

Trigger: the service was retired and enrolled again, with a build that renames the observed bug.
Control: the import ends the observation of a bug that kept its name.
Before the fix: the import exits with 0, and every host still lets the exploit through.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.verdict import expect, fixed_bug
from rig.versions import app, follow, overrun, sign


@fixed_bug("tools-283")
def case():
    fleet = FoundedFleet(hosts=7, service=app(0))
    host = fleet.hosts[0]
    for bug in "AB":
        fleet.command("observe", "app", "on", "--entry", sign(fleet, overrun(bug)))
    fleet.command("retire", "app")
    fleet.command("enrol", app(1, renamed="A"))
    fleet.settle()
    while_stopped(fleet, back_up)
    for bug in "AB":
        fleet.command("observe", "app", "off", "--entry", host.verdict(overrun(bug))["would_block"])
    fleet.settle()
    assert host.verdict(overrun("A"))["verdict"] == "block"
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")
    follow(fleet, WORK / "export")
    fleet.settle()
    assert host.verdict(overrun("B"))["verdict"] == "block"
    expect(host.verdict(overrun("A"))["verdict"] == "block", "a signature that the lost end enforced is enforced")
