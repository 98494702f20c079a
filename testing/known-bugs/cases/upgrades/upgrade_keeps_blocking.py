"""An upgrade makes a service observe-only, because it was so before it was retired and enrolled again.

Trigger: the enrolment has not brought the observation back. That of 0.2.0 never did, nor does that of a drill.
Control: the service blocks before the upgrade.
Before the fix: it blocks nothing afterwards.
"""

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import with_approvals


@fixed_bug("tools-52")
def case():
    fleet = FoundedFleet(hosts=7)
    fleet.command("drill")
    fleet.command("observe", "fresh", "on")
    fleet.command("retire", "fresh")
    fleet.command("drill")
    assert "observed" not in fleet.command("log")
    with_approvals(fleet, "upgrade", toy(name="fresh"))
    host = fleet.split()[1][0]
    wait_for(lambda: host.detect(bug(1), "fresh")[0] in (200, 202))
    expect(host.verdict(bug(1), "fresh")["verdict"] == "block", "the service still blocks after an upgrade")
