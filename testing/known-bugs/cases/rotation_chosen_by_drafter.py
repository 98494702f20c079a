"""With a threshold of two, whoever drafts `cordon rotate` supplies all its randomness, and so can choose the committee.

A thief with one key can try drafts offline until one seats its own hosts. This case shows what makes that possible.
Trigger: two copies of one fleet of 20 take the same draft, each approved by a different operator.
Control: a third copy takes another draft, and seats another committee.
Before the fix: the first two seat the same four hosts, so the approver added nothing.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.host import Host
from rig.program import WORK, each, wait_for
from rig.verdict import expect, fixed_bug, say


def committee_after(fleet, draft, approver):
    """Starts the fleet from its saved copy, and has the draft approved."""
    fleet.stop()
    shutil.rmtree(fleet.folder)
    shutil.copytree(WORK / "saved", fleet.folder)
    each(Host.start, fleet.hosts)
    fleet.settle()
    (WORK / "draft").write_bytes(draft)
    fleet.command("approve", WORK / "draft", by=approver)
    wait_for(lambda: fleet.hosts[0].status().get("epoch") == 1)
    say(f"{approver} approved, and the committee is", seats := sorted(fleet.hosts[0].status()["committee"]))
    return seats


@fixed_bug("operator-10")
def case():
    fleet = FoundedFleet(hosts=20)
    fleet.add_operator("carol")
    fleet.add_bob()
    one, another = (fleet.draft("rotate").read_bytes() for _ in range(2))
    each(Host.stop, fleet.hosts)
    shutil.copytree(fleet.folder, WORK / "saved", ignore=shutil.ignore_patterns("*.sock"))
    first = committee_after(fleet, one, "bob")
    assert committee_after(fleet, another, "bob") != first
    expect(committee_after(fleet, one, "carol") != first, "the drafter alone does not determine the committee")
