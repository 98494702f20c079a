"""An override that was given before its host had the entry ends when the bug is signed again.

Trigger: `override --force` names the next entry. That bug is signed, revoked, allowed and signed again.
Control: the override lifts the first entry, and it lasts on a host whose agent has restarted since.
Without the fix: the host whose agent kept running blocks the bug again.
"""

from rig.fleet import FoundedFleet
from rig.program import cordon
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import sign, with_approvals


@fixed_bug("tools-162")
def case():
    fleet = FoundedFleet(hosts=7)
    _, host, other = fleet.split()[1]
    entry = fleet.confirm(bug(1)) + 1
    for it in host, other:
        cordon("override", "--config", it.config, "--entry", entry, "--force")
    assert sign(fleet, bug(2)) == entry
    fleet.settle()
    assert "would_block" in host.verdict(bug(2))
    other.stop()
    other.start()
    fleet.settle()

    for command in "revoke", "allow":
        with_approvals(fleet, command, entry)
    sign(fleet, bug(2))
    fleet.confirm(bug(3))
    assert "would_block" in other.verdict(bug(2))
    expect("would_block" in host.verdict(bug(2)), "the override lasts until it is cleared")
