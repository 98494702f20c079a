"""One ordinary host makes an upgrade bring a revoked signature back.

Trigger: a signature is carried over one upgrade, and is then revoked. The next build stops its evidence. A liar has kept a
variant that trips the first build and the last, but not the one on which the signature was revoked.
Control: another signature is carried over both upgrades.
Before the fix: the variant carries the first build's signature to the last, and nothing carries its revocation.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import bug, changed_toy
from rig.verdict import expect, fixed_bug

VARIANT = bug(1).ljust(1000, b".")


@fixed_bug("operator-51")
def case():
    only_short = "    sink = 1;", "    if (size >= 1000) return 0;"
    only_long = "    sink = 2;", "    if (size == 4 && data[2] == 1) return 0;"
    old, between, new = each(lambda it: changed_toy(*it), [[0], [1, only_short], [2, only_long]])
    fleet = FoundedFleet(service=old)
    _detector, liar, other, *_ = fleet.split()[1]
    fleet.confirm(bug(1))
    fleet.confirm(bug(2))
    wait_for(lambda: liar.detect(VARIANT)[0] == 200)
    fleet.command("upgrade", between)
    fleet.settle()
    fleet.command("revoke", other.verdict(bug(1))["entry"])
    fleet.command("upgrade", new)
    fleet.settle()
    assert other.verdict(bug(2))["verdict"] == "block"
    expect(other.verdict(VARIANT)["verdict"] != "block", "the revoked signature does not come back")
