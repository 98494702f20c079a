"""An upgrade skips the start of a request that looks like a header of evidence, and calls its bug fixed.

Trigger: two exploits fill `max_request_bytes`, which once left no room for a date before them. One begins like trimmed evidence
and one like dated evidence. The new build has their bugs only for requests of that size.
Control: both are blocked before the upgrade. A build that does fix them needs no `--force`.
Before the fix: the upgrade calls both bugs fixed, and the exploits are allowed.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import MOVED, bug, changed_toy, fixing
from rig.verdict import expect, fixed_bug

LIMIT = 1024


@fixed_bug("outside-26")
def case():
    changes = [0], [1, ("    sink = 1;", f"    if (size < {LIMIT}) return 0;"), MOVED], [2, fixing(1), fixing(2)]
    old, new, mended = each(lambda it: changed_toy(*it, max_request_bytes=LIMIT), changes)
    trimmed = (b"\0cordon trimmed\n" + bytes(32) + bug(1)).ljust(LIMIT, b".")
    dated = (b"\0cordon dated 1\n" + bytes(8) + bug(2)).ljust(LIMIT, b".")
    fleet = FoundedFleet(service=old)
    host, other, *_ = fleet.split()[1]
    wait_for(lambda: host.keeps(dated))
    wait_for(lambda: host.check(trimmed, report=True).get("entry") and host.check(dated).get("entry"))
    fleet.settle()
    assert other.blocks(trimmed) and other.blocks(dated)

    upgrade = fleet.attempt("upgrade", new)
    fleet.settle()
    expect(upgrade.returncode == 0, "the upgrade carries both over without `--force`")
    expect(other.blocks(trimmed) and other.blocks(dated), "the exploits stay blocked")
    fleet.command("upgrade", mended)
