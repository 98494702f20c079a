# An attack is not undone if the server drains its datagrams first

Ids: user-281. Open.

**Found by** an independent trial of real servers.

**How it shows.** NSD, built without `recvmmsg`, calls `recvfrom` until it fails with `EAGAIN`, and then runs what it has read. Every variant of a signed null pointer ends its worker, even if it comes alone. Under load, about one overrun in 30 was answered, though it was logged as blocked. In a small server, an overrun is answered whenever it shares its turn with another datagram. 0.2.0 has the bug too.

**Cause.** `RECEIVE` in `contain/logged_io.c` commits before every read, so the read that finds nothing gives up the datagram's checkpoint, and takes none. With several datagrams the handler is shared, so nobody is dropped, and the attack runs on and gets its reply. A batch from `recvmmsg` is handed over one datagram at a time, but such a loop is not.

**Test.** `testing/known-bugs/run user-281` is an expected failure.
