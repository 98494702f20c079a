# Traitors turned one member's past pause into a late confirmation

Ids: committee-23. Fixed.

**How it showed.** [The fix for outside-7](outbreak-behind-backlog.md) caused it, and it was scripted with 31 members. One correct member pauses, and so answers one request for a proof late. Ten traitors do the same on purpose.
They then name a true bug that they never prove, give it to one correct member, and hold up the log, which the script does by losing the ballots. A genuine attack that came after a pause of 1 s was confirmed in 1.9 s,
and after a pause of 2 s in about 4 s. With no pause it took 0.26 s.

**Cause.** Once f+1 seats had been late, a member waited twice that long before it asked anybody else for a proof. Traitors supply f of those seats, and can be the first that is asked.

**Fix.** During that wait the member still keeps f+1 of the entry's sources busy, of which one is correct. A seat counts as busy for 600 ms after its answer was due or came late, and is asked for only one proof in this way until it answers in time (`pool/fetcher.rs`).
The attack is now confirmed in about 0.5 s if the traitors give their bug to the member that paused, and in 0.14 s if they give it to another. With 20 or 60 bugs it took 0.66 s at most.

**Test.** `testing/sim/src/adversary/feigned_lateness.rs`.

**Cost.** While proofs are late, a member fetches one more from each of f+1 seats about every 0.7 s at most, or from more seats if its entries have different sources. In the test of outside-7 that needs 60 proofs, 234 are sent, and 66 were before.
The case of outside-7 has not been timed again on real processes.

**A limit.** One request to each seat is timed, and one that is never answered stays so for 2 s. Meanwhile that seat cannot show that it is prompt, and is asked for one such proof every 0.7 s. That was read, and not run.
