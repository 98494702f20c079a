"""`cordon watch` skips some files in a folder named `crashes`, and says nothing.

Trigger: a name only contains `oom-` or `leak-`, or the folder is given as `.`.
Control: each watcher submits another file from the same folder.
Without the fix: the skipped exploits get no signature.
"""

from rig.fleet import LabFleet
from rig.program import WORK, spawn, wait_for
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("record-136")
def case():
    host = LabFleet(services=[toy(bugs=4)]).split()[1][0]

    def takes(name, number, path):
        (folder := WORK / str(number) / "crashes").mkdir(parents=True)
        (folder / name).write_bytes(bug(number))
        (folder / "crash-1").write_bytes(bug(number + 1))
        spawn("watch", "toy", "--crashes", path, "--api", host.api, cwd=folder)
        wait_for(lambda: host.blocks(bug(number + 1)))
        return eventually(lambda: host.blocks(bug(number)))

    expect(takes("room-booking", 0, "../crashes"), "it submits crashes/room-booking")
    expect(takes("by-hand", 2, "."), "it submits ./by-hand from within crashes")
