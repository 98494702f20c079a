# A later export loses to an earlier one if this fleet's build renames the bug

Ids: tools-321. Open.

**Found by** an independent test of the [receipts for imports](../decisions/receipts-for-imports.md).

**How it shows.** As [tools-285](later-export-loses-to-an-earlier.md) did, but the new fleet's build has the bugs' functions under other names. The later import exits with 0, and both exploits pass. Commit 53bc130f does the same.

**Cause.** A later word goes by its bug's first name in the export, in `bug_here` and `words`. This log has the bug only under its own build's name.

**What would fix it.** Replay the export's evidence first, and give each word under the name that it trips here. That was not built.

**Test.** [`later_export_of_a_renamed_bug.py`](../../testing/known-bugs/cases/upgrades/later_export_of_a_renamed_bug.py), an expected failure.
