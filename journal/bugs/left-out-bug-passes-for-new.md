# A second import does not enforce a bug that the first left out

Ids: tools-441. Fixed.

**Found by** an independent test of the fix for [tools-322](exports-with-a-fixed-bug.md), which caused it. No release had it.

**How it showed.** An export enforced a bug, and observed new ones. The fleet's build lacked the bug, so the import left it out. After a rollback a detector got it signed, as new. A second import exited with 0, and the bug stayed observed.

**Cause.** An import that has a receipt leaves the observers of every signed bug alone. The first import now leaves a receipt, and a bug of which no operator has spoken has no note of its own in it.

**Fix.** If the receipt says that something was left out, the import still enforces what the export enforces, unless this fleet's operators have spoken of that bug.

**Test.** [`left_out_bug_passes_for_new.py`](../../testing/known-bugs/cases/upgrades/left_out_bug_passes_for_new.py).
