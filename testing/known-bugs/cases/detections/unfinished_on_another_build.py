"""An exploit gets a signature on an older build, although its padding uses up that build's budget.

Trigger: the old build never finishes a request of over 2,000 bytes, and the new one renames the bugs.
Control: bug 2, with no padding, gets an entry on each build.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.services import MOVED, bug, changed_toy
from rig.verdict import eventually, expect, fixed_bug

ENDLESS = "sink = 0;", "while (size > 2000) sink = 0;"


@fixed_bug("core-110")
def case():
    fleet = LabFleet(services=[changed_toy(0, ENDLESS)])
    fleet.command("upgrade", changed_toy(1, MOVED))
    fleet.settle()
    host = fleet.split()[1][0]
    wait_for(lambda: host.detect(bug(2))[0] in (200, 202))
    wait_for(lambda: fleet.command("log").count("in force") == 2)
    wait_for(lambda: host.detect(bug(1) + bytes(60_000))[0] in (200, 202))
    wait_for(lambda: fleet.command("log").count("in force") >= 3)
    expect(eventually(lambda: fleet.command("log").count("in force") == 4), "each build has an entry for bug 1")
