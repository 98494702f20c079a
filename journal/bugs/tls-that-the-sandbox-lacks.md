# An attack got no signature if the sandbox's TLS client could not finish the handshake

Ids: sandbox-510. Fixed.

**Found by** a tester, who attacked 16 TLS servers under 0.3.0 and under its successor.

**How it showed.** 0.3.0 signed an attack on a server with TLS 1.2 that had a key of P-521, or that renegotiated before it read. Both were then `unreproduced`. So was one with a key for RSA-PSS, which has been fixed.

**Cause.** A replay now has [a real handshake](../decisions/real-tls.md), where it used to skip one. Its client had neither that curve nor renegotiation. `service build` warns if the first port refuses that client.

**Fix.** The client's private key is now 1. Its public key is then the curve's generator, and the shared secret is the server's own public key. So it offers P-521 and X448 with no arithmetic and no new library, and nothing in a replay is secret. The replay's library turns OpenSSL's request to renegotiate into nothing. Such a request is never clean, and no later crash counts, since a real client might have shown a certificate.

**Left.** GnuTLS's renegotiation, which 0.3.0 did not sign either.

**Test.** [`tls_that_the_sandbox_lacks.py`](../../testing/known-bugs/cases/recordings/tls_that_the_sandbox_lacks.py).
