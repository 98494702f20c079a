"""A host that has obeyed a switch to observe-only mode blocks again, once it holds that block back below its anchor.

Trigger: two hosts start from old `data` folders, one from before the switch and one from after it, and reach only each other.
Control: the older host does not block while it is alone, and allows the request once the fleet is back.
Without the fix: it answers `block` as soon as the newer host has sent it the switch.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import WORK, wait_for, within
from rig.services import bug
from rig.verdict import GLANCE, expect, fixed_bug, never


def back_up(fleet, host):
    host.stop()
    shutil.copytree(host.data, WORK / host.name)
    host.start()
    fleet.settle()


@fixed_bug("storage-30")
def case():
    fleet = FoundedFleet(flags=["--checkpoint-every", 4])
    older, newer = fleet.split()[1][-2:]
    fleet.confirm(bug(0))
    assert older.blocks(bug(0))
    back_up(fleet, older)
    fleet.command("observe", "toy", "on")
    fleet.settle()
    back_up(fleet, newer)
    for number in range(1, 12):
        height = older.height()
        wait_for(lambda: older.detect(bug(number))[0] in (200, 202))
        wait_for(lambda: older.height() > height)
    fleet.settle()
    for host in older, newer:
        host.stop()
        shutil.rmtree(host.data)
        shutil.copytree(WORK / host.name, host.data)
    fleet.stop()

    older.start()
    wait_for(older.status)
    assert not within(GLANCE, lambda: older.blocks(bug(0)))
    newer.start()
    wait_for(newer.status)
    expect(never(lambda: older.blocks(bug(0))), "the host stays in observe-only mode")

    for host in set(fleet.hosts) - {older, newer}:
        host.start()
    fleet.settle()
    assert older.verdict(bug(0))["verdict"] == "allow"
