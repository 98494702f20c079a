# A server that spins on a non-blocking read gets no signature

Ids: clients-141. Open.

**Found by** an independent test of protected servers.

**How it showed.** A server repeated `recv` at once after `EAGAIN`. Its build succeeded, and its detector stopped an overrun, but no signature came. With a sleep between the tries, one did.

**Cause.** Its replay never looked idle. A thread was made to block after 64 empty polls, but nothing counted empty reads.

**Failed attempts.** After 300 empty reads in a row, each further one waited for 1 ms of virtual time. That got this attack signed, but [allowed another](brief-spin-hides-an-attack.md), so it was undone. In a second attempt only every 300th read waited, and that counted as a refused call. The other attack was not allowed, but this one got no signature. A refused call ends a replay, and this server spins before its first input, which is probably why.

**Test.** [`spinning_read.py`](../../testing/known-bugs/cases/sandbox/spinning_read.py), an expected failure.
