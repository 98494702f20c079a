# Two restarts of a cut-off agent hide its attacks

Ids: clients-21. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** `cordon events` never printed the attacks between the restarts, and noted no omission.

**Cause.** The feed went from the last start that it knew straight to the newest.

**Fix.** Once it has all of one start's records, it asks the host for those of the next. An agent of 0.2.0 answers that it has none, and is followed as before.

**Cost.** The first records after a restart come one poll later.

**Test.** [`attacks_between_restarts.py`](../../testing/known-bugs/cases/arming/attacks_between_restarts.py).
