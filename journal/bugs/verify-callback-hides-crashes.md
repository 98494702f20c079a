# A callback for verification hides a TLS server's crashes

Ids: verdict-202, verdict-204, verdict-205, verdict-206. Open.

**Found by** an independent test of the fixes to recordings.

**How it shows.** A crash got no signature if the attacker offered a self-signed certificate where one was optional (verdict-202), or if a back end's chain could not be verified (verdict-205). Where certificates were demanded, the evidence held a victim's, though the server never looked at it (verdict-204). Evidence from 0.2.0 has none, so `cordon upgrade` to a new build of the same source stopped, and offered only `--lift` (verdict-206). Commit 485952e9 does not have this bug.

**Cause.** If a server has such a callback, `imitate_verification` doubts every later crash unless a recorded certificate has a whole chain. It does so even if the callback reads nothing.

**Test.** `recordings/attacker_offers_a_certificate.py`, `recordings/unverified_back_end.py`, `recordings/victims_certificate.py` in `testing/known-bugs/cases`.
