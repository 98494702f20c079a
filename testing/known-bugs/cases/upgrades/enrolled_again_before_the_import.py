"""An import silently drops a lost end's decisions about a service that has been retired since.

Trigger: the lost end revokes bug 1, allows bug 2 and enforces bug 3. The service is retired after the loss. The export
is imported, and again after a second enrolment.
Control: bug 4, of which the lost end said nothing, stays blocked.
Before the fix: the second import succeeds, while bug 1 is blocked and bug 3 passes.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import follow, sign, with_approvals


@fixed_bug("tools-112")
def case():
    fleet = FoundedFleet(hosts=7, service=toy(bugs=5))
    first, second, third, _ = (sign(fleet, bug(it)) for it in (1, 2, 3, 4))
    fleet.command("revoke", second)
    with_approvals(fleet, "observe", "toy", "on", "--entry", third)
    while_stopped(fleet, back_up)
    for words in ["revoke", first], ["allow", second], ["observe", "toy", "off", "--entry", third], ["retire", "toy"]:
        fleet.command(*words)
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")

    fleet.command("retire", "toy")
    done = fleet.attempt("import", WORK / "export")
    expect(done.returncode == 1 and "toy is not enrolled" in done.stdout, "the first import names the service")
    with_approvals(fleet, "enrol", fleet.service)
    follow(fleet, WORK / "export")
    sign(fleet, bug(2))
    blocked = [it for it in (1, 2, 3, 4) if fleet.hosts[0].verdict(bug(it))["verdict"] == "block"]
    assert {2, 4} <= set(blocked)
    expect(1 not in blocked, "the lost revocation holds")
    expect(3 in blocked, "the lost end of an observation holds")
