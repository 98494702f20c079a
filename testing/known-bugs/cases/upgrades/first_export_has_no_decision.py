"""A new fleet imports an export that has a signature but no operator's decision, and then a later export.

Trigger: between the two exports, the old fleet revokes the signature and allows its bug.
Control: the same holds if the first export has a decision on another bug.
Before the fix: both imports exit with 0, and the signature stays in force.
"""

from rig.fleet import FoundedFleet
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import conflicts, follow, sign, with_approvals


def is_blocked_after(fleet, *commands):
    for command in commands:
        with_approvals(fleet, *command.split())
    return fleet.hosts[0].verdict(bug(1))["verdict"] == "block"


@fixed_bug("tools-470")
def case():
    fleet = FoundedFleet(hosts=7, service=toy(bugs=4))
    entry, other = (sign(fleet, bug(number)) for number in (1, 2))
    assert is_blocked_after(fleet, "audit --export undecided", f"revoke {other}", "audit --export decided")
    assert not is_blocked_after(fleet, f"revoke {entry}", f"allow {entry}", "audit --export later")
    fleet.stop()

    def is_lifted_after(first):
        new = FoundedFleet(hosts=7, service=fleet.service)
        assert is_blocked_after(new, f"import {first}")
        # The conflict is no less one when the import is repeated.
        is_named = conflicts(new, "later") and conflicts(new, "later")
        assert is_blocked_after(new, "status --wait")
        follow(new, "later")
        is_lifted = is_named and not is_blocked_after(new, "status --wait")
        new.stop()
        return is_lifted

    assert is_lifted_after("decided")
    expect(is_lifted_after("undecided"), "the later import fails, and prints the commands that lift the signature")
