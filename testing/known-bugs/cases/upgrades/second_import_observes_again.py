"""Running an import again undoes `observe off --new`, so a signature that was enforced is only observed.

Trigger: the export's signature is observed as a new one. It is imported before and after `off --new`.
Control: bug 2, which also got `off --entry`, stays blocked.
Before the fix: the second import succeeds, and bug 1 passes.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import conflicts, sign, with_approvals


@fixed_bug("tools-132")
def case():
    old = FoundedFleet(hosts=7)
    with_approvals(old, "observe", "toy", "on", "--new")
    for number in 1, 2:
        sign(old, bug(number))
    old.command("audit", "--export", WORK / "export")
    old.stop()

    fleet = FoundedFleet(hosts=7, service=old.service)
    host = fleet.hosts[0]
    with_approvals(fleet, "import", WORK / "export")
    fleet.command("observe", "toy", "off", "--entry", host.verdict(bug(2))["would_block"])
    with_approvals(fleet, "observe", "toy", "off", "--new")
    assert host.verdict(bug(1))["verdict"] == "block"

    assert conflicts(fleet, WORK / "export")
    assert host.verdict(bug(2))["verdict"] == "block"
    expect(host.verdict(bug(1))["verdict"] == "block", "this fleet's `off --new` holds")
