"""An import of a lost end exits with 1 both before and after the retirement that it asks for.

Trigger: the lost end upgraded to a build that fixes a signed bug, and retired the old build.
Control: an export from before that retirement is imported.
Before the fix: the import asks for `cordon retire`, and afterwards says that the exploit trips nothing.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign


@fixed_bug("tools-154")
def case():
    fleet, fixed = FoundedFleet(hosts=7, service=app(0)), app(1, size=64)
    sign(fleet, overrun("A"))
    while_stopped(fleet, back_up)
    fleet.command("upgrade", fixed)
    fleet.command("audit", "--export", WORK / "earlier")
    fleet.command("retire", "app", "--older")
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)

    fleet.command("upgrade", fixed)
    fleet.command("import", WORK / "earlier")
    done = fleet.attempt("import", WORK / "export")
    if "cordon retire" in done.stdout:
        fleet.command("retire", "app", "--older")
        done = fleet.attempt("import", WORK / "export")
    assert done.returncode == 0 or "trips nothing" in done.stdout
    expect(done.returncode == 0, "the import succeeds once every lost change is made again")
