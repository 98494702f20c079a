"""A detector's capture must neither bring back a signature that was revoked on a later build, nor stop an upgrade for it.

Trigger: a liar submits a part of an exploit first, and a correct host then detects the whole. The signature is carried over
one upgrade, and is then revoked. The next build has the bug only for the whole exploit.
Control: another signature, which is not revoked, is carried over both upgrades.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import MOVED, bug, changed_toy
from rig.verdict import expect, fixed_bug


@fixed_bug("outside-26")
def case():
    changes = [0], [1], [2, ("    sink = 2;", "    if (size > 4 && size < 100000) return 0;"), MOVED]
    old, same, new = each(lambda it: changed_toy(*it, max_request_bytes=1 << 20), changes)
    fleet, revoked, control = FoundedFleet(service=old), bug(1).ljust(300_000, b"."), bug(2)
    _liar, host, other, *_ = fleet.split()[1]
    fleet.confirm(revoked[: 64 << 10])
    fleet.confirm(control)
    wait_for(lambda: host.detect(revoked)[0] == 200)
    fleet.command("upgrade", same)
    fleet.settle()
    fleet.command("revoke", other.check(revoked)["entry"])
    fleet.command("upgrade", new)
    fleet.settle()
    assert other.blocks(control)
    expect(not other.blocks(revoked), "the signature stays revoked")
