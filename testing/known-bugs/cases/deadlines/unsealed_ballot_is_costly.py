"""During a handover, a ballot with no seal cost a member 70 ms or more. This runs a Rust test, and so needs `cargo`.

Trigger: a traitor sends four batches of 64 forged joins, in a fleet of 40,000 that has nominees and a live token.
Control: with no nominees, the ballot takes less than 10 ms.
Expectation: with them it does too.
"""

from rig.program import timed_test_passes
from rig.verdict import expect, fixed_bug


@fixed_bug("committee-9", alone=True, seconds_max=1200)
def case():
    test = "a_ballot_without_a_seal_costs_a_member_little_during_a_handover"
    expect(timed_test_passes(test, "committee-9: the ballot is costly"), "a ballot with no seal is cheap to drop")
