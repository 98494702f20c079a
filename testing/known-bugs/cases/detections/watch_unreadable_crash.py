"""`cordon watch` skips for good a crash file that it could not read at first, and says nothing of a closed folder.

Trigger: the watcher may not read a file or a folder, as when AFL++ runs as another user.
Control: the readable files before and after them are confirmed.
Before the fix: the file is not submitted once it is readable, and the folder is never mentioned.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK, spawn, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug

OBEYING_MODES = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"]


@fixed_bug("proxy-4")
def case():
    (member, *_), (host, *_) = FoundedFleet().split()
    crashes, closed = WORK / "out/first/crashes", WORK / "out/closed-to-us"
    crashes.mkdir(parents=True)
    (closed / "crashes").mkdir(parents=True)
    closed.chmod(0)
    for number in 1, 2:
        (crashes / f"id:{number}").write_bytes(bug(number))
    (crashes / "id:2").chmod(0)
    watcher = spawn("watch", "toy", "--crashes", WORK / "out", "--api", host.api, prefix=OBEYING_MODES)
    wait_for(lambda: member.blocks(bug(1)) and "id:2" in watcher.said())

    (crashes / "id:2").chmod(0o644)
    (crashes / "id:3").write_bytes(bug(3))
    wait_for(lambda: member.blocks(bug(3)))
    expect(eventually(lambda: member.blocks(bug(2))), "a crash file is submitted once it is readable")
    expect(closed.name in watcher.said(), "the watcher warns of a folder that it cannot list")
