# Liars keep a host from copying evidence

Ids: storage-11. Open.

**How it shows.** The liars sealed reports on a harmless input, and one kept sending it as evidence. With the liar's best timing, no copy was made in ten
virtual minutes, against under 2 s without it.

**Cause.** Evidence is taken from any sender, and while one copy is being replayed every other is dropped. A failed replay costs its sender nothing.

**The fix to try.** Take one answer for each request, and only from the hosts that were asked, with a place in the queue for each. Do not ask a sender again
after a failed replay.

**Test.** `liars_cannot_keep_a_replica_from_copying`, in `crates/protocol/host/tests/host/evidence/known_bugs.rs`.
