# Exports have no order for a fleet whose build has fixed one of their bugs

Ids: tools-322. Fixed.

**Found by** an independent test of the [receipts for imports](../decisions/receipts-for-imports.md).

**How it shows.** An earlier export had a bug observed, and a later one enforced it. Both had a second bug, which the new fleet's build had fixed. Each import exited with 1 for that bug alone. After both, in either order, the first bug's exploit passed. Commit 53bc130f does the same.

**Cause.** An import that exits with 1 leaves no receipt. So [tools-284](earlier-export-observes-again.md) and [tools-285](later-export-loses-to-an-earlier.md) remain for such a fleet.

**Fix.** An import now leaves a receipt if all that it left out is entries whose exploits trip nothing. A word on such a bug gets a note of another kind. It is therefore still given once a build with that bug is enrolled, and a third fleet does not take the export's revocations for superseded.

**Cost.** Such an import takes one more entry, and so one more approval.

**Test.** [`exports_with_a_fixed_bug.py`](../../testing/known-bugs/cases/upgrades/exports_with_a_fixed_bug.py).
