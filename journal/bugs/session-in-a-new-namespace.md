# A server that gives each session a namespace gets no signature

Ids: user-220. Open.

**Found by** an independent trial of servers from Debian.

**How it showed.** vsftpd serves nobody in the sandbox. `cordon service build` gives no warning of that, and `cordon status` calls it protected until the first attack is `unreproduced`. The case also shows with 0.2.0.

**Cause.** The sandbox's filter fails a `clone` that asks for a namespace with `ENOSYS`. vsftpd asks for `CLONE_NEWIPC`, and falls back to `fork` only after `EINVAL` or `EPERM`. `start_as_fitting_user` accepts a server that listens, even if its probe gets no answer.

**Fix.** None was tried. `answer_fork` could leave out those flags. With its default privilege separation, vsftpd also needs a fix of [user-3](login-in-another-process.md).

**Test.** `recordings/session_in_a_new_namespace.py` in `testing/known-bugs/cases`.
