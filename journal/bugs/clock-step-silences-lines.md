# A clock that was set back silenced the log of attacks

Ids: clients-13. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** After a step of two minutes, none of ten attacks had a log line.

**Cause.** The allowance of lines ran on the wall clock.

**Fix.** It runs on the monotonic clock.

**Test.** [`clock_step_silences_lines.py`](../../testing/known-bugs/cases/arming/clock_step_silences_lines.py).
