# An attack after a file transfer gets no signature

Ids: user-282, user-283. Open.

**Found by** an independent trial of real servers, which attacked each at the end of an ordinary session.

**How it shows.** vsftpd and ProFTPD get a bug signed if the attack follows the login at once. After one passive listing, vsftpd's detector stops the same attack but logs `unreproduced`. So does ProFTPD's after two. Active transfers do no harm, and Pure-FTPd passes. An attacker can thus keep any bug behind the login from being signed. `cordon status` then shows a gap.

**Cause.** The replay waits for ever in the transfer's `accept`, and the search never leaves out the commands that lead there.

- user-282: vsftpd's privileged process accepts the connection. Its opening is only in that process's record, since [processes share only the session's own reads](login-in-another-process.md).
- user-283: ProFTPD waits in `select` for the client to close the transfer, and then closes it without reading. It has duplicated the descriptor, so `closing` in `contain/sockets.c` records nothing either, even for the last copy. So the record has no close. The replay is still waiting there when it is given the second transfer's connection, which has no listener yet, and is lost.

After a passive download, vsftpd's replay has "another fault" instead. That was not looked into.

**Test.** `testing/known-bugs/run user-282` is an expected failure.
