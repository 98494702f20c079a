"""An import drops a lost end's decisions, if that end enrolled the service again with a build that renames their bugs.

Trigger: the lost end retires the service, and enrols such a build. It then revokes one bug, and allows another.
The operator upgrades to that build again and imports, with or without an import before the upgrade.
Control: the third bug, of which the lost end said nothing, stays blocked.
Before the fix: the import succeeds. The first bug is blocked, or the second cannot be signed.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import each, wait_for
from rig.verdict import expect, fixed_bug
from rig.versions import app, follow, overrun, sign, with_approvals

A, B, C = map(overrun, "ABC")


def restored_host(old, new, is_imported_early):
    fleet = FoundedFleet(hosts=7, service=old)
    first, second, _ = (sign(fleet, it) for it in (A, B, C))
    with_approvals(fleet, "revoke", second)
    while_stopped(fleet, back_up)
    for words in ["retire", "app"], ["enrol", new], ["revoke", first], ["allow", second]:
        with_approvals(fleet, *words)
    fleet.command("audit", "--export", export := fleet.folder / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")

    assert not is_imported_early or fleet.attempt("import", export).returncode == 1
    for words in ["upgrade", new], ["retire", "app", "--older"]:
        with_approvals(fleet, *words)
    follow(fleet, export)
    host = fleet.split()[1][0]
    assert host.verdict(C)["verdict"] == "block"
    return host


@fixed_bug("tools-410")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "ABC")])
    expect(restored_host(old, new, False).verdict(A)["verdict"] == "allow", "the lost revocation holds")
    host = restored_host(old, new, True)
    code = wait_for(lambda: (it := host.detect(B)[0]) not in (429, 503) and it)
    expect(code == 202, "the lost `allow` holds")
