"""`cordon approve` says to make a command again that took effect while it waited for the members.

Trigger: Carol's approval of a member's move waits because another is down. Bob approves the same draft with `--force`.
Control: Bob's approval takes effect, and Carol's then fails.
Before the fix: she is told to make the command again.
"""

from rig.fleet import FoundedFleet
from rig.program import spawn, wait_for
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-46")
def case():
    fleet = FoundedFleet()
    mover, down, *_ = fleet.split()[0]
    fleet.add_operator("carol")
    fleet.add_bob()
    draft = fleet.draft("host", "update", mover.name, "--address", f"{fleet.ip}:7500")
    down.kill()
    carol = spawn("approve", draft, "--config", fleet.folder / "carol.toml")
    wait_for(lambda: "waiting:" in carol.said())
    fleet.command("approve", draft, "--force", by="bob")
    down.start()
    assert carol.wait() != 0
    say(carol.said())
    expect("has taken effect already" in carol.said(), "the second approver is told that the command took effect")
