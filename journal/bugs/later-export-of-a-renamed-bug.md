# A later export loses to an earlier one if this fleet's build renames the bug

Ids: tools-321. Fixed.

**Found by** an independent test of the [receipts for imports](../decisions/receipts-for-imports.md).

**How it shows.** As [tools-285](later-export-loses-to-an-earlier.md) did, but the new fleet's build has the bugs' functions under other names. The later import exits with 0, and both exploits pass. Commit 53bc130f does the same.

**Cause.** A later word goes by its bug's first name in the export, in `bug_here` and `words`. This log has the bug only under its own build's name.

**Fix.** The import first [follows each bug by its evidence](../decisions/one-name-for-a-bug.md), and weighs the words of both logs under the name that it has here.

**Cost.** Such an import replays the evidence twice.

**Test.** [`later_export_of_a_renamed_bug.py`](../../testing/known-bugs/cases/upgrades/later_export_of_a_renamed_bug.py).
