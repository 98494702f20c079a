"""A host that has missed many joins takes more than 5 s to catch up. This runs a Rust test, and so needs `cargo`.

Trigger: 12,800 hosts join a fleet of 27,200 while a host is away.
Control: the same joins in a fleet of 12 take it less than 5 s.
Without the fix: in the large fleet they take longer.
"""

from rig.program import timed_test_passes
from rig.verdict import expect, fixed_bug


@fixed_bug("ledger-4", alone=True, seconds_max=1200)
def case():
    test = "a_host_catches_up_with_many_joins_in_five_seconds"
    expect(timed_test_passes(test, "ledger-4: the catch-up is late"), "a host catches up on many joins within 5 s")
