# A committee with nothing to order could go through empty rounds without end

Ids: ledger-8. Fixed.

**How it showed.** In the simulator, all members restarted, prevoted nil for a new entry, and restarted again. The idle committee reached round 167 in ten
minutes. A revocation then took 0.5 s, against 0.08 s.

**Cause.** A member with nothing to propose waits only in round 0. In a later round it votes nil.

**Fix.** A member waits in any round while its pool is empty, there is no polka, and no f+1 seats have voted in that round. It still repeats its last ballot.

**Test.** `a_committee_with_nothing_to_order_comes_to_rest`, in `testing/sim/src/adversary/empty_rounds.rs`.

**Cost.** None.
