"""An imported revocation is lost at a retirement, comes back after `allow`, or stops every upgrade.

Trigger: the service is retired and enrolled again. Every copy of its first build is then lost, and it is upgraded.
Control: the import bars the bug.
Before the fix: the bug can be signed again, the upgrade fails, and in the first fleet an upgrade undoes `allow`.
"""

import os
from pathlib import Path

from rig.fleet import FoundedFleet
from rig.program import WORK, each
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign, with_approvals


def revoked(fleet):
    return fleet.query("status")["services"][0]["revoked"]


def give(fleet, *commands):
    for words in commands:
        with_approvals(fleet, *words)


@fixed_bug("tools-4", "tools-5", "tools-18")
def case():
    old, same, renamed = each(lambda it: app(*it), [(0,), (1,), (2, "A")])
    first = FoundedFleet(hosts=7, service=old)
    give(first, ["revoke", entry := sign(first, overrun("A"))], ["audit", "--export", WORK / "export"])
    give(first, ["retire", "app"], ["enrol", old], ["allow", entry], ["upgrade", renamed])
    expect(revoked(first) == 0, "an upgrade does not undo `allow`")
    first.stop()

    fleet = FoundedFleet(hosts=7, service=old)
    give(fleet, ["import", WORK / "export"], ["upgrade", same], ["retire", "app", "--older"])
    assert revoked(fleet) == 1
    module = next(old.glob("build/*.module")).name
    for folder, _, _ in os.walk(fleet.folder):
        Path(folder, module).unlink(missing_ok=True)
    expect(fleet.attempt("upgrade", same).returncode == 0, "an upgrade needs no build that has only a bar")
    give(fleet, ["retire", "app"], ["enrol", same])
    expect(revoked(fleet) == 1, "a bar outlasts a retirement")
