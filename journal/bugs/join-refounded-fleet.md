# `cordon join` said that a host had joined a fleet which had never heard of it

Ids: operator-23. Fixed.

**How it showed.** All six hosts exited with 0, and stayed in the old fleet. `cordon init` went on waiting for them.

**Cause.** A founding token names only the operator's key, so the host takes it for its own fleet's, and returns without asking.

**Fix.** A founding token holds a hash of the new fleet's seed, and a roster must match it. A host of the old fleet is told that it belongs to another
fleet. The token does not hold the seed itself, with which a founder could choose an id that has a seat.

**Test.** [`join_refounded_fleet.py`](../../testing/known-bugs/cases/joins/join_refounded_fleet.py). Run `testing/known-bugs/run operator-23`.

**Cost.** A founding token is 32 bytes longer.
