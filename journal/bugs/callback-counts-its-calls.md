# A harmless request is taken for an attack if a TLS callback counts its calls

Ids: verdict-213. Fixed.

**Found by** an independent test of the fixes to recordings.

**How it showed.** A server's callback for verification kept a state for each link of a chain, and the server used the second. Without its certificate, a harmless request crashed in `cordon service replay`, whose verdict was `fault`. Commit 17390eb8 does not have this bug, but 485952e9 does.

**Cause.** One replay skips the callback, and the other shows it a chain of one stand-in. Both crash alike, and neither is doubted, since the callback looks at no certificate.

**Fix.** A replay can ask for several repetitions. Where a chain's length is unknown, a fault counts only if it comes with each length from one to five. A build carries its own replay library, so a stored one needs `cordon upgrade`.

Doubting every crash after such a callback was rejected, since [a victim's certificate would then leave the host](verify-callback-hides-crashes.md). A server whose every client has six or more links can still get the false verdict.

**Cost.** A fault behind such a callback takes six replays in place of two.

**Test.** `recordings/callback_counts_its_calls.py` in `testing/known-bugs/cases`.
