# A rewind undoes a handler that `sigset` installed

Ids: undo-383. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A handler of SIGHUP set a flag while the server ran an attack. After the rewind the flag was clear. Release 0.2.0 does the same.

**Cause.** `contain/signals.c` encloses the handlers of `sigaction`, `signal` and `__sysv_signal`. The C library's `sigset` bypasses those, so its handler's stores are logged as the request's. `bsd_signal`, `sysv_signal` and `ssignal` have no wrapper either, and were not tried.

**The fix.** All four have wrappers.

**The cost.** That of `sigset` is not exported, since it would replace a library's variable of that name. So it misses a call from a shared library that `cordon cc` has compiled. A bare system call is missed too.

**Tests.** `testing/known-bugs/run undo-383`, and `a_handlers_store_stays_whichever_call_installed_it`, in `containment/calls.c`.
