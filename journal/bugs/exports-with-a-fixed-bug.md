# Exports have no order for a fleet whose build has fixed one of their bugs

Ids: tools-322. Open.

**Found by** an independent test of the [receipts for imports](../decisions/receipts-for-imports.md).

**How it shows.** An earlier export had a bug observed, and a later one enforced it. Both had a second bug, which the new fleet's build had fixed. Each import exited with 1 for that bug alone. After both, in either order, the first bug's exploit passed. Commit 53bc130f does the same.

**Cause.** An import that exits with 1 leaves no receipt. So [tools-284](earlier-export-observes-again.md) and [tools-285](later-export-loses-to-an-earlier.md) remain for such a fleet.

**What would fix it.** Leave a receipt if all that was left out is signatures whose exploits trip nothing. A revocation that was left out must still prevent one, or a third fleet would take it for superseded. That was not built.

**Test.** [`exports_with_a_fixed_bug.py`](../../testing/known-bugs/cases/upgrades/exports_with_a_fixed_bug.py), an expected failure.
