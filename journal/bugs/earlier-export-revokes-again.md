# An earlier export revoked what a later one had in force

Ids: tools-57. Fixed.

An independent test of the fixes to upgrades and restores found it. A bug was revoked, exported, allowed, signed again and exported again. Importing the later export and then the earlier one revoked it.

**Cause.** [The fix for tools-20](traffic-overrules-revocation.md) took the imported signature for a detector's, since nothing in the new log showed the `allow`.

**Fix.** An import links each undone revocation to its bug, under a number that is hashed from the old fleet and the entry. A linked revocation outweighs nothing. That costs one more command. Giving a bar and an `allow` instead was rejected by reasoning: an earlier export would then undo a later one's revocation. [A bug that was not signed again](earlier-export-bars-an-allowed-bug.md) is still revoked.

**Test.** `testing/known-bugs/cases/upgrades/restore_by_two_operators.py`.
