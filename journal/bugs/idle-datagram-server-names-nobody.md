# An idle datagram server did not name its first attacker

Ids: user-9. Fixed.

An independent test that followed the manual with real servers found it, on rbldnsd. A server was waiting in `recvfrom` when its first signature came. The next attack was stopped, but its record had no client.

**Cause.** The runtime notes a datagram's sender only while it is armed, and it took up the new table just after that step.

**Fix.** After a dormant `recvfrom` or `recvmsg`, it takes up the table first. Each such call makes one more comparison, and `recvmsg` also copies its header. That was not timed. `read` keeps the old order, since a dormant `read` does not prove that its descriptor is still a socket, and a file's contents must never be recorded.

`recvmmsg` does the same. A call that was not cut to one datagram, because it began while dormant or under `EPOLLET`, gets an owner and a checkpoint if only one came. [A larger batch has neither](reads-with-no-checkpoint.md).

**Test.** `testing/known-bugs/cases/arming/idle_datagram_server.py`.
