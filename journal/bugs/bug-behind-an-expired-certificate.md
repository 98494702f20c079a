# A bug behind an expired certificate gets no signature

Ids: verdict-286. Fixed.

**Found by** an independent test of fixes to the sandbox.

**How it showed.** A server admits clients whose certificates do not verify, and has an overflow on their path. A self-signed client's attack was signed. That of a client whose certificate had expired was not, nor was it at 35448d4e.

**Cause.** `verify_stranger` verified the certificate again, but ignored its dates. So it passed, although the transcript's note says that it did not. The note does not have the real error.

**Fix.** If such a certificate has nothing else wrong with it, its dates are judged by the replay's clock. A recording has the real date, and evidence keeps that where the fault needs it. The note is unchanged. A stored build needs `cordon upgrade`.

**Cost.** A replay verifies such a client twice.

**Test.** The case `bug_behind_an_expired_certificate.py`.
