"""After a lost end of the log, an import drops the signature of a bug that was allowed before the backup.

Trigger: a bug is revoked and allowed, the hosts are backed up, and the bug is signed again. That entry is lost.
Control: the same import brings back another lost signature.
Before the fix: the import exits with 0, says that a later decision holds, and no host blocks the exploit.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import follow


@fixed_bug("tools-281")
def case():
    fleet = FoundedFleet(hosts=7, service=toy(bugs=4))
    entry = fleet.confirm(bug(1))
    fleet.command("revoke", entry)
    fleet.command("allow", entry)
    fleet.settle()
    while_stopped(fleet, back_up)
    fleet.confirm(bug(1))
    fleet.confirm(bug(2))
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")
    follow(fleet, WORK / "export")
    fleet.settle()
    assert fleet.hosts[0].verdict(bug(2))["verdict"] == "block"
    expect(fleet.hosts[0].verdict(bug(1))["verdict"] == "block", "the signature that followed the `allow` is back")
