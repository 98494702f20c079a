"""An exploit gets no signature on an older build that cannot finish any part of it that trips the bug.

Trigger: the old build never finishes a request of over 2,000 bytes, and the new one renames the bugs.
Bug 1 is reached only by such a request.
Control: bug 2, with no padding, gets an entry on each build.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.services import MOVED, bug, changed_toy
from rig.verdict import eventually, expect, open_bug

ENDLESS = "sink = 0;", "while (size > 2000) sink = 0;"
LONG = "data[0] == 'R'", "data[0] == 'R' && (number != 1 || size > 2000)"


@open_bug("core-110")
def case():
    fleet = LabFleet(services=[changed_toy(0, ENDLESS, LONG)])
    fleet.command("upgrade", changed_toy(1, LONG, MOVED))
    fleet.settle()
    host = fleet.split()[1][0]
    wait_for(lambda: host.detect(bug(2))[0] in (200, 202))
    wait_for(lambda: fleet.command("log").count("in force") == 2)
    wait_for(lambda: host.detect(bug(1) + bytes(60_000))[0] in (200, 202))
    wait_for(lambda: fleet.command("log").count("in force") >= 3)
    expect(eventually(lambda: fleet.command("log").count("in force") == 4), "each build has an entry for bug 1")
