"""An import of a lost end undoes a `host update` that was given since the loss.

Trigger: the lost end made a host ineligible and then eligible. After the loss, an operator makes it ineligible.
Control: the same later command holds for a host that the lost end left alone.
Before the fix: the import makes the first host eligible again.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.verdict import expect, fixed_bug


@fixed_bug("tools-151")
def case():
    fleet = FoundedFleet()
    host, other = (it.name for it in fleet.split()[1][:2])
    while_stopped(fleet, back_up)
    for value in "false", "true":
        fleet.command("host", "update", host, "--eligible", value)
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)

    for name in host, other:
        fleet.command("host", "update", name, "--eligible", "false")
    fleet.command("import", WORK / "export")
    eligible = {it["name"] for it in fleet.query("host", "list") if it["eligible"]}
    assert other not in eligible
    expect(host not in eligible, "the decision since the loss holds")
