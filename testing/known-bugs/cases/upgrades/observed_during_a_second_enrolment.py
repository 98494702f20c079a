"""What a retired service only observed is blocked while its second enrolment waits for an approval.

Trigger: two operators approve only the enrolment's first command, and detectors then meet the requests.
Control: an enforced signature blocks, then and at the end, and a revoked one can be allowed again.
Before the fix: observations of an entry, of new signatures and of the whole service are all missing.
"""

from rig.fleet import FoundedFleet
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import sign, with_approvals


@fixed_bug("record-138")
def case():
    fleet = FoundedFleet(hosts=7, service=toy(bugs=5))
    sign(fleet, bug(1))
    fleet.command("observe", "toy", "on", "--entry", sign(fleet, bug(2)))
    fleet.command("revoke", revoked := sign(fleet, bug(4)))
    with_approvals(fleet, "observe", "toy", "on", "--new")
    sign(fleet, bug(3))
    fleet.add_bob()

    def begin_again():
        with_approvals(fleet, "retire", "toy")
        fleet.attempt("approve", fleet.draft("enrol", fleet.service), by="bob")
        fleet.settle()

    def blocks(number):
        sign(fleet, bug(number))
        return fleet.hosts[0].verdict(bug(number))["verdict"] == "block"

    begin_again()
    assert blocks(1)
    expect(not blocks(2), "an observed entry stays observed")
    expect(not blocks(3), "a signature that was observed as a new one stays observed")
    for words in ["enrol", fleet.service], ["observe", "toy", "off", "--new"], ["allow", revoked]:
        with_approvals(fleet, *words)
    assert [blocks(it) for it in (1, 2, 4)] == [True, False, True]
    expect(blocks(3), "it still counts as new")

    with_approvals(fleet, "observe", "toy", "on")
    begin_again()
    expect(not blocks(1), "an observed service stays observed")
