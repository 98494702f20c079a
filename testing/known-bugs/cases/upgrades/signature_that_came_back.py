"""A second enrolment drops a signature in force, if its bug was once allowed on a later build.

Trigger: the bug is revoked and allowed during a roll-out, which is rolled back. It is then signed again.
Control: it is blocked before the retirement.
Before the fix: `cordon enrol` succeeds, and guards allow the exploit.
"""

from rig.fleet import FoundedFleet
from rig.program import each
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign, with_approvals


@fixed_bug("tools-36")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "A")])
    fleet = FoundedFleet(hosts=7, service=old)
    entry = sign(fleet, overrun("A"))
    for words in ["upgrade", new], ["revoke", entry], ["allow", entry], ["upgrade", old], ["retire", "app", "--older"]:
        with_approvals(fleet, *words)
    entry = sign(fleet, overrun("A"))
    with_approvals(fleet, "retire", "app")
    expect(entry in fleet.query("enrol", old)["carried"], "the signature is carried over")
    fleet.settle()
    expect(fleet.hosts[0].blocks(overrun("A")), "its exploit is blocked")
