# Two restarts of a cut-off agent hide its attacks

Ids: clients-21. Open.

**Found by** an independent test of the clients and connectors.

**How it showed.** `cordon events` never printed the attacks between the restarts, and noted no omission.

**Cause.** The feed goes from the last start that it knew straight to the newest.

**Left to try.** Have each page of records name the next start that the host has records of.

**Test.** [`attacks_between_restarts.py`](../../testing/known-bugs/cases/arming/attacks_between_restarts.py).
