"""A liar submits a part of an exploit as if it were whole, and the host that has all of it is down at an upgrade.

Trigger: the members get the first 64 KiB of an exploit of 300 KB, with no header, before a host detects the whole.
That host is then stopped. The new build has the bug under another name, and only for requests of over 100 KB.
Control: the exploit is blocked before the upgrade.
Before the fix: the upgrade calls the bug fixed, and its exploit gets a plain `allow`.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import MOVED, bug, changed_toy
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("outside-26")
def case():
    changes = [0], [1, ("    sink = 1;", "    if (size < 100000) return 0;"), MOVED]
    old, new = each(lambda it: changed_toy(*it, max_request_bytes=1 << 20), changes)
    fleet, attack = FoundedFleet(service=old), bug(1).ljust(300_000, b".")
    detector, liar, other, *_ = fleet.split()[1]
    wait_for(lambda: liar.keeps(attack[: 64 << 10]))
    wait_for(lambda: detector.check(attack).get("entry"))
    wait_for(lambda: detector.detect(attack)[0] == 200)
    wait_for(lambda: other.blocks(attack))

    detector.stop()
    fleet.command("upgrade", new)
    fleet.settle()
    assert other.verdict(attack[: 64 << 10]) == {"verdict": "allow"}, "what the new build handles is allowed"
    expect(other.verdict(attack, report=True)["verdict"] != "allow", "the guard does not vouch for the exploit")
    expect(eventually(lambda: liar.blocks(attack)), "that one request gets the exploit blocked on other hosts")
