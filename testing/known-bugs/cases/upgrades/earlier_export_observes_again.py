"""An import of an earlier export lets exploits through that a later export, which was imported first, blocks.

Trigger: the first export has a service, or one signature, observed. The second, of the same fleet, has ended that.
Control: the second export alone blocks both exploits.
Before the fix: the import of the first exits with 0, and both exploits pass.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import conflicts


@fixed_bug("tools-284")
def case():
    whole, single = toy(name="whole", bugs=4), toy(name="single", bugs=4)

    def found():
        fleet = FoundedFleet(hosts=7, service=whole)
        fleet.command("enrol", single)
        fleet.settle()
        return fleet

    lost = found()
    lost.confirm(bug(1), "whole")
    entry = lost.confirm(bug(1), "single")
    for word in "on", "off":
        lost.command("observe", "whole", word)
        lost.command("observe", "single", word, "--entry", entry)
        lost.command("audit", "--export", WORK / word)
    lost.stop()

    fleet = found()

    def blocks(service):
        fleet.settle()
        return fleet.hosts[0].verdict(bug(1), service)["verdict"] == "block"

    fleet.command("import", WORK / "off")
    assert blocks("whole") and blocks("single")
    assert len(conflicts(fleet, WORK / "on")) == 2
    expect(blocks("whole"), "a service that the later export enforces stays enforced")
    expect(blocks("single"), "so does a signature")
