"""In a fleet that 0.2.0 founded, what a second enrolment carries over outweighs the decisions of a lost end.

Trigger: a bug and all new signatures are observed. The lost end enforces both. After the loss the service is retired
and enrolled, which gives both observations again, and the export is imported. The operator gives the commands that
it prints for that bug and for new signatures.
Control: an observation that an operator gives after the loss still holds.
Before the fix: the import succeeds, while the bug and every new one are only observed.
"""

import shutil

from rig.fleet import ReleasedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import conflicts, sign, with_approvals


@fixed_bug("tools-412")
def case():
    fleet = ReleasedFleet(toy(bugs=4))

    def give(*commands):
        for command in commands:
            with_approvals(fleet, *command.split())

    give("operator threshold 1")
    first, second = (sign(fleet, bug(number)) for number in (1, 2))
    give(f"observe toy on --entry {first}", f"observe toy on --entry {second}", "observe toy on --new")
    while_stopped(fleet, back_up)
    give(f"observe toy off --entry {first}", f"observe toy off --entry {second}", "observe toy off --new")
    give("audit --export export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache")

    give("retire toy", f"enrol {fleet.service}")
    give(f"observe toy off --entry {second}", f"observe toy on --entry {second}")
    # The import names all three observations. The operator follows the export but for the one just given.
    ((for_new,), (for_first,), _) = conflicts(fleet, "export")
    assert all(fleet.hosts[0].verdict(bug(it))["verdict"] != "block" for it in (1, 2))
    give(" ".join(for_new), " ".join(for_first))
    assert len(conflicts(fleet, "export")) == 1
    sign(fleet, bug(3))
    blocked = [it for it in (1, 2, 3) if fleet.hosts[0].verdict(bug(it))["verdict"] == "block"]
    assert 2 not in blocked
    expect(1 in blocked, "the lost end of the bug's observation holds")
    expect(3 in blocked, "the lost `off --new` holds")
