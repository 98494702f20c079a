"""An import drops what followed an `allow`, if the export's service was then retired and enrolled again.

Trigger: two bugs are revoked and allowed. Both are then signed, one is revoked again, and the service is retired and
enrolled. Those entries are lost and imported. Another fleet imports the exports from before them, and then the latest.
Control: a lost end with no second enrolment brings both back, and so does the latest export alone.
Before the fix: each import exits with 0. The one bug's exploit passes, and the other bug can be signed.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import follow, sign, with_approvals


def standing(fleet, *exports):
    """Whether bug 1 is blocked after these imports, and whether bug 2 is revoked."""
    for export in exports:
        follow(fleet, export)
    host = fleet.split()[1][0]
    return host.verdict(bug(1))["verdict"] == "block", host.detect(bug(2))[1].get("status") == "revoked"


def after_a_lost_end(service, is_enrolled_again):
    fleet, latest = FoundedFleet(hosts=7, service=service), f"latest{is_enrolled_again}"
    entries = [sign(fleet, bug(number)) for number in (1, 2)]
    for entry in entries:
        with_approvals(fleet, "revoke", entry)
    fleet.command("audit", "--export", f"revoked{is_enrolled_again}")
    for entry in entries:
        with_approvals(fleet, "allow", entry)
    fleet.command("audit", "--export", f"allowed{is_enrolled_again}")
    while_stopped(fleet, back_up)
    sign(fleet, bug(1))
    with_approvals(fleet, "revoke", sign(fleet, bug(2)))
    if is_enrolled_again:
        with_approvals(fleet, "retire", "toy")
        with_approvals(fleet, "enrol", service)
    fleet.command("audit", "--export", latest)
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")
    return standing(fleet, latest)


@fixed_bug("tools-421")
def case():
    service = toy(bugs=4)
    assert all(after_a_lost_end(service, False))
    is_blocked, is_revoked = after_a_lost_end(service, True)
    expect(is_blocked, "the lost signature is back")
    expect(is_revoked, "the lost revocation is back")
    assert all(standing(FoundedFleet(hosts=7, service=service), "latestTrue"))
    fleet = FoundedFleet(hosts=7, service=service)
    is_blocked, is_revoked = standing(fleet, "revokedTrue", "allowedTrue", "latestTrue")
    expect(is_blocked, "the later export's signature holds")
    expect(is_revoked, "the later export's revocation holds")
