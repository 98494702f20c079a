"""An upgrade drops the signature of an exploit that works on the new build only with the padding that was trimmed.

Trigger: a detector reports an exploit of 300 KB. The new build has the same bug, but only for requests of over 100 KB.
Control: the exploit is blocked before the upgrade, and still trips the new build.
Before the fix: the upgrade calls the bug fixed, and the exploit is allowed until it is detected again.
"""

from rig.fleet import FoundedFleet
from rig.program import each
from rig.services import MOVED, bug, changed_toy, replay
from rig.verdict import expect, fixed_bug


@fixed_bug("outside-22")
def case():
    changes = [0], [1, ("    sink = 1;", "    if (size < 100000) return 0;"), MOVED]
    old, new = each(lambda it: changed_toy(*it, max_request_bytes=1 << 20), changes)
    fleet, attack = FoundedFleet(service=old), bug(1).ljust(300_000, b".")
    fleet.confirm(attack)
    assert replay(new, attack)["faults"]
    fleet.command("upgrade", new)
    fleet.settle()
    expect(fleet.split()[1][0].blocks(attack), "the exploit stays blocked")
