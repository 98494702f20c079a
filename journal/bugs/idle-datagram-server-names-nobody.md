# An idle datagram server did not name its first attacker

Ids: user-9. Partly fixed.

An independent test that followed the manual with real servers found it, on rbldnsd. A server was waiting in `recvfrom` when its first signature came. The next attack was stopped, but its record had no client.

**Cause.** The runtime notes a datagram's sender only while it is armed, and it took up the new table just after that step.

**Fix.** After a dormant `recvfrom` or `recvmsg`, it takes up the table first. Each such call makes one more comparison, and `recvmsg` also copies its header. That was not timed. `read` keeps the old order, since a dormant `read` does not prove that its descriptor is still a socket, and a file's contents must never be recorded.

**What is left.** A `recvmmsg` that began while dormant still names nobody. Taking up the table first did not help there, because `cordon_logged_recvmmsg` gives such a call no owner: it may bring several clients' datagrams. It could do so if only one came.

**Test.** `testing/known-bugs/cases/arming/idle_datagram_server.py`.
