# An attack that `preadv2`, `splice` or `syscall` has read gets no signature

Ids: clients-137. Partly fixed.

**Found by** an independent test of protected servers.

**How it showed.** A detector that read its client in one of those ways, or with `aio_read`, answered an overrun, and no signature came.

**Cause.** The recorder's wrappers in `record/input.c` see none of those calls, so the transcript lacks the attack. The manual does not list them as limits.

**Fix.** `preadv2` is recorded, as are `read`, `readv`, `recvfrom`, `recvmsg` and `recvmmsg` through `syscall`, which is how libuv reads BIND's datagrams.

**Left to try.** Peek at what `splice` will move. Record `aio_read`.

**Test.** [`unrecorded_ways_to_read.py`](../../testing/known-bugs/cases/recordings/unrecorded_ways_to_read.py), an expected failure.
