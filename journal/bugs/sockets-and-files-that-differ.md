# Some results of sockets and files still differ in the sandbox

Ids: verdict-383, verdict-404, verdict-371. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A server used a null pointer only on a result that Linux does not give, and its harmless requests were taken for exploits. In the sandbox, `recv` with `MSG_TRUNC` stored the bytes, `MSG_ERRQUEUE` read ordinary input, every socket that was bound to port 0 got one port, and a packed file got a new inode when it was opened for writing. Release 0.2.0 does the same. A file that start-up wrote also had a new inode in each replay.

**Cause.** `replay/sockets.c` passed a read's flags to a Unix socket, and had one number for every port that the kernel would choose. A file is copied when it is first opened for writing, and again for each replay.

**Fix.** Those two flags have their meaning for TCP and UDP, in `recvmsg` too. Each socket has a port of its own. A written file keeps its first device and inode. A stored build needs `cordon upgrade`.

**Wrong at first, verdict-404.** Those numbers were kept with the file's name, so an open file lost them when it was deleted or replaced. An independent test of the fix got a false signature from that. They are now kept with each copy.

**What remained, verdict-371.** Of 80 such comparisons, these also had a fault in the replay alone: `getsockname` of a bound address or path, the file of a bound Unix socket, a second `bind` of one port, a connection or a datagram to the server's own socket, a datagram of 70,000 bytes, `SO_RCVLOWAT`, invalid values of TCP's options, `shm_nattch` after a fork, a thread's processor time across a sleep, `readlink` of `/proc/self/fd`, and `pthread_getattr_np` of the first thread.

**Its fix.** A result is imitated where that is short, and otherwise no later crash counts. Doubt alone was not enough for addresses, since nearly every server asks for one, and would lose its signatures for null pointers.

| Now as on Linux | Later crashes do not count |
|---|---|
| Bound and dialled addresses, a second `bind` or `listen` with the rules of `SO_REUSEADDR` and `SO_REUSEPORT`, a Unix socket's file, the size of a datagram, invalid options, processor time | A connection or datagram to the server's own socket, `SO_RCVLOWAT`, `shm_nattch` after a fork, `readlink` in `/proc`, `/proc/self/maps` |

Replaying on the real kernel instead was tried by a reviewer. It would have closed 5 of 138 open bugs, doubled the system calls in reach, and not started under the package's unit. So the real kernel only tests the sandbox.

**Test.** The cases `sockets_and_files_that_differ.py` and `unlinked_file_changes_its_inode.py`. Also `rarer_results_that_differ.py`, and `kernel.rs` in the replay's tests, which runs 41 cases on the real kernel and in a replay. With 0.3.0, 29 of them are false faults.
