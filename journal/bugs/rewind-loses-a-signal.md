# A rewind undoes a handler that `sigset` installed

Ids: undo-383. Open.

**Found by** an independent test of protected servers.

**How it shows.** A handler of SIGHUP set a flag while the server ran an attack. After the rewind the flag was clear. Release 0.2.0 does the same.

**Cause.** `contain/signals.c` encloses the handlers of `sigaction`, `signal` and `__sysv_signal`. The C library's `sigset` bypasses those, so its handler's stores are logged as the request's. `bsd_signal`, `sysv_signal` and `ssignal` have no wrapper either, and were not tried.

**Test.** `testing/known-bugs/run undo-383` is an expected failure.
