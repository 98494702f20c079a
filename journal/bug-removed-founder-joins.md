# `cordon join` told a removed founder that it had joined

Ids: operator-40. Partly fixed.

**How it showed.** A founder was removed. Its original command was run again, and exited with 0.

**Cause.** With the token of `cordon init`, the command looked only at the roster.

**Fix.** It also reads the host's own log, if there is one. It cannot wait for that to be current, because the fleet may not have started.

**Test.** [`removed_founder_joins.py`](../testing/known-bugs/cases/removed_founder_joins.py).

**Cost.** Once the agent has run, the command must be run as the agent's user.

**What stays open.** A founder that was down when it was removed never gets that entry, so the command still exits with 0, and the agent stays at `catching_up`. That breaks promise D65. No fix was tried.
[`founder_removed_while_down.py`](../testing/known-bugs/cases/founder_removed_while_down.py) is expected to fail.
