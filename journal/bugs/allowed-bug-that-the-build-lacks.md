# An earlier export signs an allowed bug that the fleet lacked at first

Ids: tools-442. Fixed.

**Found by** an independent test of the fix for [tools-420](earlier-export-signs-an-allowed-bug.md).

**How it showed.** A later export had a bug revoked and allowed, and was imported while the fleet's build lacked that bug. After a rollback, an earlier export brought the signature back. Every import exited with 0.

**Cause.** An import noted that an entry was undone only if its bug had a name on some build.

**Fix.** It notes that in any case. Such an import may take one more entry, and so one more approval.

**Test.** [`allowed_bug_that_the_build_lacks.py`](../../testing/known-bugs/cases/upgrades/allowed_bug_that_the_build_lacks.py).
