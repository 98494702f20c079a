# A login that another process reads is missing from the transcript

Ids: user-3. Open.

**Found by** an independent trial of servers from Debian.

**How it showed.** With privilege separation, as in vsftpd, no bug after the login was signed.

**Cause.** The record is private to each process. A child inherits its parent's, but nothing goes back.

**Fix.** None was tried. The processes would have to share a record, by each socket's inode, without giving an unprivileged one the others' plaintext.

**Test.** `recordings/login_in_another_process.py` in `testing/known-bugs/cases`.
