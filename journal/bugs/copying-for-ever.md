# A member that cannot reproduce some evidence is copying for ever

Ids: K23. Open.

A review of the limits in the manual and the journal listed it.

**How it shows.** After a racy input is confirmed, such a member says `copying`. With over f of them no block gets a cumulative certificate, `host leave` needs `--force`, and `cordon status --wait` takes 30 s.

**Cause.** A member saves evidence only after its own replay, and a cumulative seal says that it has replayed every signature.

**What a fix needs.** Holding evidence and having replayed it must become two states, in the store and in the status.

**An unfinished attempt.** A host saved an input that tripped nothing here once f+1 sitting members had sent that same one, and a new record stopped its cumulative seals. The test still failed, because its member abstains, and the copier cannot tell that from a broken sandbox. Counting both would cost a host its cumulative seals for good after a short failure of its sandbox. So the host must also replay such copies again later. The attempt was undone.

**Test.** The simulator's expected failure `a_member_that_cannot_reproduce_some_evidence_stops_copying`.
