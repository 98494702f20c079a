"""An override does not cover another entry of its bug.

Trigger: one bug is revoked, allowed and signed again. Another is detected during a roll-out, so it has two entries.
Control: each override lifts the entry that it names, and the first bug's new entry.
Expected failure: the host's server of the older build goes on blocking the second.
"""

from rig.fleet import FoundedFleet
from rig.program import cordon, each
from rig.verdict import expect, open_bug
from rig.versions import app, linked_server, overrun, sign, with_approvals


@open_bug("tools-29")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "B")])
    fleet = FoundedFleet(hosts=7, service=old)
    host = fleet.hosts[0]
    with_approvals(fleet, "upgrade", new)
    first, second = (sign(fleet, overrun(bug)) for bug in "AB")
    fleet.command("status", "--wait", 4)
    cordon("override", "--config", host.config, "--entry", first, "--entry", second)
    assert all("would_block" in host.verdict(overrun(bug)) for bug in "AB")
    expect(linked_server(host, old).serves(overrun("B")), "it covers the bug on every build")
    for command in "revoke", "allow":
        with_approvals(fleet, command, first)
    sign(fleet, overrun("A"))
    assert host.verdict(overrun("A"))["verdict"] != "block", "it lasts until it is cleared"
    assert linked_server(host, new).serves(overrun("A"))
