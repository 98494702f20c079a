"""Starved members make a large exploit cross the network many more times.

Trigger: each of seven members runs for 1 ms, and is then stopped for 300 ms. The exploit has 4 MB.
Control: a short exploit is confirmed under that load.
Expected failure: the large one costs over 24 times its size in traffic. Version 0.2.0 needs about 15.
"""

import re
import signal
import time
from pathlib import Path

from rig.fleet import FoundedFleet
from rig.lengths import CHECKS_LENGTH, untrimmable_bug
from rig.program import background, within
from rig.services import changed_toy
from rig.verdict import expect, fixed_bug, say

SIZE = 4_000_000


def starve(host):
    while True:
        host.signal(signal.SIGSTOP)
        time.sleep(0.3)
        host.signal(signal.SIGCONT)
        time.sleep(0.001)


def bytes_carried():
    return int(re.search(r"lo:\s*(\d+)", Path("/proc/net/dev").read_text())[1])


@fixed_bug("stress-32", alone=True)
def case():
    fleet = FoundedFleet(hosts=16, committee=7, service=changed_toy(0, CHECKS_LENGTH, max_request_bytes=4 << 20))
    members, (detector, *_) = fleet.split()
    fleet.confirm(untrimmable_bug(0, 8))
    for member in members:
        background(starve, member)

    def is_confirmed(number, size):
        detector.detect(untrimmable_bug(number, size))
        return within(80, lambda: detector.blocks(untrimmable_bug(number, 8)), 0.2)

    assert is_confirmed(1, 8)
    before = bytes_carried()
    assert is_confirmed(2, SIZE)
    copies = (bytes_carried() - before) / SIZE
    say(f"{copies:.0f} copies were sent")
    expect(copies <= 24, "the large exploit costs at most 24 copies")
