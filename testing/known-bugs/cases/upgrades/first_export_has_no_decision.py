"""A new fleet imports an export that has a signature but no operator's decision, and then a later export.

Trigger: between the two exports, the old fleet revokes the signature and allows its bug.
Control: the same two imports lift the signature if the first export has a decision on another bug.
Expected failure: both imports exit with 0, and the signature stays in force.
"""

from rig.fleet import FoundedFleet
from rig.services import bug, toy
from rig.verdict import expect, open_bug
from rig.versions import sign, with_approvals


def is_blocked_after(fleet, *commands):
    for command in commands:
        with_approvals(fleet, *command.split())
    return fleet.hosts[0].verdict(bug(1))["verdict"] == "block"


@open_bug("tools-470")
def case():
    fleet = FoundedFleet(hosts=7, service=toy(bugs=4))
    entry, other = (sign(fleet, bug(number)) for number in (1, 2))
    assert is_blocked_after(fleet, "audit --export undecided", f"revoke {other}", "audit --export decided")
    assert not is_blocked_after(fleet, f"revoke {entry}", f"allow {entry}", "audit --export later")
    fleet.stop()

    def is_lifted_after(first):
        new = FoundedFleet(hosts=7, service=fleet.service)
        assert is_blocked_after(new, f"import {first}")
        is_lifted = not is_blocked_after(new, "import later")
        new.stop()
        return is_lifted

    assert is_lifted_after("decided")
    expect(is_lifted_after("undecided"), "the later export lifts the signature")
