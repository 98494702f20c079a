"""An import of the latest export silently leaves a host at the address that an earlier export gave it.

Trigger: the lost end moved a host twice. An export from between the moves is imported before the latest is found.
Control: a host that moved only after the earlier export gets its last address.
Before the fix: the second import succeeds, and neither restores the first host's last address nor names it.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.verdict import expect, fixed_bug


@fixed_bug("tools-170")
def case():
    fleet = FoundedFleet()
    host, other = fleet.split()[1][:2]
    first, last, others = (f"{fleet.ip}:{port}" for port in (7501, 7502, 7503))
    for it in host, other:
        it.stop()
        fleet.hosts.remove(it)
    while_stopped(fleet, back_up)
    fleet.command("host", "update", host.name, "--address", first)
    fleet.command("audit", "--export", WORK / "earlier")
    fleet.command("host", "update", host.name, "--address", last)
    fleet.command("host", "update", other.name, "--address", others)
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)

    fleet.command("import", WORK / "earlier")
    done = fleet.attempt("import", WORK / "export")
    address = {it["name"]: it["address"] for it in fleet.query("host", "list")}
    assert address[other.name] == others
    is_named = done.returncode == 1 and f" {host.name} " in done.stdout
    expect(address[host.name] == last or is_named, "the last address is back, or the import names the host")
    fleet.command("host", "update", host.name, "--address", last)
    fleet.attempt("import", WORK / "earlier")
    expect(any(it["address"] == last for it in fleet.query("host", "list")), "the earlier export does not move it back")
