# `cordon join` says that a host has joined a fleet which has never heard of it

Ids: operator-23. Open.

**How it shows.** All six hosts exited with 0, and stayed in the old fleet. `cordon init` went on waiting for them.

**Cause.** A founding token names only the operator's key, so the host takes it for its own fleet's, and returns without asking.

**The fix to try.** Put the new fleet's seed, or another random number of its genesis, into the token.

**Test.** [`join_refounded_fleet.py`](../testing/known-bugs/cases/join_refounded_fleet.py). Run `testing/known-bugs/run operator-23`.
