# A crash gets no signature once a callback has read an untrusted certificate

Ids: verdict-170. Partly fixed.

**Found by** a reading of [the fix for callbacks that read nothing](verify-callback-hides-crashes.md).

**How it showed.** Certificates are optional, and the server's callback looks at each and accepts it. An attacker offers a self-signed one, and its null pointer gets no signature. Commit 485952e9 does not have this bug.

**Cause.** Only the peer's own certificate is recorded. Unless the build trusts its chain, the callback may see less than it really did, so no later crash counts.

**Fix.** A new note says that the server admitted a client whose certificate did not verify. The replay then runs OpenSSL's own verification, with the server's callbacks, and keeps its result. Any stranger can bring that about by offering the certificate alone, so nothing is doubted, and a liar gains nothing by the note. If the callbacks refuse, the minimiser tries without the note. Calling no callback, as 485952e9 does, [signs harmless requests](rest-of-a-handshake.md).

Evidence also held a victim's certificate, if the fault needed each client to have one. The minimiser now tries the first client's in place of each other.

**What remains.** The first client's certificate stays, and that client need not be the attacker. A crash is still unsigned if the real server trusted the chain, and the build lacks a part of it. Adding the issuers to the build mends that.

An upgrade also stops at such a crash that 0.2.0 signed, since that evidence has no certificate, and the new build's replay proves nothing. We repeated that with the program of 0.2.0. After `--lift`, a server of the same source still had the signature, since the bug kept its name. To let such an upgrade through unasked was not built: it would also hide a new build on which `check` can no longer block the exploit.

**Test.** `recordings/callback_reads_a_strangers_certificate.py` and `recordings/callback_reads_a_victims_certificate.py` in `testing/known-bugs/cases`.
