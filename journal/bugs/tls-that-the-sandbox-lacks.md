# An attack gets no signature if the sandbox's TLS client cannot finish the handshake

Ids: sandbox-510. Open.

**Found by** a tester, who attacked 16 TLS servers under 0.3.0 and under its successor.

**How it showed.** 0.3.0 signed an attack on a server with TLS 1.2 that had a key of P-521, or that renegotiated before it read. Both are now `unreproduced`. So was one with a key for RSA-PSS, which has been fixed.

**Cause.** A replay now has [a real handshake](../decisions/real-tls.md), where it used to skip one. Its client has neither that curve nor renegotiation. `service build` warns if the first port refuses that client.

**Left to try.** Add the curve to the client. Have the replay's library turn a request to renegotiate into nothing, and never call such a request clean.

**Test.** [`tls_that_the_sandbox_lacks.py`](../../testing/known-bugs/cases/recordings/tls_that_the_sandbox_lacks.py), an expected failure. It passes on 0.3.0.
