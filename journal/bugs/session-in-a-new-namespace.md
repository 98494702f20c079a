# A server that gives each session a namespace gets no signature

Ids: user-220. Fixed.

**Found by** an independent trial of servers from Debian.

**How it showed.** vsftpd serves nobody in the sandbox. `cordon service build` gives no warning of that, and `cordon status` calls it protected until the first attack is `unreproduced`. The case also shows with 0.2.0.

**Cause.** The sandbox's filter fails a `clone` that asks for a namespace with `ENOSYS`. vsftpd asks for `CLONE_NEWIPC`, and falls back to `fork` only after `EINVAL` or `EPERM`. `start_as_fitting_user` accepts a server that listens, even if its probe gets no answer.

**Fix.** `clone` and `unshare` carry on as if they had made the namespaces, as `chroot` does, and fail with `EPERM` once the server has given up root. The first process in a namespace of ids sees itself as 1. A namespace of users is still refused. A build carries its own replay library, so a stored one needs `cordon upgrade`.

With this, [user-221](root-that-looks-writable.md) and [user-3](login-in-another-process.md), Debian's vsftpd had all four planted bugs signed, with and without privilege separation. A server that no client reaches in the sandbox is now [refused at the build](session-runs-the-server-again.md).

**Test.** `recordings/session_in_a_new_namespace.py` in `testing/known-bugs/cases`.
