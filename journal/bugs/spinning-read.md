# A server that spins on a non-blocking read gets no signature

Ids: clients-141. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A server repeated `recv` at once after `EAGAIN`. Its build succeeded, and its detector stopped an overrun, but no signature came. With a sleep between the tries, one did.

**Cause.** Its replay never looked idle. A thread was made to block after 64 empty polls, but nothing counted empty reads.

**Fix.** Once `read`, `recv` or `accept` has failed with `EAGAIN` 300 times, with no input or wait between, each further failure waits for the descriptor, for up to 1 ms of virtual time. `readv` is not counted. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**Test.** [`spinning_read.py`](../../testing/known-bugs/cases/sandbox/spinning_read.py).
