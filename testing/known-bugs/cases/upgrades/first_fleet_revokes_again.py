"""The export of a first fleet revokes a signature that its successor had allowed and signed again.

Trigger: a third fleet imports the second's export, and then the first's, as it must for a renamed bug's revocation.
Control: the second's export alone blocks the exploit.
Before the fix: the import of the first's exits with 0, and the exploit passes.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import conflicts


@fixed_bug("tools-286")
def case():
    def successor(fleet, export):
        fleet.command("audit", "--export", export)
        fleet.stop()
        fleet = FoundedFleet(hosts=7, service=fleet.service)
        fleet.command("import", export)
        fleet.settle()
        return fleet

    first = FoundedFleet(hosts=7, service=toy(bugs=4))
    first.command("revoke", first.confirm(bug(1)))
    second = successor(first, WORK / "first")
    second.command("allow", 1)
    second.settle()
    second.confirm(bug(1))
    third = successor(second, WORK / "second")
    assert third.hosts[0].verdict(bug(1))["verdict"] == "block"
    assert conflicts(third, WORK / "first")
    expect(third.hosts[0].verdict(bug(1))["verdict"] == "block", "a revocation that was undone stays undone")
