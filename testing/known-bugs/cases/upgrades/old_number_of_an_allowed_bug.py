"""`revoke` refuses a number that its bug had before it was allowed and signed again.

Trigger: one bug is allowed and signed again on its build. Another is barred by an import and allowed, and then signed
after a second enrolment that renames it.
Control: each revocation leaves the other bug blocked, and a bar whose bug has no signature is still refused.
Before the fix: both numbers are refused, and both bugs stay blocked.
"""

from rig.fleet import FoundedFleet
from rig.program import each
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign, with_approvals

A, B = map(overrun, "AB")


@fixed_bug("tools-411")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "AB")])
    lost = FoundedFleet(hosts=7, service=old)
    lost.command("revoke", sign(lost, A))
    lost.command("audit", "--export", "export")
    lost.stop()

    fleet = FoundedFleet(hosts=7, service=old)
    host = fleet.hosts[0]
    with_approvals(fleet, "import", "export")
    (bar,) = (it["index"] for it in host.log() if it["kind"] == "bar")
    for words in ["allow", bar], ["retire", "app"], ["enrol", new]:
        with_approvals(fleet, *words)
    entry = sign(fleet, B)
    assert fleet.attempt("revoke", bar).returncode == 1
    for command in "revoke", "allow":
        with_approvals(fleet, command, entry)
    for request in A, B:
        sign(fleet, request)

    def blocked_after_revoking(number):
        fleet.attempt("revoke", number)
        fleet.settle()
        return [it for it in (A, B) if host.verdict(it)["verdict"] == "block"]

    blocked = blocked_after_revoking(bar)
    assert B in blocked
    expect(A not in blocked, "the bar's number names its bug")
    expect(B not in blocked_after_revoking(entry), "the earlier signature's number names its bug")
