"""After the end of the log is given up, an override of a lost entry lifts whichever signature gets that number.

Trigger: a host overrides bug 1's entry, which is then lost. Bug 2 is confirmed next.
Control: another host blocks bug 2, and the overriding host blocks bug 3.
Without the fix: the overriding host allows bug 2, which no operator has lifted.
"""

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import cordon
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import sign


@fixed_bug("tools-134")
def case():
    fleet = FoundedFleet(hosts=7)
    host, other = fleet.hosts[:2]
    while_stopped(fleet, back_up)
    cordon("override", "--config", host.config, "--entry", fleet.confirm(bug(1)))
    while_stopped(fleet, restore)

    sign(fleet, bug(2))
    fleet.confirm(bug(3))
    assert other.verdict(bug(2))["verdict"] == "block"
    expect(host.verdict(bug(2))["verdict"] == "block", "a bug that nobody has overridden is blocked")
