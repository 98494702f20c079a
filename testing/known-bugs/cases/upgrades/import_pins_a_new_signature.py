"""An import does not keep a signature *new*, if this fleet has that bug already, or has allowed it.

Trigger: under `observe on --new`, a lost end revokes, allows and signs a bug. Or a new fleet detects a bug before it
imports an export that had it as new. Or a later export ends the observation of a bug that was signed again as new.
Control: the same commands enforce a bug that only the export had, and the later export alone ends that observation.
Before the fix: for the bug that was detected before the import, every command exits with 0 and the exploit passes.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import follow, sign, with_approvals


def blocked_after(fleet, *commands):
    """Whether bugs 1 and 2 are blocked. An import is followed by the commands that it prints."""
    for command in commands:
        words = command.split()
        follow(fleet, words[1]) if words[0] == "import" else with_approvals(fleet, *words)
    return [fleet.hosts[0].verdict(bug(number))["verdict"] == "block" for number in (1, 2)]


@fixed_bug("tools-422")
def case():
    fleet = FoundedFleet(hosts=7, service=toy(bugs=4))
    entry = sign(fleet, bug(1))
    while_stopped(fleet, back_up)
    blocked_after(fleet, f"revoke {entry}", "audit --export revoked", "observe toy on --new", f"allow {entry}")
    entry, _ = (sign(fleet, bug(number)) for number in (1, 2))
    assert blocked_after(fleet, "audit --export new", f"observe toy off --entry {entry}", "audit --export off")[0]

    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")
    signed_again, signed_once = blocked_after(fleet, "import new", "observe toy off --new")
    assert signed_once
    assert signed_again, "`off --new` enforces the bug that was signed again"

    fleet = FoundedFleet(hosts=7, service=fleet.service)
    sign(fleet, bug(2))
    imported, detected = blocked_after(fleet, "import new", "observe toy off --new")
    assert imported
    expect(detected, "`off --new` enforces the bug that was detected before the import")

    assert blocked_after(FoundedFleet(hosts=7, service=fleet.service), "import revoked", "import off")[0]
    fleet = FoundedFleet(hosts=7, service=fleet.service)
    assert blocked_after(fleet, "import revoked", "import new", "import off")[0], "the later `off --entry` holds"
