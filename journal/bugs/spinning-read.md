# A server that spins on a non-blocking read gets no signature

Ids: clients-141. Open.

**Found by** an independent test of protected servers.

**How it showed.** A server repeated `recv` at once after `EAGAIN`. Its build succeeded, and its detector stopped an overrun, but no signature came. With a sleep between the tries, one did.

**Cause.** Probably that its replay never looks idle. `replay/waits.c` makes a thread block after 64 empty polls, but nothing counts empty reads.

**Left to try.** Count reads that fail with `EAGAIN` as empty polls.

**Test.** [`spinning_read.py`](../../testing/known-bugs/cases/sandbox/spinning_read.py), an expected failure.
