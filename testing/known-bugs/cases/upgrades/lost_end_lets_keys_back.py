"""After the end of the log is given up, an import succeeds without restoring or naming who was shut out in that end.

Trigger: the lost end removes an operator, withdraws a token and expels a host.
Control: all three were shut out before the loss, and the lost end's revocation is restored.
Before the fix: the import succeeds and names none of them. The key gives commands, the token admits a host, and the
expelled host is back.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import sign


@fixed_bug("tools-133")
def case():
    fleet = FoundedFleet()
    fleet.add_operator("bob")
    token = fleet.query("token", "create", "--datacenter", "home")
    entry, expelled = sign(fleet, bug(1)), fleet.split()[1][-1].name
    while_stopped(fleet, back_up)

    def is_bob_refused():
        return fleet.attempt("observe", "toy", "on", by="bob").returncode != 0

    def hosts():
        return [host["name"] for host in fleet.query("host", "list")]

    fleet.command("revoke", entry)
    fleet.command("operator", "remove", "bob")
    fleet.command("token", "withdraw", token["id"])
    fleet.command("host", "leave", "--now", expelled)
    assert "bob" not in fleet.command("operator", "list") and not fleet.query("token", "list")
    assert expelled not in hosts()
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")

    fleet.command("import", WORK / "export")
    next(host for host in fleet.hosts if host.name == expelled).stop()
    fleet.settle()
    assert fleet.running()[0].verdict(bug(1)) == {"verdict": "allow"}
    expect(is_bob_refused(), "the removed operator is refused")
    expect(fleet.join(token["token"], 8).returncode, "so is the withdrawn token")
    expect(expelled not in hosts(), "so is the expelled host")
