"""An import of a later export cannot undo what the import of an earlier one has lifted.

Trigger: the first export has one bug revoked and one observed. The second, of the same fleet, enforces both.
Control: a fleet that imports only the second blocks both exploits.
Before the fix: after the first and then the second, which exits with 0, both exploits pass.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import follow


@fixed_bug("tools-285")
def case():
    lost = FoundedFleet(hosts=7, service=toy(bugs=4))
    revoked, observed = (lost.confirm(bug(number)) for number in (1, 2))
    lost.command("revoke", revoked)
    lost.command("observe", "toy", "on", "--entry", observed)
    lost.command("audit", "--export", WORK / "earlier")
    lost.command("allow", revoked)
    lost.command("observe", "toy", "off", "--entry", observed)
    lost.settle()
    lost.confirm(bug(1))
    lost.command("audit", "--export", WORK / "later")
    lost.stop()

    def blocks_after(*exports):
        fleet = FoundedFleet(hosts=7, service=lost.service)
        for export in exports:
            follow(fleet, WORK / export)
        fleet.settle()
        return [fleet.hosts[0].verdict(bug(number))["verdict"] == "block" for number in (1, 2)]

    assert all(blocks_after("later"))
    signed_again, enforced_again = blocks_after("earlier", "later")
    expect(signed_again, "the later export's signature replaces the earlier one's revocation")
    expect(enforced_again, "the later export ends the earlier one's observation")
