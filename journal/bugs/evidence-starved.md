# Liars kept a host from copying evidence

Ids: storage-11. Fixed.

**How it showed.** The liars sealed reports on a harmless input, and one kept sending it as evidence. With the liar's best timing, no copy was made in ten
virtual minutes, against under 2 s without it.

**Cause.** Evidence was taken from any sender, and while one copy was being replayed every other was dropped. A failed replay cost its sender nothing.

**Fix.** A host takes one answer for each request, and only from the hosts that it asked. Each sender's copy has a place in the queue. A sender whose copy trips no bug is not asked again in that term.

**Test.** `liars_cannot_keep_a_replica_from_copying`, in `crates/protocol/host/tests/host/evidence/liars.rs`. It fails without the fix.

**Cost.** A host remembers whom it asked in its last 128 requests, and up to 256 liars.
