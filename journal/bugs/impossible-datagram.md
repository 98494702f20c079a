# A replay delivers a datagram that UDP cannot carry

Ids: verdict-35. Fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** A harmless TCP request of 70 KB was also tried as a datagram, overran a buffer of 64 KB, and was signed.

**Cause.** The Unix socket that stands in for UDP has a higher limit.

**Fix.** A datagram of over 65,507 bytes, or 65,527 for IPv6, is lost.

**Test.** `no_datagram_is_longer_than_udp_allows`.
