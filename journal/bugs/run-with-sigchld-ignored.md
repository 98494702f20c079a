# `cordon run` failed if SIGCHLD was ignored

Ids: public-10. Fixed.

**Found by** an independent test that started from other tools' public bug reports.

**How it showed.** It said `cannot start the sidecar: No child processes`.

**Cause.** The kernel keeps no exit status while SIGCHLD is ignored.

**Fix.** The signal has its default during that one wait, and the server gets the parent's choice.

**Test.** `a_server_ignores_just_the_signals_that_its_parent_did`, in `crates/tools/cordon/tests/sidecar`.
