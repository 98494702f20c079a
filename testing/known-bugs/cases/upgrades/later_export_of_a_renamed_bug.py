"""An import of a later export cannot undo what an earlier one has lifted, if this fleet's build renames the bug.

Trigger: the first export has one bug revoked and one observed. The second, of the same fleet, enforces both.
Control: a fleet that imports only the second blocks both exploits.
Before the fix: after the first and then the second, which exits with 0, both exploits pass.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK, each
from rig.verdict import expect, fixed_bug
from rig.versions import app, follow, overrun, sign

A, B = map(overrun, "AB")


@fixed_bug("tools-321")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "AB")])
    lost = FoundedFleet(hosts=7, service=old)
    revoked, observed = (sign(lost, it) for it in (A, B))
    lost.command("revoke", revoked)
    lost.command("observe", "app", "on", "--entry", observed)
    lost.command("audit", "--export", WORK / "earlier")
    lost.command("allow", revoked)
    lost.command("observe", "app", "off", "--entry", observed)
    lost.settle()
    sign(lost, A)
    lost.command("audit", "--export", WORK / "later")
    lost.stop()

    def blocks_after(*exports):
        fleet = FoundedFleet(hosts=7, service=new)
        for export in exports:
            follow(fleet, WORK / export)
        fleet.settle()
        return [fleet.hosts[0].verdict(it)["verdict"] == "block" for it in (A, B)]

    assert all(blocks_after("later"))
    signed_again, enforced_again = blocks_after("earlier", "later")
    expect(signed_again, "the later export's signature replaces the earlier one's revocation")
    expect(enforced_again, "the later export ends the earlier one's observation")
