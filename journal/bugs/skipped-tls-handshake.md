# A skipped TLS handshake leaves an empty session

Ids: verdict-5. Fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** Attacks behind ALPN, SNI, a client's certificate or `BIO_f_ssl` got no signature. A server that demands a certificate got a false one from a harmless request.

**Cause.** A replay reported a handshake's success, and then let the real OpenSSL answer questions about a session that never began.

**Fix.** The recorder adds *notes* with the name, the protocol and the certificate. The replay library calls the server's callbacks with them, answers from them, and [doubts a fault](missing-certificate-ends-replay.md) that needs a certificate to be missing. Both follow the filter for BIOs. A note travels as an event of random bytes, which only the build's own library reads. A new kind of event would have made hosts of 0.2.0 blame the detector. The minimiser drops each note that the fault does not need.

**Test.** `recordings/what_the_bytes_do_not_say.py` in `testing/known-bugs/cases`.
