# A session that checks that it cannot write to its root gets no signature

Ids: user-221. Fixed.

**Found by** an independent trial of servers from Debian.

**How it showed.** With `one_process_model` and no `isolate`, vsftpd ends an anonymous session in the sandbox with "refusing to run with writable root inside chroot()". The real server goes on, so bugs after the login are `unreproduced`.

**Cause.** In the sandbox, `access` with `W_OK` still succeeds on root's folders after `setuid`.

**Fix.** A process that has given up root is told that it cannot write to `/`, unless the server made that folder or changed its mode. A build does not say who owns its other folders, and a daemon's own are usually writable, so those stay so. Doubting both answers would not help, since vsftpd serves nobody with one of them.

**Cost.** A session that is jailed in a folder of its own user, and tests `/` by that name, now gets the wrong answer.

**Test.** `recordings/root_that_looks_writable.py` in `testing/known-bugs/cases`.
