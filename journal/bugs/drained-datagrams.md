# An attack is not undone if the server drains its datagrams first

Ids: user-281. Partly fixed.

**Found by** an independent trial of real servers.

**How it showed.** NSD, built without `recvmmsg`, calls `recvfrom` until it fails with `EAGAIN`, and then runs what it has read. Every variant of a signed null pointer ends its worker, even if it comes alone. Under load, about one overrun in 30 was answered, though it was logged as blocked. In a small server, an overrun is answered whenever it shares its turn with another datagram. 0.2.0 has the bug too.

**Cause.** `RECEIVE` in `contain/logged_io.c` committed before every read, so the read that found nothing gave up the datagram's checkpoint, and took none. With several datagrams the handler is shared, so nobody is dropped, and the attack runs on and gets its reply. A batch from `recvmmsg` is handed over one datagram at a time, but such a loop is not.

**The fix.** If a server that has only stored one datagram reads again without blocking, the runtime first polls the socket. If nothing is there, not even an error, the read fails with `EAGAIN` and does not commit. The datagram may have needed no reply, so a search then checks that the fault needs it.

**The cost.** While armed, each turn of such a server makes up to two more system calls. That was not timed, and NSD was not run again.

**What is left.** An attack that shares its turn with another datagram, which an attacker can arrange by sending two.

**A failed attempt.** We failed the second read even if a datagram was there, provided that the server polls the socket (the commit "Try handing a draining server one datagram in each turn"). Both attacks were then dropped. But a loop that was to empty its socket got one datagram of three: `a_server_that_drains_its_datagrams_gets_them_all_and_its_errors`, in `containment/owners.c`. A server that does so before it exits would lose the rest, and one that discards stale replies would take one for the next answer. A short batch from `recvmmsg` promises nothing, but `EAGAIN` says that the socket is empty.

**Tests.** Four scenes with `drain` in `containment/owners.c`. `testing/known-bugs/run user-281` asserts the fix, and is an expected failure for the shared turn.
