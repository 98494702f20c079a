# A session that checks that it cannot write to its root gets no signature

Ids: user-221. Open.

**Found by** an independent trial of servers from Debian.

**How it showed.** With `one_process_model` and no `isolate`, vsftpd ends an anonymous session in the sandbox with "refusing to run with writable root inside chroot()". The real server goes on, so bugs after the login are `unreproduced`.

**Cause.** In the sandbox, `access` with `W_OK` still succeeds on root's folders after `setuid`.

**Fix.** None was tried.

**Test.** `recordings/root_that_looks_writable.py` in `testing/known-bugs/cases`.
