# `cordon init` did not sync the operator's files

Ids: operator-33. Fixed.

**How it showed.** strace saw no sync of the roster, of `operator.toml` or of their folder, although the founders had joined. No power was cut.

**Cause.** They were written like any other file. The operator's key was synced, but not its name.

**Fix.** All of these, and the modules, are synced before a founder is told that it has joined. So is a roster that `cordon roster sign` changes.

**Test.** [`init_syncs_nothing.py`](../../testing/known-bugs/cases/joins/init_syncs_nothing.py).

**Cost.** A few syncs at the founding.
