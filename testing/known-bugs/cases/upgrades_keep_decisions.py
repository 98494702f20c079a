"""Upgrades lose signatures and revocations, and add others.

Trigger: a revoked signature's exploit also trips a bug that has no signature. An upgrade that fixed two bugs is rolled
back. A revocation is taken back while an upgrade awaits approval.
Control: a build that renames the bugs keeps the signature and the revocation.
Before the fix: the second bug is revoked too, the rollback has neither decision, and the last upgrade leaves the bug open.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import bug, changed_toy, fixing
from rig.verdict import expect, fixed_bug

KNOWN, WRONG, SECRET, OTHER = 1, 2, 3, 4


def upgrade(fleet, build):
    """Returns how many signatures the build then has in force, and how many are revoked."""
    fleet.command("upgrade", build)
    fleet.settle()
    service = fleet.query("status")["services"][0]
    return service["signatures"], service["revoked"]


@fixed_bug("operator-2", "operator-11", gates=True)
def case():
    changes = [0], [1], [2, fixing(KNOWN), fixing(WRONG)], [3, (f"route{KNOWN}", "first"), (f"route{OTHER}", "last")]
    first, same, fixed, renamed = each(lambda it: changed_toy(*it), changes)
    fleet = FoundedFleet(service=first)
    host = fleet.split()[1][0]
    fleet.confirm(bug(KNOWN))
    # The guard reports only the first fault of a request.
    host.call("/v1/services/toy/check", bug(WRONG) + bug(SECRET))
    fleet.command("revoke", wait_for(lambda: host.check(bug(WRONG)).get("entry")))
    expect(upgrade(fleet, same) == (1, 1), "an upgrade revokes nothing else")

    assert upgrade(fleet, fixed)[0] == 0
    expect(upgrade(fleet, first) == (1, 1), "a rollback has the signature and the revocation")

    entry = fleet.confirm(bug(OTHER))
    fleet.command("revoke", entry)
    fleet.add_bob()
    while "activate-" not in (draft := fleet.draft("upgrade", renamed)).name:
        fleet.command("approve", draft, by="bob")
    fleet.command("approve", fleet.draft("allow", entry), by="bob")
    fleet.settle()
    fleet.confirm(bug(OTHER))
    while "activate-" not in (draft := fleet.draft("upgrade", renamed)).name:
        fleet.command("approve", draft, by="bob")
    fleet.command("approve", draft, by="bob")
    fleet.settle()
    expect(host.blocks(bug(OTHER)), "a signature that was allowed again is carried over")
    expect(host.blocks(bug(KNOWN)) and not host.blocks(bug(WRONG)), "so are the earlier decisions")
