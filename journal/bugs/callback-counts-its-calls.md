# A harmless request is taken for an attack if a TLS callback counts its calls

Ids: verdict-213. Open.

**Found by** an independent test of the fixes to recordings.

**How it shows.** A server's callback for verification kept a state for each link of a chain, and the server used the second. Without its certificate, a harmless request crashed in `cordon service replay`, whose verdict was `fault`. Commit 17390eb8 does not have this bug, but 485952e9 does.

**Cause.** One replay skips the callback, and the other shows it a chain of one stand-in. Both crash alike, and neither is doubted, since the callback looks at no certificate.

**Test.** `recordings/callback_counts_its_calls.py` in `testing/known-bugs/cases`, an expected failure.
