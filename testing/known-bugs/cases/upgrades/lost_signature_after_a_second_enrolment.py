"""After a lost end of the log, an import drops the signature of a bug that was allowed before a second enrolment.

Trigger: a bug is revoked and allowed, the service is enrolled again, and the hosts are backed up. The bug is signed.
Control: the same import brings back another lost signature, and a revocation from before the retirement holds.
Before the fix: the import exits with 0, and no host blocks the exploit.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import follow, sign, with_approvals


@fixed_bug("tools-262")
def case():
    fleet = FoundedFleet(hosts=7, service=toy(bugs=4))
    entry, revoked = sign(fleet, bug(1)), sign(fleet, bug(3))
    for words in ["revoke", entry], ["allow", entry], ["revoke", revoked], ["retire", "toy"], ["enrol", fleet.service]:
        with_approvals(fleet, *words)
    while_stopped(fleet, back_up)
    for number in 1, 2:
        sign(fleet, bug(number))
    fleet.command("audit", "--export", "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")
    follow(fleet, "export")
    assert [fleet.hosts[0].verdict(bug(number))["verdict"] for number in (2, 3)] == ["block", "allow"]
    expect(fleet.hosts[0].verdict(bug(1))["verdict"] == "block", "the signature that followed the `allow` is back")
