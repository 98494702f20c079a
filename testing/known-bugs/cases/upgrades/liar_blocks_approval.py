"""One ordinary host keeps an upgrade from being approved, by showing an exploit only to the approver.

Trigger: commands need two operators. The new build stops a signature's evidence, but not a variant that a liar has kept.
The liar is silent while Alice drafts the upgrade, and answers while Bob checks it.
Control: the liar's host has taken the variant.
Before the fix: he cannot approve the upgrade, however often Alice drafts it.
"""

from rig.fleet import FoundedFleet
from rig.program import each, summary, wait_for
from rig.services import bug, changed_toy
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-52")
def case():
    old, new = each(lambda it: changed_toy(*it), [[0], [1, ("    sink = 1;", "    if (size == 4) return 0;")]])
    fleet = FoundedFleet(service=old)
    _detector, liar, *_ = fleet.split()[1]
    fleet.confirm(bug(1))
    wait_for(lambda: liar.detect(bug(1).ljust(1000, b"."))[0] == 200)
    fleet.add_bob()
    liar.stop()
    draft = fleet.draft("upgrade", new)
    liar.start()
    fleet.settle()
    say(summary(approval := fleet.attempt("approve", draft, by="bob")))
    expect(approval.returncode == 0, "the upgrade is approved")
