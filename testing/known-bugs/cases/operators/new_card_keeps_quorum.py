"""`cordon host update --card` takes the vote of a member that the committee needs.

Trigger: one member of four is down, and another is given a card whose keys it does not have.
Control: the command goes on once the first member is back, and the committee then still works.
Before the fix: it succeeds at once, and leaves two members that can vote, so no command can undo it.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK, cordon, spawn, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-47")
def case():
    fleet = FoundedFleet()
    down, member, *_ = fleet.split()[0]
    (WORK / "card").write_text(cordon("keygen", "host", WORK / "other-keys"))
    down.kill()
    update = spawn("host", "update", member.name, "--card", WORK / "card", "--config", fleet.config)
    wait_for(lambda: "waiting:" in update.said() or update.poll() is not None)
    say(update.said())
    expect(update.poll() is None, "a member's keys are not changed while its vote is needed")
    if update.poll() is None:
        down.start()
        assert update.wait() == 0, update.said()
        member.kill()
        fleet.confirm(bug(1))
