"""A flipped bit in `keys/last-vote` or `keys/anchors` is not believed.

Trigger: the height in a member's note of its vote grows by 64. So does that in the anchor of a wiped host.
Control: both are ready before.
Before the fix: the member does not vote, and the other host is never ready.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug

ANCHOR_BYTES = 35


def flip(file, at):
    contents = bytearray(file.read_bytes())
    contents[at] ^= 64
    file.write_bytes(contents)


@fixed_bug("core-111")
def case():
    fleet = FoundedFleet(flags=["--checkpoint-every", 2])
    members, (host, *_) = fleet.split()
    for number in 1, 2, 3:
        fleet.confirm(bug(number))
    wait_for((host.keys / "anchors").exists)
    member = next(it for it in members if (it.keys / "last-vote").exists())
    for victim in member, host:
        wait_for(victim.is_ready)
        victim.stop()
    flip(member.keys / "last-vote", 0)
    flip(host.keys / "anchors", -ANCHOR_BYTES)
    shutil.rmtree(host.data)
    member.start()
    host.start()
    expect(eventually(lambda: member.is_ready() and not member.status().get("paused_because")), "the member votes")
    expect(eventually(host.is_ready), "the other host is ready")
