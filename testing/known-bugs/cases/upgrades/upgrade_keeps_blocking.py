"""An upgrade makes a service observe-only, because it was so before it was retired and enrolled again.

Trigger: the enrolment has not brought the observation back. That of 0.2.0 never did, and here nobody approves it.
The fleet is one that 0.2.0 founded, where that takes a command of its own.
Control: the service blocks before the upgrade.
Before the fix: it blocks nothing afterwards.
"""

from rig.fleet import ReleasedFleet
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import with_approvals


@fixed_bug("tools-52")
def case():
    fleet = ReleasedFleet(toy())
    with_approvals(fleet, "observe", "toy", "on")
    with_approvals(fleet, "retire", "toy")
    fleet.attempt("approve", fleet.draft("enrol", fleet.service), by="bob")
    fleet.settle()
    fleet.confirm(bug(1))
    assert fleet.hosts[0].verdict(bug(1))["verdict"] == "block"
    with_approvals(fleet, "upgrade", toy(1))
    expect(fleet.hosts[0].verdict(bug(1))["verdict"] == "block", "the service still blocks after an upgrade")
