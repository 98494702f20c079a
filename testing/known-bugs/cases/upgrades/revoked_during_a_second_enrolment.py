"""A revoked signature comes back while a retired service's second enrolment waits for its next approval.

Trigger: two operators approve the enrolment, and a detector meets the request before they approve its bar.
Control: before the retirement, the same request gets no new signature.
Before the fix: every host blocks the request again.
"""

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug, never


@fixed_bug("record-138")
def case():
    fleet = FoundedFleet(service=toy(bugs=4))
    detector, other = fleet.split()[1][:2]
    fleet.command("revoke", fleet.confirm(bug(1)))
    fleet.settle()
    wait_for(lambda: detector.detect(bug(1))[1].get("status") == "revoked")
    assert not other.blocks(bug(1))
    fleet.command("retire", "toy")
    fleet.add_bob()
    fleet.attempt("approve", fleet.draft("enrol", fleet.service), by="bob")
    fleet.settle()
    expect(never(lambda: detector.detect(bug(1)) and other.blocks(bug(1))), "the revoked bug is not blocked")
