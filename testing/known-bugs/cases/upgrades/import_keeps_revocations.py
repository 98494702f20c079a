"""`cordon import` puts a revoked signature in force.

Trigger: one exploit trips two bugs, and the old fleet's operator had revoked one of them.
Control: the other is blocked on the new fleet.
Before the fix: both are, and an import onto a build that lacks a bug succeeds without a word.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK
from rig.services import bug, changed_toy, fixing
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("operator-14")
def case():
    old = FoundedFleet(service=changed_toy(0))
    for attack in bug(1) + bug(2), bug(1), bug(3):
        old.confirm(attack)
    old.command("revoke", old.confirm(bug(2)))
    old.command("audit", "--export", WORK / "export")
    old.stop()

    new = FoundedFleet(service=changed_toy(1, fixing(3)))
    done = new.attempt("import", WORK / "export")
    new.settle()
    host = new.split()[1][0]
    assert host.blocks(bug(1))
    expect(not host.blocks(bug(2)), "a revoked signature is not put in force")
    is_refused = eventually(lambda: host.detect(bug(2))[1].get("status") == "revoked")
    expect(is_refused and not any(it.blocks(bug(2)) for it in new.hosts), "it stays revoked")
    expect(done.returncode and "trips nothing" in done.stdout, "a signature that was not imported is named")
