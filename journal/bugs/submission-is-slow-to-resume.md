# A submission can take 16 s to resume

Ids: K26. Open.

**Found by** a review of the journal, where it stood as [the price of bounded work](../decisions/bounded-work.md).

**How it shows.** After a long outage of all witnesses, or a loss of only what the detector sends, a kept detection waits for up to 16 s more.

**Cause.** Each pause between claims is about as long as the whole wait so far. Only a regained pulse ends it, and this host never lost the pulse.

**Why it is open.** Shorter pauses would make a slow fleet's load grow.

**A failed attempt.** A host with an overdue submission sent an `Ask` to two witnesses twice a second, and an answer after three silent rounds ended its pauses. Both outages then ended within 2 s, in virtual time. But slowness now made work, and three tests failed: `eight_times_the_delay_does_not_double_intakes_work`, the one in which silence may bring only claims, and a backlog of large detections with dead witnesses, which took 17 s. It was undone.

**A second attempt.** A submitter that is in no storm paused for 1.5 s at most. The expected failure passed, and so did 31 tests of admission. But with the members asleep for 24 s, twenty detectors sent 3,010 claims in place of 1,169, which breaks the first test above. It was undone.

**No design ends the wait after a one-way loss.** The host hears every pulse, and no peer knows that it has anything to send. So it can learn of the end only by sending, and to resume within 2 s it must send that often for as long as the silence lasts. It cannot tell that silence from an overload's. For witnesses that return, each could tell the few hosts whose witness it is. That needs a new message, and was not tried.

**Test.** `known_bugs/long_pauses.rs` in the host's tests.
