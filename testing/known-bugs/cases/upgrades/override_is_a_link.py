"""The agent replaces an `override.toml` that is a link, so later edits of its target are ignored.

Trigger: the target names an entry, whose bug the agent notes at its start. The target is then emptied.
Control: the override lifts the entry, and the agent of another host notes the bug in its plain file.
Before the fix: the signature stays lifted after a restart.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug


@fixed_bug("tools-401")
def case():
    fleet = FoundedFleet(hosts=7)
    text, target = f"entries = [{fleet.confirm(bug(1))}]\n", WORK / "managed.toml"
    linked, plain, *_ = fleet.split()[1]
    (linked.keys / "override.toml").symlink_to(target)
    for host in linked, plain:
        (host.keys / "override.toml").write_text(text)
        host.restart()
        assert "would_block" in host.verdict(bug(1))
    wait_for(lambda: "lifts" in (plain.keys / "override.toml").read_text())
    target.write_text("")
    linked.restart()
    expect(linked.verdict(bug(1))["verdict"] == "block", "the host goes by the link's target")
