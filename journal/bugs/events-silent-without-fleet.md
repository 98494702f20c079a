# `cordon events` fell silent when it lost the fleet

Ids: operator-32. Fixed.

**How it showed.** Every host was stopped, and the command printed nothing, as it does in a quiet fleet.

**Cause.** It checked that it had the current log only at its start.

**Fix.** It checks at every poll, and says when it loses the current log and when it has it again.

**Test.** [`events_silent_without_fleet.py`](../../testing/known-bugs/cases/operators/events_silent_without_fleet.py).

**Cost.** None.
