"""Each bug of a kept exploit needs a signature, even if they do not fit a new `max_request_bytes` together.

Trigger: the new build renames the bugs, and takes 1,024 bytes.
Bug 2 needs 800 bytes before it, and bug 1 as many after.
Control: one of the two is blocked, and a harmless request is not.
"""

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import wait_for
from rig.services import MOVED, ROUTE, bug, changed_toy
from rig.verdict import eventually, expect, fixed_bug

CHANGES = [
    *[(ROUTE % it, (ROUTE % it).replace("slots[slot] = 1", "sink = slots[slot]")) for it in (1, 2)],
    ("size_t size) {", "size_t size) { size_t total = size;"),
    ("data[0] == 'R'", "data[0] == 'R' && (number != 1 || size > 800) && (number != 2 || total - size > 800)"),
]


@fixed_bug("core-32", needs=["nftables"])
def case():
    old, new = changed_toy(0, *CHANGES), changed_toy(1, *CHANGES, MOVED, max_request_bytes=1024)
    attacks = [bytes(2000) + bug(2), bug(1) + bytes(2000)]
    fleet = LabFleet(services=[old])
    host, other, *_ = fleet.split()[1]
    cut([host])
    wait_for(lambda: host.keeps(b"".join(attacks)))
    fleet.command("upgrade", new)
    fleet.command("retire", "toy", "--older")
    wait_for(lambda: other.detect(bytes(2000))[0] == 413)
    heal()
    wait_for(lambda: any(map(other.blocks, attacks)))
    expect(eventually(lambda: all(map(other.blocks, attacks))), "each kept bug is blocked")
    assert not other.blocks(bug(1, slot=3) + bytes(2000))
