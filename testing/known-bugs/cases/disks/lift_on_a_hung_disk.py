"""The note of a lift must not stop the engine if its disk hangs.

Trigger: a pipe stands in the place of one host's `keys/last-lift`, so that any use of it waits. A lift is then ordered.
Control: the other hosts install that entry, and the next.
"""

import os

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("core-7")
def case():
    fleet = LabFleet()
    host, other, *_ = fleet.split()[1]
    os.mkfifo(host.keys / "last-lift")
    for switch in "on", "off":
        fleet.command("observe", "fresh", switch)
    wait_for(lambda: other.height() == 2)
    expect(eventually(lambda: host.status(timeout=2).get("height") == 2), "the host goes on following the log")
