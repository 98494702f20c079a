"""`cordon status` says that the fleet can confirm when too few hosts are left to report.

Trigger: one ordinary host is down in the smallest fleet that set-up accepts, which leaves only f of them.
Control: with every host up, an attack is confirmed and the fleet is healthy. With that one down, an attack is not.
Before the fix: `cordon status --tolerate 1` exits with 0.
"""

from rig.fleet import FoundedFleet
from rig.program import wait_for, within
from rig.services import bug
from rig.verdict import GLANCE, expect, never, fixed_bug


@fixed_bug("outside-10")
def case():
    fleet = FoundedFleet(hosts=6)
    (member, *_), (down, detector) = fleet.split()
    fleet.confirm(bug(1))
    wait_for(lambda: fleet.attempt("status").returncode == 0)
    down.kill()
    is_honest = never(lambda: fleet.attempt("status", "--tolerate", 1).returncode == 0)
    detector.detect(bug(2))
    assert not within(GLANCE, lambda: member.blocks(bug(2)))
    expect(is_honest, "a fleet that can confirm nothing is not called healthy")
