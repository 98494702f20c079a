# A submission can take 16 s to resume

Ids: K26. Open.

**Found by** a review of the journal, where it stood as [the price of bounded work](../decisions/bounded-work.md).

**How it shows.** After a long outage of all witnesses, or a loss of only what the detector sends, a kept detection waits for up to 16 s more.

**Cause.** Each pause between claims is about as long as the whole wait so far. Only a regained pulse ends it, and this host never lost the pulse.

**Why it is open.** Shorter pauses would make a slow fleet's load grow.

**A failed attempt.** A host with an overdue submission sent an `Ask` to two witnesses twice a second, and an answer after three silent rounds ended its pauses. Both outages then ended within 2 s, in virtual time. But slowness now made work, and three tests failed: `eight_times_the_delay_does_not_double_intakes_work`, the one in which silence may bring only claims, and a backlog of large detections with dead witnesses, which took 17 s. It was undone. Left to try: a host that regains contact tells the few hosts whose witness it is.

**Test.** `known_bugs/long_pauses.rs` in the host's tests.
