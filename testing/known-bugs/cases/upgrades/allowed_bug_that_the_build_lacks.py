"""An earlier export signs a bug that a later one had revoked and allowed, if the fleet lacked that bug at first.

Trigger: the later export is imported while the fleet's build lacks the bug, and the earlier one after a rollback.
Control: the bug's next detection is blocked.
Before the fix: every import exits with 0, and the lifted signature is in force again.
"""

from rig.fleet import FoundedFleet
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign, with_approvals

A = overrun("A")


@fixed_bug("tools-442")
def case():
    old, fixed = app(0), app(1, size=4096)
    lost = FoundedFleet(hosts=7, service=old)
    entry = sign(lost, A)
    lost.command("audit", "--export", "earlier")
    for command in "revoke", "allow":
        lost.command(command, entry)
    lost.command("audit", "--export", "later")
    lost.stop()

    fleet = FoundedFleet(hosts=7, service=fixed)
    with_approvals(fleet, "import", "later")
    with_approvals(fleet, "upgrade", old)
    with_approvals(fleet, "import", "earlier")
    expect(fleet.hosts[0].verdict(A)["verdict"] == "allow", "the earlier export's signature stays lifted")
    sign(fleet, A)
    assert fleet.hosts[0].verdict(A)["verdict"] == "block"
