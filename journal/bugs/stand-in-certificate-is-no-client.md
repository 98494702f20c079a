# A stand-in certificate gets a harmless request signed

Ids: verdict-133. Fixed.

**Found by** an independent attack on the last fixes to replays.

**How it showed.** A server demanded a certificate, and took for granted a unit that its only trusted client had. The guard blocked a harmless raw request, and the fleet signed it. Release 0.2.0 did the same.

**Cause.** A fault counts if it comes both with no certificate and [with a stand-in](missing-certificate-ends-replay.md). The stand-in is the server's own, which no real handshake would have accepted from a client.

**Fix.** No crash counts that follows a look at a certificate that was not recorded. Other faults still count if they come both ways. A back end's certificate is now recorded as a client's is, so a crash after a look at that is still signed.

**Cost.** A crash after a look at a certificate of over 4 KB gets no signature. The evidence of a crash after a look at a smaller one holds that certificate.

**Tests.** The cases `stand_in_certificate_is_no_client.py` and `back_end_certificate_field.py`.
