"""After a second enrolment that brought back a revocation, `cordon status` calls the next upgrade unfinished.

Trigger: a service with a revoked signature is retired, enrolled again, and upgraded.
Control: the same steps leave no gap while the signature is in force.
Before the fix: the status is NOT FULLY PROTECTED, and asks for an upgrade to the older build.
"""

from rig.fleet import FoundedFleet
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug, say


@fixed_bug("tools-280")
def case():
    old, new = toy(bugs=4), toy(1, bugs=4)
    fleet = FoundedFleet(service=old)
    fleet.confirm(bug(1))

    def is_unfinished():
        for words in ("retire", "toy"), ("enrol", old), ("upgrade", new):
            fleet.command(*words)
        fleet.settle()
        say(status := fleet.attempt("status").stdout)
        return "unfinished" in status

    assert not is_unfinished()
    fleet.command("revoke", fleet.confirm(bug(2)))
    expect(not is_unfinished(), "an upgrade that succeeded is not called unfinished")
