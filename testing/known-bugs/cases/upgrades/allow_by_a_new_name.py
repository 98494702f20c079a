"""`cordon allow` refuses the name that an upgrade has printed for a revoked bug, and that of a bar.

Trigger: two bugs are revoked, and an upgrade renames them. A second enrolment then turns one into a bar.
Control: a name that no bug has is refused, and a bug stays revoked until it is named.
Before the fix: the command says that it knows no such bug.
"""

import re

from rig.fleet import FoundedFleet
from rig.program import each
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign, with_approvals

A, B = map(overrun, "AB")


@fixed_bug("tools-440")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "AB")])
    fleet = FoundedFleet(hosts=7, service=old)
    for request in A, B:
        fleet.command("revoke", sign(fleet, request))
    a, b = re.findall(r"stays revoked, now as bug (\w+)", fleet.command("upgrade", new))

    def is_allowed_by(name, request):
        fleet.settle()
        assert fleet.hosts[0].detect(request)[1]["status"] == "revoked"
        return fleet.attempt("allow", name).returncode == 0 and sign(fleet, request)

    expect(is_allowed_by(f"app/{a}", A), "the name that the upgrade printed is taken")
    with_approvals(fleet, "retire", "app")
    with_approvals(fleet, "enrol", new)
    assert b in fleet.command("log")
    # The log keeps its link to entry 3, which was the second bug, under this name.
    assert fleet.attempt("allow", "fcffffffffff").returncode == 1
    expect(is_allowed_by(b, B), "so is the name that the log shows for a bar")
