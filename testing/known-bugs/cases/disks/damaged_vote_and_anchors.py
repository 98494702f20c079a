"""Damage to `keys/last-vote` or `keys/anchors` is not believed.

Trigger: the height in a member's note of its vote becomes the next one. That in a wiped host's anchor grows by 64.
Control: both are ready before, and the wiped host is afterwards.
Before the fix: the member does not vote.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug

ANCHOR_BYTES = 35


def flip(file, at, bits):
    contents = bytearray(file.read_bytes())
    contents[at] ^= bits
    file.write_bytes(contents)


@fixed_bug("core-111")
def case():
    fleet = FoundedFleet(flags=["--checkpoint-every", 2])
    members, (host, *_) = fleet.split()
    for number in 1, 2, 3:
        fleet.confirm(bug(number))
    wait_for((host.keys / "anchors").exists)
    member = next(it for it in members if (it.keys / "last-vote").exists())
    fleet.settle()
    height = member.height()
    for victim in member, host:
        wait_for(victim.is_ready)
        victim.stop()
    note = member.keys / "last-vote"
    flip(note, 0, note.read_bytes()[0] ^ (height + 1))
    flip(host.keys / "anchors", -ANCHOR_BYTES, 64)
    shutil.rmtree(host.data)
    member.start()
    host.start()
    expect(eventually(lambda: member.is_ready() and not member.status().get("paused_because")), "the member votes")
    wait_for(host.is_ready)
