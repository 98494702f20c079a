# `cordon join` told a removed founder that it had joined

Ids: operator-40. Fixed.

**How it showed.** A founder was removed. Its original command was run again, and exited with 0.

**Cause.** With the token of `cordon init`, the command looked only at the roster. A first fix also read the host's own log, but a founder that was down when it was removed never gets that entry.

**Fix.** Unless the host's log is known to be current, the command asks other hosts whether the fleet is running. If one says so, it succeeds only once that log is current and has the host, as it does with any other token.
A removed host cannot get a current log, and no liar's word replaces one.

If no running host answers, it cannot tell a fleet that is out of reach from one that has not started. It used to warn and succeed, so that founders could repeat their command. It now exits with 3, for an unknown outcome.
A founder that finishes an interrupted join still gets 0, since `cordon init` itself has just answered.

**Test.** [`removed_founder_joins.py`](../../testing/known-bugs/cases/joins/removed_founder_joins.py) and [`founder_removed_while_down.py`](../../testing/known-bugs/cases/joins/founder_removed_while_down.py).
The second needs a host to answer within 2 s, so it does not gate CI. `a_founder_of_a_running_fleet_needs_a_current_log`, in `crates/tools/operator/src/join/founder.rs`, does. It tests the decision, but not the query.

**Cost.** Once the fleet is running, the command must be run as the agent's user. A repeated command takes 2 s longer while the fleet is not running. It takes 30 s to fail for a founder that was removed while it was down.
It can also fail for an enrolled founder, if the committee is paused or a liar says that a stopped fleet is running.

A script that repeats a founder's command before any agent has started must accept status 3. The Ansible role does not repeat it.
[`removed_founder_hears_nobody.py`](../../testing/known-bugs/cases/joins/removed_founder_hears_nobody.py) tests the case in which nobody answers.
