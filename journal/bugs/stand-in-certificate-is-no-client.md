# A stand-in certificate gets a harmless request signed

Ids: verdict-133. Open.

**Found by** an independent attack on the last fixes to replays.

**How it showed.** A server demanded a certificate, and took for granted a unit that its only trusted client had. The guard blocked a harmless raw request, and the fleet signed it. Release 0.2.0 did the same.

**Cause.** A fault counts if it comes both with no certificate and [with a stand-in](missing-certificate-ends-replay.md). The stand-in is the server's own, which no real handshake would have accepted from a client.

**Left to try.** Count no crash that follows a look at a certificate that was not recorded.

**Test.** The case `stand_in_certificate_is_no_client.py`, an expected failure.
