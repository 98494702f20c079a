"""An import leaves out an observation, if an earlier import has ended one that a revocation had ended.

Trigger: two bugs are observed, then revoked, allowed and signed, and then observed again. Each stage has an export.
Control: the second export ends both observations, and an operator's own word since then still holds.
Before the fix: all three imports succeed, and the bug is blocked.
"""

from rig.fleet import FoundedFleet
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import conflicts, follow, sign, with_approvals


def observe(fleet, switch, number):
    with_approvals(fleet, "observe", "toy", switch, "--entry", sign(fleet, bug(number)))


@fixed_bug("tools-414")
def case():
    lost = FoundedFleet(hosts=7, service=toy(bugs=4))
    for export in "first", "second", "third":
        for number in 1, 2:
            if export == "second":
                entry = sign(lost, bug(number))
                with_approvals(lost, "revoke", entry)
                with_approvals(lost, "allow", entry)
                sign(lost, bug(number))
            else:
                observe(lost, "on", number)
        lost.command("audit", "--export", export)
    lost.stop()

    fleet = FoundedFleet(hosts=7, service=lost.service)

    def blocked_after(export, give=follow):
        give(fleet, export)
        return [it for it in (1, 2) if fleet.hosts[0].verdict(bug(it))["verdict"] == "block"]

    assert blocked_after("first") == []
    assert blocked_after("second") == [1, 2]
    for switch in "on", "off":
        observe(fleet, switch, 2)
    assert blocked_after("third", conflicts) == [1, 2]
    expect(blocked_after("third") == [], "the third export's observation holds")
