"""With a threshold of two, the holder of one key chooses among the outcomes of `cordon rotate`.

The ledger's tests show that the drafter cannot compute the outcome. This case shows that one draft has only one.
Trigger: copies of one fleet of 20 take the same draft, which is approved by Bob twice, and by Carol.
Control: another draft seats another committee, and Carol can approve a draft that names her.
Before the fix: Carol's approval of the first draft seats another committee than Bob's.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.host import Host
from rig.program import WORK, each, summary, wait_for
from rig.verdict import expect, fixed_bug, say


def committee_after(fleet, draft, approver):
    """Starts the fleet from its saved copy, and has the draft approved. Returns None if that is refused."""
    fleet.stop()
    shutil.rmtree(fleet.folder)
    shutil.copytree(WORK / "saved", fleet.folder)
    each(Host.start, fleet.hosts)
    fleet.settle()
    (WORK / "draft").write_bytes(draft)
    if (done := fleet.attempt("approve", WORK / "draft", by=approver)).returncode:
        assert "can approve that command" in done.stderr, summary(done)
        return None
    wait_for(lambda: fleet.hosts[0].status().get("epoch") == 1)
    say(f"{approver} approved, and the committee is", seats := sorted(fleet.hosts[0].status()["committee"]))
    return seats


@fixed_bug("operator-10", alone=True)
def case():
    fleet = FoundedFleet(hosts=20)
    fleet.add_operator("bob")
    fleet.add_operator("carol")
    fleet.command("operator", "threshold", 2)
    one = fleet.draft("rotate").read_bytes()
    fleet.settle()
    each(Host.stop, fleet.hosts)
    shutil.copytree(fleet.folder, WORK / "saved", ignore=shutil.ignore_patterns("*.sock"))
    first = committee_after(fleet, one, "bob")
    assert first and committee_after(fleet, one, "bob") == first
    expect(committee_after(fleet, one, "carol") in (None, first), "a draft has one outcome, whoever has seen it")
    another = fleet.draft("rotate", "--with", "carol").read_bytes()
    assert committee_after(fleet, another, "carol") not in (None, first)
