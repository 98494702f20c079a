# Some results of sockets and files still differ in the sandbox

Ids: verdict-383. Open.

**Found by** an independent test of protected servers.

**How it shows.** A server used a null pointer only on a result that Linux does not give, and its harmless requests were taken for exploits. In the sandbox, `recv` with `MSG_TRUNC` stores the bytes, `MSG_ERRQUEUE` reads ordinary input, every socket that is bound to port 0 gets one port, and a packed file gets a new inode when it is opened for writing. Release 0.2.0 does the same.

Of 80 such comparisons, these also had a fault in the replay alone, and are not in the test: `getsockname` of a bound address or path, the file of a bound Unix socket, a second `bind` of one port, a connection or a datagram to the server's own socket, a datagram of 70,000 bytes, `SO_RCVLOWAT`, invalid values of TCP's options, `shm_nattch` after a fork, a thread's processor time across a sleep, `readlink` of `/proc/self/fd`, and `pthread_getattr_np` of the first thread.

**Cause.** `replay/sockets.c` passes a read's flags to a Unix socket, and keeps no address but a port. A packed file is copied when it is first opened for writing.

**Test.** `testing/known-bugs/run verdict-383` is an expected failure.
