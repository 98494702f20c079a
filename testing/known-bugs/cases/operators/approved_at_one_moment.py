"""Two operators who approve one draft at the same moment both report its one entry as their own.

Trigger: Bob and Carol approve each of six drafts together.
Control: each draft gets one entry, with the approval of one of them.
Before the fix: the other's command succeeds too.
"""

from rig.fleet import FoundedFleet
from rig.program import each
from rig.verdict import expect, fixed_bug


def tells_the_truth(fleet, switch):
    draft, names = fleet.draft("observe", "toy", switch), ["bob", "carol"]
    done = dict(zip(names, each(lambda name: fleet.attempt("approve", draft, by=name), names), strict=True))
    entry = fleet.query("log")["entries"][-1]
    assert done.pop(entry["operators"][1]).returncode == 0
    (other,) = done.values()
    return other.returncode == 1


@fixed_bug("K34")
def case():
    fleet = FoundedFleet(hosts=7)
    fleet.add_operator("carol")
    fleet.add_bob()
    expect(all(tells_the_truth(fleet, it) for it in ["on", "off"] * 3), "only the approval in the log succeeds")
