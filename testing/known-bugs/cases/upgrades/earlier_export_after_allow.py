"""An earlier export revokes a bug again that a later one had allowed, if no signature followed the `allow`.

Trigger: a new fleet imports the later export, and then the earlier one.
Control: the first import bars nothing, and a detection of another bug is signed.
Before the fix: the second import succeeds, and the bug is revoked, so no detection gets it signed.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import sign, with_approvals


@fixed_bug("tools-70")
def case():
    lost = FoundedFleet(hosts=7)
    entry = sign(lost, bug(1))
    sign(lost, bug(2))
    lost.command("revoke", entry)
    lost.command("audit", "--export", WORK / "earlier")
    with_approvals(lost, "allow", entry)
    lost.command("audit", "--export", WORK / "later")
    lost.stop()

    fleet = FoundedFleet(hosts=7, service=lost.service)
    with_approvals(fleet, "import", WORK / "later")
    assert " bar " not in fleet.command("log")
    with_approvals(fleet, "import", WORK / "earlier")
    wait_for(lambda: fleet.split()[1][0].detect(bug(1))[0] in (200, 202))
    sign(fleet, bug(3))
    expect(eventually(lambda: fleet.hosts[0].blocks(bug(1))), "a detection gets the allowed bug signed")
