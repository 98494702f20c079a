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
    """Returns how many signatures the service then has in force, and how many are revoked."""
    fleet.command("upgrade", build)
    fleet.settle()
    service = fleet.query("status")["services"][0]
    return service["signatures"], service["revoked"]


@fixed_bug("operator-2", "operator-11")
def case():
    changes = [0], [1], [2, fixing(KNOWN), fixing(WRONG)], [3, (f"route{KNOWN}", "first"), (f"route{OTHER}", "last")]
    first, same, fixed, renamed = each(lambda it: changed_toy(*it), changes)
    fleet = FoundedFleet(service=first)
    host = fleet.split()[1][0]
    fleet.confirm(bug(KNOWN))
    # The guard reports only the first fault of a request.
    host.check(bug(WRONG) + bug(SECRET), report=True)
    fleet.command("revoke", wait_for(lambda: host.check(bug(WRONG)).get("entry")))
    expect(upgrade(fleet, same) == (1, 1), "an upgrade revokes nothing else")

    upgrade(fleet, fixed)
    assert not host.blocks(bug(KNOWN))
    expect(upgrade(fleet, first) == (1, 1), "a rollback has the signature and the revocation")

    entry = fleet.confirm(bug(OTHER))
    fleet.command("revoke", entry)
    fleet.add_bob()
    fleet.draft("upgrade", renamed)
    fleet.command("approve", fleet.draft("allow", entry), by="bob")
    fleet.settle()
    fleet.confirm(bug(OTHER))
    while fleet.attempt("upgrade", renamed).returncode:
        fleet.command("approve", fleet.draft("upgrade", renamed), by="bob")
    fleet.settle()
    expect(host.blocks(bug(OTHER)), "a signature that was allowed again is carried over")
    expect(host.blocks(bug(KNOWN)) and not host.blocks(bug(WRONG)), "so are the earlier decisions")
