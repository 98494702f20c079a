# A viewer's seal spoils a roster

Ids: tools-225. Fixed.

**Found by** an independent test of the operator's tools.

**How it shows.** `cordon roster sign` with a viewer's key exits with 0 and replaces the file. Commands then refuse it with `the roster was changed after it was signed`, and no operator's seal mends it.

**Cause.** `add_seal` finds the key among the roster's operators, viewers included, and `seal_roster` saves the roster whether or not the new seal verifies.

**Fix.** `roster sign` refuses a viewer's key.

**Test.** [`viewer_seals_the_roster.py`](../../testing/known-bugs/cases/joins/viewer_seals_the_roster.py).
