# A bug behind an expired certificate gets no signature

Ids: verdict-286. Open.

**Found by** an independent test of fixes to the sandbox.

**How it shows.** A server admits clients whose certificates do not verify, and has an overflow on their path. A self-signed client's attack is signed. That of a client whose certificate has expired is not, nor was it at 35448d4e.

**Cause.** `verify_stranger` verifies the certificate again, but ignores its dates. So it passes, although the transcript's note says that it did not. The note does not have the real error.

**Test.** The case `bug_behind_an_expired_certificate.py`, an expected failure.
