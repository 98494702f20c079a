"""An exploit that is cut to fit a build's `max_request_bytes` must keep the bugs for which it was reported.

Trigger: the new build renames the bugs. The exploits are two reads far apart, a write far from both ends, and a write
before a known attack.
Control: the known attack, which is short, is blocked, and a harmless request is not.
"""

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import wait_for
from rig.services import MOVED, ROUTE, bug, changed_toy
from rig.verdict import eventually, expect, fixed_bug

READS = [(ROUTE % it, (ROUTE % it).replace("slots[slot] = 1", "sink = slots[slot]")) for it in (1, 2)]
EXPLOITS = [
    bytes(2000) + bug(1) + bytes(8000) + bug(2) + bytes(2000),
    bytes(40_000) + bug(3) + bytes(10_000),
    bytes(4000) + bug(4) + bytes(4000) + bug(5),
]


@fixed_bug("core-32", needs=["nftables"])
def case():
    old, new = changed_toy(0, *READS), changed_toy(1, *READS, MOVED, max_request_bytes=1024)
    fleet = LabFleet(services=[old])
    host, other, *_ = fleet.split()[1]
    fleet.confirm(bug(5))
    cut([host])
    for exploit in EXPLOITS:
        wait_for(lambda exploit=exploit: host.keeps(exploit))
    fleet.command("upgrade", new)
    fleet.command("retire", "toy", "--older")
    wait_for(lambda: other.detect(bytes(2000))[0] == 413)
    heal()
    assert other.blocks(bug(5))
    expect(eventually(lambda: all(other.blocks(bug(it)) for it in range(1, 5))), "each kept bug is blocked")
    assert not other.blocks(bug(1, slot=3))
