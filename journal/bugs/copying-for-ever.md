# A member that cannot reproduce some evidence is copying for ever

Ids: K23. Open.

A review of the limits in the manual and the journal listed it.

**How it shows.** After a racy input is confirmed, such a member says `copying`. With over f of them no block gets a cumulative certificate, `host leave` needs `--force`, and `cordon status --wait` takes 30 s.

**Cause.** A member saves evidence only after its own replay, and a cumulative seal says that it has replayed every signature.

**What a fix needs.** Holding evidence and having replayed it must become two states, in the store and in the status. There was no time to try that.

**Test.** The simulator's expected failure `a_member_that_cannot_reproduce_some_evidence_stops_copying`.
