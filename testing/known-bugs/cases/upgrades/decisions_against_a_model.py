"""Operators' decisions are lost by upgrades, rollbacks, retirements and imports.

Trigger: seeded random commands, at first by one operator and then by two. Three builds give the bugs different names.
Control: the model agrees with the fleet after the first detection.
Before the fix: a guard, or a server of some enrolled build, disagrees with the model, or a command fails.
"""

from rig.model import Model
from rig.program import each
from rig.verdict import expect, fixed_bug
from rig.versions import app

ROUND = "detect detect detect revoke revoke allow observe upgrade upgrade upgrade retire_older enrol_again".split()


@fixed_bug("tools-1", "K18")
def case():
    model = Model(each(lambda it: app(*it), [(0,), (1, "ABC"), (2, "AB")]))
    assert model.survives(["detect"])
    first, second = (model.rng.sample(ROUND * times, len(ROUND) * times) for times in (2, 1))
    steps = [*first, "upgrade", "restore_with_two_operators", *second]
    expect(model.survives(steps), "every build does what the operators have decided")
