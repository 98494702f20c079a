"""With two exports of a lost end of the log, the earlier one's decisions win.

Trigger: the lost end observes a signature, is exported, stops observing it, and is exported again. Two operators import
the exports for bug 1 in that order, and those for bug 2 in the other.
Control: the first import has bug 1 observed.
Before the fix: every import succeeds, and both signatures are only observed.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import conflicts, follow, sign, with_approvals


@fixed_bug("tools-71")
def case():
    fleet = FoundedFleet(hosts=7)
    entries = {number: sign(fleet, bug(number)) for number in (1, 2)}
    steps = [(number, word) for number in entries for word in ("on", "off")]
    for number, word in steps:
        with_approvals(fleet, "observe", "toy", word, "--entry", entries[number])
    while_stopped(fleet, back_up)
    for number, word in steps:
        with_approvals(fleet, "observe", "toy", word, "--entry", entries[number])
        fleet.command("audit", "--export", WORK / f"{word}{number}")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")
    fleet.add_operator("bob")
    fleet.command("operator", "threshold", 2)

    follow(fleet, WORK / "on1")
    assert not fleet.hosts[0].blocks(bug(1))
    follow(fleet, WORK / "off2")
    expect(fleet.hosts[0].blocks(bug(1)), "a later export replaces an earlier one")
    assert conflicts(fleet, WORK / "on2")
    expect(fleet.hosts[0].blocks(bug(2)), "an earlier export yields to a later one")
