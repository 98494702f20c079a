"""An upgrade that lowers `max_request_bytes` must not strand a padded exploit.

Trigger: the new build renames the bugs. One long exploit is kept across the upgrade, and another comes after it.
Control: an input that is over both builds' limits is refused.
"""

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import wait_for
from rig.services import MOVED, bug, changed_toy
from rig.verdict import eventually, expect, fixed_bug


def padded(number):
    return bytes(4000) + bug(number) + bytes(3996)


@fixed_bug("record-10", "record-12", needs=["nftables"])
def case():
    old, new = changed_toy(0), changed_toy(1, MOVED, max_request_bytes=1024)
    fleet = LabFleet(services=[old])
    host, other, *_ = fleet.split()[1]
    cut([host])
    wait_for(lambda: host.keeps(padded(1)))
    fleet.command("upgrade", new)
    heal()
    wait_for(lambda: other.detect(bytes(70_000))[0] == 413)
    expect(eventually(lambda: other.blocks(bug(1))), "the kept exploit is blocked on the new build")
    expect(eventually(lambda: other.keeps(padded(2)) and other.blocks(bug(2))), "so is the later one")
