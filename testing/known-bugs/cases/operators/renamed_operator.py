"""A founding operator who is removed, and added again under another name, can give no command.

Trigger: the same key gets a new name, and so a new number.
Control: she could give the command before, and the other operator still can.
Before the fix: she is told that no host answers.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK, cordon, summary, wait_for
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-21")
def case():
    fleet = FoundedFleet()
    fleet.add_bob(threshold=1)
    fleet.command("operator", "list")
    (WORK / "card").write_text(cordon("keygen", "operator", fleet.folder / "alice.key"))
    fleet.command("operator", "remove", "alice", by="bob")
    fleet.command("operator", "add", "alice.smith", "--card", WORK / "card", by="bob")
    fleet.settle()
    wait_for(lambda: "alice.smith" in fleet.command("operator", "list", by="bob"))
    done = fleet.attempt("operator", "list")
    say(summary(done))
    expect(done.returncode == 0, "a renamed operator can give a command")
