"""An import that waits for approvals keeps an observation which a later export has ended by a revocation.

Trigger: the first export has a bug observed. In the second it was revoked, allowed and signed again.
Control: a fleet with one operator blocks the exploit after both imports.
Before the fix: with two operators both imports succeed, and the exploit passes.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK
from rig.verdict import expect, fixed_bug
from rig.versions import app, follow, overrun, sign

A = overrun("A")


@fixed_bug("tools-325")
def case():
    lost = FoundedFleet(hosts=7, service=app(0))
    entry = sign(lost, A)
    lost.command("observe", "app", "on", "--entry", entry)
    lost.command("audit", "--export", WORK / "earlier")
    lost.command("revoke", entry)
    lost.command("allow", entry)
    lost.settle()
    sign(lost, A)
    lost.command("audit", "--export", WORK / "later")
    lost.stop()

    def blocks(threshold):
        fleet = FoundedFleet(hosts=7, service=lost.service)
        fleet.add_bob(threshold)
        for export in "earlier", "later":
            follow(fleet, WORK / export)
        return fleet.hosts[0].verdict(A)["verdict"] == "block"

    assert blocks(1)
    expect(blocks(2), "the later export ends the observation")
