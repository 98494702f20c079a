# A crash gets no signature once a callback has read an untrusted certificate

Ids: verdict-170. Open.

**Found by** a reading of [the fix for callbacks that read nothing](verify-callback-hides-crashes.md).

**How it shows.** Certificates are optional, and the server's callback looks at each and accepts it. An attacker offers a self-signed one, and its null pointer gets no signature. Commit 485952e9 does not have this bug.

**Cause.** Only the peer's own certificate is recorded. Unless the build trusts its chain, the callback may see less than it really did, so no later crash counts.

**Why it stays.** Calling no callback, as 485952e9 does, [signs harmless requests](rest-of-a-handshake.md), which is worse. Recording the whole chain was not tried.

**Test.** `recordings/callback_reads_a_strangers_certificate.py` in `testing/known-bugs/cases`, an expected failure.
