# A lying nominee gets the correct nominees voted out

Ids: ledger-3. Open.

**How it shows.** In the simulator, with 31 seats, the nominee sealed 5,120 acceptances with different keys, and traitors sent them as proofs. The log then
replaced 21 correct nominees. The simulator gives messages no cost, which helps the attack.

**Cause.** An entry that comes as a proof is exempt from the pool's limits. A true acceptance is then dropped for want of room, and its nominee counts as
silent.

**The fix to try.** Always keep room for each nominee's first acceptance, and for commands. Give each seat a quota for the entries that it was first to name.

**Test.** `testing/sim/src/adversary/known_bugs/many_acceptances.rs`.
