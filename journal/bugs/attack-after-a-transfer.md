# An attack after a file transfer gets no signature

Ids: user-282, user-283. Fixed.

**Found by** an independent trial of real servers, which attacked each at the end of an ordinary session.

**How it showed.** vsftpd and ProFTPD got a bug signed if the attack followed the login at once. After one passive listing, vsftpd's detector stopped the same attack but logged `unreproduced`. So did ProFTPD's after two. Active transfers did no harm, and Pure-FTPd passed.

**Cause.** The replay waited for ever in the transfer's `accept`, and the search never leaves out the commands that lead there.

- user-282: vsftpd's privileged process accepts the connection. Its opening was only in that process's record, since [processes shared only the session's own reads](login-in-another-process.md).
- user-283: ProFTPD waits in `select` for the client to close the transfer, and then closes it without reading. It has duplicated the descriptor, so `closing` in `contain/sockets.c` recorded nothing, even for the last copy. The replay was still waiting there when it was given the second transfer's connection, which had no listener yet, and was lost.

**Fix.** The server must be compiled again.

- user-282: a process that accepts from a listener made after the first client came tells the session's other processes. They record an opening and a close. None of that connection's input is shared, since it may be anyone's. So a bug in the bytes of an upload is not helped.
- user-283: the close of a connection's last copy is recorded. The recorder looks through its table for another copy, since a count would go wrong for good after one bare `close`. A client that is shared with a child is left open, because the parent may still fault on what the child passes on.

Both real servers then passed that trial, with three transfers before each attack.

**Cost.** An armed server that closes a duplicated connection looks through its descriptors, up to the highest duplicate. This was not timed.

**Test.** `testing/known-bugs/run user-282 user-283`.
