# A committee with nothing to order can go through empty rounds without end

Ids: ledger-8. Open.

**How it shows.** In the simulator, all members restarted, prevoted nil for a new entry, and restarted again. The idle committee reached round 167 in ten
minutes. A revocation then took 0.5 s, against 0.08 s.

**Cause.** A member with nothing to propose waits only in round 0. In a later round it votes nil.

**The fix to try.** Wait in any round while the pool is empty, there is no polka, and no f+1 seats have voted in that round.

**Test.** `testing/sim/src/adversary/known_bugs/empty_rounds.rs`.
