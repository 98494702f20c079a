"""For a service with no signature, the earlier of two exports of a lost end of the log wins.

Trigger: the lost end observes the service, is exported, stops observing it, and is exported again.
Control: the service's first signature matches its exploit.
Before the fix: after both imports, that signature is only observed.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import follow, sign, with_approvals


@fixed_bug("tools-71")
def case():
    fleet = FoundedFleet(hosts=7)
    fleet.settle()
    while_stopped(fleet, back_up)
    for word in "on", "off":
        with_approvals(fleet, "observe", "toy", word)
        fleet.command("audit", "--export", WORK / word)
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)

    for word in "on", "off":
        follow(fleet, WORK / word)
    sign(fleet, bug(1))
    verdict = fleet.hosts[0].verdict(bug(1))
    assert {"entry", "would_block"} & verdict.keys()
    expect(verdict["verdict"] == "block", "the service is enforced, as in the later export")
