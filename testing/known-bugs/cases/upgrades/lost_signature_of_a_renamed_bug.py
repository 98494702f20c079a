"""A lost signature that followed an `allow` cannot be imported, once only a build that renames its bug is enrolled.

Trigger: a bug is revoked and allowed, and then signed in a lost end. An upgrade follows, and `retire --older`.
Control: the same import brings back a lost signature of another renamed bug.
Before the fix: it exits with 1 and says that the export lacks a build or evidence, and the exploit passes.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import each
from rig.verdict import expect, fixed_bug
from rig.versions import app, follow, overrun, sign, with_approvals

A, B = map(overrun, "AB")


@fixed_bug("tools-424")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "AB")])
    fleet = FoundedFleet(hosts=7, service=old)
    entry = sign(fleet, A)
    with_approvals(fleet, "revoke", entry)
    with_approvals(fleet, "allow", entry)
    while_stopped(fleet, back_up)
    for attack in A, B:
        sign(fleet, attack)
    fleet.command("audit", "--export", "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")
    with_approvals(fleet, "upgrade", new)
    with_approvals(fleet, "retire", "app", "--older")
    follow(fleet, "export")
    assert fleet.hosts[0].verdict(B)["verdict"] == "block"
    expect(fleet.hosts[0].verdict(A)["verdict"] == "block", "the signature that followed the `allow` is back")
