"""Every input that a host calls kept must protect a build that is added while the host is cut off.

Trigger: the new build renames the bugs, and withstands short overruns. The host is given a long overrun of a bug
that the fleet has confirmed meanwhile, and a short and then a long one of another. It restarts before the cut ends.
Control: the short overrun gets its signature on the old build.
"""

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import each, wait_for
from rig.services import MOVED, bug, changed_toy
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("core-4", "core-11", "record-1", needs=["nftables"])
def case():
    old, new = changed_toy(0), changed_toy(1, ("slot >= 16", "slot >= 20"), MOVED)
    fleet = LabFleet(services=[old])
    host, other, *_ = fleet.split()[1]
    cut([host])
    wait_for(lambda: other.detect(bug(1))[1].get("entry"))
    fleet.command("upgrade", new)
    each(lambda it: wait_for(lambda: host.keeps(it)), [bug(1, 24), bug(2)])
    wait_for(lambda: host.keeps(bug(2, 24)))
    host.kill()
    host.start()
    heal()
    wait_for(lambda: sum("bug" in entry for entry in other.log()) >= 2)
    expect(eventually(lambda: other.blocks(bug(1, 24))), "an entry that the host had missed does not settle its input")
    expect(eventually(lambda: other.blocks(bug(2, 24))), "the second input for a bug is kept too")
