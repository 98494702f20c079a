# `cordon upgrade` exits with 0 for a build that never became active

Ids: operator-22. Open.

**How it shows.** The command was paused once its build was enrolled, and another operator upgraded the service. It then exited with 0 and printed its own
build, while the other was active.

**Cause.** It takes a build that is no longer staged to be active.

**The fix to try.** Succeed only if the build is the active one.

**Test.** [`upgrade_overtaken.py`](../testing/known-bugs/cases/upgrade_overtaken.py). Run `testing/known-bugs/run operator-22`.
