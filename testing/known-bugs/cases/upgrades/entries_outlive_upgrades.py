"""After an upgrade, `cordon revoke` and `cordon allow` refuse the entry numbers that the upgrade has just printed.

Trigger: two upgrades carry one signature and one revocation over.
The first also fixes a third bug, and the second moves the others.
Control: the first bug is still blocked afterwards, and the second is not.
Before the fix: all three entries are refused.
"""

from rig.fleet import FoundedFleet
from rig.program import each
from rig.services import COSTLY, MOVED, bug, changed_toy, fixing
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("operator-57")
def case():
    first, *later = each(lambda it: changed_toy(*it), [[0], [1, fixing(3)], [2, fixing(3), MOVED]])
    fleet = FoundedFleet(service=first)
    host = fleet.split()[1][0]
    kept, revoked, fixed = (fleet.confirm(bug(number)) for number in (1, 2, 3))
    fleet.command("revoke", revoked)
    for build in later:
        fleet.command("upgrade", build)
    fleet.settle()
    assert host.blocks(bug(1)) and not host.blocks(bug(2))

    def succeeds(*words):
        done = fleet.attempt(*words)
        fleet.settle()
        return done.returncode == 0

    def is_replayed():
        return host.verdict(COSTLY) != {"verdict": "allow"}

    expect(succeeds("revoke", kept) and not host.blocks(bug(1)), "`revoke` follows its signature")
    expect(is_replayed(), "a signature that looks fixed keeps the guard on")
    expect(succeeds("revoke", fixed) and not is_replayed(), "until an operator names it")
    expect(succeeds("allow", revoked) and eventually(lambda: host.keeps(bug(2))), "`allow` follows its revocation")
