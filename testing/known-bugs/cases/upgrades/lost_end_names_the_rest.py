"""After the end of the log is given up, an import succeeds without that end's new operator, token and build.

Trigger: the lost end adds an operator, creates a token and upgrades the service.
Control: once the three are done again, the import succeeds.
Before the fix: it succeeds at once, and names none of them.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK, cordon
from rig.verdict import expect, fixed_bug
from rig.versions import app


@fixed_bug("tools-133")
def case():
    fleet, new = FoundedFleet(hosts=7, service=app(0)), app(1)
    (card := WORK / "carol.card").write_text(cordon("keygen", "operator", WORK / "carol"))
    fleet.settle()
    while_stopped(fleet, back_up)

    def change():
        fleet.command("operator", "add", "carol", "--card", card)
        fleet.command("upgrade", new)
        return fleet.query("token", "create", "--datacenter", "home")["id"]

    token = change()
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")

    done = fleet.attempt("import", WORK / "export")
    for word in "carol", token, "cordon upgrade":
        expect(done.returncode == 1 and word in done.stdout, f"the import fails, and names {word}")
    change()
    fleet.command("import", WORK / "export")
