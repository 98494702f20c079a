"""One ordinary host stops a rollback, with an exploit that would stay blocked.

Trigger: a bug gets a signature on each of two builds, and neither's evidence trips the other build. A liar has kept a
variant that trips both. The service is rolled back, so the first build's signature is carried over.
Control: the variant is blocked before the rollback and after it.
Before the fix: the rollback needs `--force`.
"""

from rig.fleet import FoundedFleet
from rig.program import each, summary, wait_for
from rig.services import bug, changed_toy
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-54")
def case():
    first, second, variant = (bug(1).ljust(size, b".") for size in (4, 8, 12))
    changes = [0, ("    sink = 0;", "    if (size == 8) return 0;")], [1, ("    sink = 1;", "    if (size == 4) return 0;")]
    old, new = each(lambda it: changed_toy(*it), changes)
    fleet = FoundedFleet(service=old)
    _detector, liar, other, *_ = fleet.split()[1]
    fleet.confirm(first)
    fleet.command("upgrade", new)
    fleet.settle()
    fleet.confirm(second)
    wait_for(lambda: liar.detect(variant)[0] == 200)
    assert other.blocks(variant)
    say(summary(rollback := fleet.attempt("upgrade", old)))
    fleet.settle()
    assert other.blocks(variant)
    expect(rollback.returncode == 0 and other.blocks(first), "the rollback needs no --force")
