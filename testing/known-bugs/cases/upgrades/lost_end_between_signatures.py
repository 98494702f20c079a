"""An export cannot be imported if the log was lost from between two signatures.

Trigger: the last block that was kept and the first that was lost each have a signature.
Control: the export verifies, and a new fleet imports it.
Before the fix: the import says `the signers are not 2f+1 distinct members`, and the lost signature's exploit passes.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK, cordon
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import sign


@fixed_bug("tools-150")
def case():
    fleet = FoundedFleet(hosts=7)
    sign(fleet, bug(1))
    while_stopped(fleet, back_up)
    for number in 2, 3:
        sign(fleet, bug(number))
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)
    cordon("audit", "--offline", WORK / "export")
    FoundedFleet(hosts=7, service=fleet.service).command("import", WORK / "export")

    done = fleet.attempt("import", WORK / "export")
    assert done.returncode == 0 or "not 2f+1 distinct members" in done.stderr
    fleet.settle()
    expect(done.returncode == 0, "the import succeeds")
    expect(fleet.hosts[0].verdict(bug(2))["verdict"] == "block", "the lost signature is back")
