"""After the end of the log is given up, an import leaves signatures only observed that the export enforces.

Trigger: the restored log observes bug 1, and new signatures. The lost end revokes, allows and signs bug 1 again, which
ends its observation. It also signs bug 2, and enforces it with `off --entry`.
Control: both were blocked before the loss. So was bug 3, whose `off --entry` the import does give again.
Before the fix: the import succeeds, and bugs 1 and 2 pass.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import follow, sign, with_approvals


@fixed_bug("tools-131")
def case():
    fleet = FoundedFleet(hosts=7)
    canary, other = fleet.hosts[:2]
    entries = {number: sign(fleet, bug(number)) for number in (1, 3)}
    for entry in entries.values():
        fleet.command("observe", "toy", "on", "--entry", entry)
    with_approvals(fleet, "observe", "toy", "on", "--new", "--except", "--host", canary.name)
    while_stopped(fleet, back_up)

    def blocked():
        hosts = canary, other, other
        return [host.verdict(bug(number))["verdict"] == "block" for number, host in enumerate(hosts, 1)]

    fleet.command("revoke", entries[1])
    with_approvals(fleet, "allow", entries[1])
    sign(fleet, bug(1))
    for entry in sign(fleet, bug(2)), entries[3]:
        with_approvals(fleet, "observe", "toy", "off", "--entry", entry)
    assert all(blocked())
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")

    follow(fleet, WORK / "export")
    first, second, third = blocked()
    assert third
    expect(first, "a bug that was signed again is enforced")
    expect(second, "a new signature that got `off --entry` is enforced")
