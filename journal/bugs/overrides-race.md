# `cordon override` commands at once undid each other

Ids: operator-41. Fixed.

**How it showed.** Sixteen commands each overrode another entry, and exited with 0. Only some of those entries were then overridden.

**Cause.** Each read the file, added to it and replaced it, with no lock.

**Fix.** The command locks the key folder.

**Test.** [`overrides_race.py`](../../testing/known-bugs/cases/api/overrides_race.py).

**Cost.** None.
