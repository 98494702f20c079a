# A callback for verification hides a TLS server's crashes

Ids: verdict-202, verdict-204, verdict-205, verdict-206. Fixed.

**Found by** an independent test of the fixes to recordings.

**How it showed.** A crash got no signature if the attacker offered a self-signed certificate where one was optional (verdict-202), or if a back end's chain could not be verified (verdict-205). Where certificates were demanded, the evidence held a victim's, though the server never looked at it (verdict-204). Evidence from 0.2.0 has none, so `cordon upgrade` to a new build of the same source stopped, and offered only `--lift` (verdict-206). Commit 485952e9 does not have this bug.

**Cause.** If a server has such a callback, `imitate_verification` doubts every later crash unless a recorded certificate has a whole chain. It does so even if the callback reads nothing.

**Fix.** Crashes are doubted only if the callback refuses, or looks at the certificates or the depth of a chain that is not the real one. Where a certificate is missing, one replay skips the callbacks and the other shows them a stand-in, and a fault must come in both. [A callback that does look](callback-reads-a-strangers-certificate.md) still needs a recorded certificate with a whole chain. So its crash's evidence has that certificate, and evidence from 0.2.0 does not show the crash.

**Test.** `recordings/attacker_offers_a_certificate.py`, `recordings/unverified_back_end.py`, `recordings/victims_certificate.py` in `testing/known-bugs/cases`.
