# A backlog of signatures kept every other entry out of the log

Ids: committee-8. Partly fixed.

**How it showed.** While traitors kept 600 true bugs waiting, a revocation had not been ordered after 12 s and 58 blocks.

**Cause.** A batch took the 256 lowest entries, and signatures sort first.

**Fix.** `Batch::select` takes the command first. Signatures and the other kinds each have a right to half of the remaining room.

**Test.** `a_backlog_of_signatures_does_not_starve_a_revocation`, in `testing/sim/tests/scripts/backlogs.rs`.

**Cost.** None was seen.

**What stays open.** Lower signatures keep a higher one out of the log for as long as 256 of them arrive for each block. It is enforced meanwhile, but promise D17 is broken.
In a simulation in which two traitors of seven kept 600 true bugs waiting and split the rounds, it was not in the log after 3 s, while a signature that sorts first took under 1 s. No fix was tried.
The test in `testing/sim/src/adversary/known_bugs/starved_signature.rs` is expected to fail.
