"""After the end of the log is given up, an import prefers the log's earlier decisions to the export's later ones.

Trigger: the lost end stops observing the service and bug 1, allows and signs bug 2, and revokes bug 3 again.
Control: bug 4 is revoked after the loss, and that holds in spite of the export.
Before the fix: the import succeeds, and changes nothing.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import conflicts, sign, with_approvals


@fixed_bug("tools-53")
def case():
    fleet = FoundedFleet(hosts=7)
    entries = {number: sign(fleet, bug(number)) for number in (1, 2, 3, 4)}

    def sign_again(number):
        with_approvals(fleet, "allow", entries[number])
        entries[number] = sign(fleet, bug(number))

    for number in 2, 3:
        fleet.command("revoke", entries[number])
    sign_again(3)
    fleet.command("observe", "toy", "on", "--entry", entries[1])
    with_approvals(fleet, "observe", "toy", "on")
    while_stopped(fleet, back_up)

    fleet.command("observe", "toy", "off")
    fleet.command("observe", "toy", "off", "--entry", entries[1])
    sign_again(2)
    fleet.command("revoke", entries[3])
    fleet.command("revoke", kept := entries[4])
    sign_again(4)
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")

    fleet.command("revoke", kept)
    found = conflicts(fleet, WORK / "export")
    wanted = [commands for commands in found if commands[0] != ["allow", str(kept)]]
    assert len(wanted) == len(found) - 1
    for command in (it for commands in wanted for it in commands):
        fleet.attempt(*command)
    assert len(conflicts(fleet, WORK / "export")) == 1
    first, second, third, fourth = (fleet.hosts[0].verdict(bug(number)) for number in entries)
    assert not {"entry", "would_block"} & fourth.keys()
    expect(first["verdict"] == "block", "the observations have ended")
    expect(second["verdict"] == "block", "the bug that was allowed is signed again")
    expect(not {"entry", "would_block"} & third.keys(), "the second revocation holds")
