"""A later export's `allow` lifts a signature, and the signature that followed it does not come back.

Trigger: a fleet with another build imports three exports in order. The second has allowed two bugs. In the third, one
is signed again, and the other is signed and revoked again.
Control: the first import blocks the one, and revokes the other.
Before the fix: the third import exits with 1 for want of the export's own build, and the one bug's exploit passes.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK, each
from rig.verdict import expect, fixed_bug
from rig.versions import app, follow, overrun, sign

A, B = map(overrun, "AB")


@fixed_bug("tools-320")
def case():
    old, new = each(app, [0, 1])
    first = FoundedFleet(hosts=7, service=old)
    entries = [sign(first, it) for it in (A, B)]
    first.command("revoke", entries[1])
    first.command("audit", "--export", WORK / "revoked")
    first.command("revoke", entries[0])
    for entry in entries:
        first.command("allow", entry)
    first.command("audit", "--export", WORK / "allowed")
    first.settle()
    sign(first, A)
    first.command("revoke", sign(first, B))
    first.command("audit", "--export", WORK / "signed")
    first.stop()

    fleet = FoundedFleet(hosts=7, service=new)
    host = fleet.split()[1][0]
    fleet.command("import", WORK / "revoked")
    fleet.settle()
    assert [host.verdict(it)["verdict"] for it in (A, B)] == ["block", "allow"]
    follow(fleet, WORK / "allowed")
    follow(fleet, WORK / "signed")
    expect(host.verdict(A)["verdict"] == "block", "the bug that was signed again is blocked")
    expect(host.detect(B)[1].get("status") == "revoked", "the bug that was revoked again is revoked")
