# A bug that local clients do not reach is never signed

Ids: verdict-41. Fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** An attack on a login that 127.0.0.1 skips got no signature.

**Cause.** Every client of a replay was on 127.0.0.1.

**Fix.** A [note](skipped-tls-handshake.md) gives the kind of a connection's address, and the replay makes up one of that kind. The minimiser first tries without it, since access rules may refuse a made-up address. It costs a detector one system call for each connection. A datagram has such a note too, which takes 80 bytes of the recording.

**Test.** `recordings/what_the_bytes_do_not_say.py` and `datagram_from_afar.py` in `testing/known-bugs/cases`.
