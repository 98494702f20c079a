"""A host's status shows blocks that it is holding back below its anchor, and that its guard does not have.

Trigger: two hosts start from old `data` folders, one a block newer than the other, and reach only each other.
Control: each blocks the last bug that its own disk has, and the older blocks both once the fleet is back.
Without the fix: the older host's `height` reaches the newer entry, but its guard does not block by that entry.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import WORK
from rig.services import bug
from rig.verdict import expect, fixed_bug, never, say


@fixed_bug("outside-29")
def case():
    fleet = FoundedFleet(flags=["--checkpoint-every", 4])
    older, newer = fleet.split()[1][-2:]
    entries = []
    for number, host in enumerate([older, newer]):
        entries.append(fleet.confirm(bug(number)))
        host.stop()
        shutil.copytree(host.data, WORK / host.name)
        host.start()
        fleet.settle()
    for number in range(2, 12):
        fleet.confirm(bug(number))
    for host in older, newer:
        host.stop()
        shutil.rmtree(host.data)
        shutil.copytree(WORK / host.name, host.data)
    fleet.stop()

    def is_ahead_of_its_guard():
        return older.height() >= entries[1] and older.check(bug(1)).get("entry") != entries[1]

    older.start()
    assert older.verdict(bug(0))["entry"] == entries[0] and older.height() < entries[1]
    newer.start()
    assert newer.verdict(bug(1))["entry"] == entries[1]
    expect(never(is_ahead_of_its_guard), "the guard has every entry up to `height`")
    say(f"at height {older.height()}, the attack of entry {entries[1]} got", older.check(bug(1)))

    for host in set(fleet.hosts) - {older, newer}:
        host.start()
    fleet.settle()
    assert older.check(bug(1))["entry"] == entries[1]
