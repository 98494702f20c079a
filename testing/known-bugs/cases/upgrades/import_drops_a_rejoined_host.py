"""An import of a lost end turns `observe --new --except` into an observation on every host, and does not say so.

Trigger: in the lost end, the excepted host left, joined again, and was excepted again.
Control: before the loss, that host blocked a new signature.
Before the fix: once the host has joined as the import asks, the import succeeds, and no host blocks a new signature.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import sign


@fixed_bug("tools-155")
def case():
    fleet = FoundedFleet()
    name = fleet.split()[1][-1].name
    try_first_there = "observe", "toy", "on", "--new", "--except", "--host", name
    fleet.command(*try_first_there)
    fleet.settle()
    while_stopped(fleet, back_up)

    def wipe():
        host = next(it for it in fleet.hosts if it.name == name)
        host.stop()
        fleet.hosts.remove(host)
        shutil.rmtree(host.home)

    def join_again():
        if any(it["name"] == name for it in fleet.query("host", "list")):
            fleet.command("host", "leave", name)
        token = fleet.query("token", "create", "--datacenter", "home")["token"]
        assert fleet.join(token, int(name[1:])).returncode == 0
        host = fleet.start_host(int(name[1:]))
        fleet.settle()
        return host

    wipe()
    host = join_again()
    fleet.command(*try_first_there)
    sign(fleet, bug(1))
    assert host.verdict(bug(1))["verdict"] == "block"
    wipe()
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)

    said = fleet.attempt("import", WORK / "export").stdout
    host = join_again()
    said += fleet.attempt("import", WORK / "export").stdout
    sign(fleet, bug(2))
    is_blocked = host.verdict(bug(2))["verdict"] == "block"
    expect(is_blocked or "observe --new" in said, "the host enforces new signatures, or an import names the setting")
