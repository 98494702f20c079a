"""One flipped bit in `keys/anchors` keeps a host with an empty `data` from ever catching up.

Trigger: the bit is in the hash of the anchor's committee.
Control: the same host catches up from an empty `data` before the bit is flipped.
Before the fix: it stays `catching_up`, and its log does not name the file.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug

IN_THE_LAST_HASH = -20


@fixed_bug("record-133")
def case():
    fleet = FoundedFleet(flags=["--checkpoint-every", "4"])
    for number in range(12):
        fleet.confirm(bug(number))
    host = fleet.split()[1][0]
    file = host.keys / "anchors"
    wait_for(file.exists)

    def start_empty(flip):
        host.stop()
        anchors = bytearray(file.read_bytes())
        anchors[IN_THE_LAST_HASH] ^= flip
        file.write_bytes(anchors)
        shutil.rmtree(host.data)
        host.start()

    start_empty(flip=0)
    wait_for(host.is_ready)
    start_empty(flip=1)
    expect(eventually(lambda: host.is_ready() or "anchors" in host.said()), "it catches up, or names the damaged file")
