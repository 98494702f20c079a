"""A member forgets a vote that 0.2.0 noted, if this version had written `keys/last-vote` before.

Trigger: the note keeps its earlier end, as it does when 0.2.0 writes it. The member then loses its data.
Control: with the note as this version writes it, the member sits that height out.
Before the fix: it takes part again in the height at which it has precommitted.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug

VOTE_BYTES = 48


@fixed_bug("core-131")
def case():
    fleet = FoundedFleet()
    fleet.confirm(bug(1))
    members, (detector, *_) = fleet.split()
    member = next(it for it in members if (it.keys / "last-vote").exists())
    note = member.keys / "last-vote"
    earlier = wait_for(note.read_bytes)
    # The others cannot note a precommit, so the next block stays under way.
    for other in members:
        if other is not member:
            (other.keys / "last-vote").unlink(missing_ok=True)
            (other.keys / "last-vote").mkdir()
    wait_for(lambda: detector.keeps(bug(2)))
    wait_for(lambda: note.read_bytes()[0] > earlier[0])

    def start_without_data(end):
        member.kill()
        shutil.rmtree(member.data)
        if end:
            note.write_bytes(note.read_bytes()[:VOTE_BYTES].ljust(VOTE_BYTES, b"\0") + end)
        member.start()

    def sits_out():
        return member.status().get("paused_because") == "vote_lost"

    start_without_data(end=None)
    wait_for(sits_out)
    start_without_data(end=earlier[VOTE_BYTES:] or bytes(32))
    expect(eventually(sits_out), "the member sits out the height of its forgotten precommit")
