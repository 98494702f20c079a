# A member that cannot reproduce some evidence is copying for ever

Ids: K23. Partly fixed.

A review of the limits in the manual and the journal listed it.

**How it shows.** After a racy input is confirmed, such a member says `copying`. With over f of them no block gets a cumulative certificate, `host leave` needs `--force`, and `cordon status --wait` takes 30 s.

**Cause.** A member saves evidence only after its own replay, and a cumulative seal says that it has replayed every signature.

**A failed attempt.** A host saved an input that tripped nothing here once f+1 members had sent it, and gave no cumulative seal again. That missed a member that abstains, and counting those too would have cost a host its cumulative seals for good after a short failure of its sandbox.

**Fix.** Keeping evidence and having reproduced it are now two states. A host that abstains, or finds nothing, saves the input as `Unreproduced` once f+1 sitting members have sent that same one. One of them is correct. The host serves it, and no longer says `copying`. It goes on asking and replaying as before, and gives no cumulative seal until a replay succeeds.

**Cost.** 0.2.0 refuses a store with the new record.

**What is left.** The member still says `copying` if no f+1 members have one and the same input, and it reproduces none of theirs. That answer is true, since nothing then tells it a true copy from a liar's. With over f members that cannot reproduce an input no block is cumulative, which only slows a catch-up.

**Tests.** The case `disks/evidence_that_a_member_cannot_replay.py`, the simulator's `a_member_that_cannot_reproduce_some_evidence_keeps_it_and_stops_copying`, and its expected failure `a_member_that_cannot_reproduce_the_last_copy_of_some_evidence_stops_copying`.
