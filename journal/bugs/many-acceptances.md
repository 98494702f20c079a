# A lying nominee got the correct nominees voted out

Ids: ledger-3. Fixed.

**How it showed.** In the simulator, with 31 seats, the nominee sealed 5,120 acceptances with different keys, and traitors sent them as proofs. The log then
replaced 21 correct nominees.

**Cause.** An entry that comes as a proof is exempt from the pool's limits, but it used up the room that all entries other than signatures shared. A true acceptance
was then dropped, and its nominee counted as silent. The same acceptances could fill a batch.

**Fix.** Each kind of entry has room of its own, and there is always room for a nominee's first acceptance. A batch with two acceptances by one nominee is malformed, so
one vote brings a member at most one for each nominee.

**Test.** `testing/sim/src/adversary/many_acceptances.rs` has the first attack, and one that uses only well-formed batches.

**Cost.** Blocks have one more rule. Traitors can still use a nominee's fresh keys in place of true bugs, to [split the rounds that they lead](split-rounds.md).
