"""An override stops working once its bug is revoked, allowed and signed again.

Trigger: one host's override is given by the command, and another's is a file as 0.2.0 wrote it.
Control: a third host blocks the bug, and so does each of the two once its override is cleared.
Without the fix: both hosts block the bug again.
"""

from rig.fleet import FoundedFleet
from rig.program import cordon
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import sign, with_approvals


@fixed_bug("tools-29")
def case():
    fleet = FoundedFleet(hosts=7)
    given, older, other = fleet.split()[1][:3]
    entry = fleet.confirm(bug(1))
    cordon("override", "--config", given.config, "--entry", entry)
    fleet.settle()
    older.stop()
    text = f"everything = false\nservices = []\nentries = [{entry}]\n"
    (older.keys / "override.toml").write_text(text)
    older.start()
    fleet.settle()
    for command in "revoke", "allow":
        with_approvals(fleet, command, entry)
    sign(fleet, bug(1))
    given.restart()
    fleet.settle()
    fleet.confirm(bug(2))
    assert other.blocks(bug(1))
    for host in given, older:
        lines = (host.keys / "override.toml").read_text().splitlines(keepends=True)
        assert "".join(it for it in lines if not it.startswith("#cordon ")) == text
        expect("would_block" in host.verdict(bug(1)), f"the override of {host.name} lasts until it is cleared")
        cordon("override", "--config", host.config, "--clear")
        assert host.blocks(bug(1))
