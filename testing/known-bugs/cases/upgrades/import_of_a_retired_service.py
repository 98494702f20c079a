"""`cordon import` skips a service without a word.

Trigger: the service was retired when the export was made, and has the name of the drills' service.
Control: the first fleet had blocked its bug.
Before the fix: the import succeeds, and the new fleet allows the exploit.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug


@fixed_bug("tools-31")
def case():
    lost = FoundedFleet(hosts=7, service=toy(name="fresh", bugs=2))
    lost.confirm(bug(1))
    lost.command("retire", "fresh")
    lost.command("audit", "--export", WORK / "export")
    lost.stop()
    fleet = FoundedFleet(hosts=7, service=lost.service)
    fleet.command("import", WORK / "export")
    fleet.settle()
    expect(fleet.hosts[0].blocks(bug(1)), "its signature is imported")
