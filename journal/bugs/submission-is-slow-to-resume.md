# A submission can take 16 s to resume

Ids: K26. Open.

**Found by** a review of the journal, where it stood as [the price of bounded work](../decisions/bounded-work.md).

**How it shows.** After a long outage of all witnesses, or a loss of only what the detector sends, a kept detection waits for up to 16 s more.

**Cause.** Each pause between claims is about as long as the whole wait so far. Only a regained pulse ends it, and this host never lost the pulse.

**Why it is open.** Shorter pauses would make a slow fleet's load grow. No other fix was tried.

**Test.** `known_bugs/long_pauses.rs` in the host's tests.
