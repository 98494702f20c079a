# A bug that a fix uncovered was taken for the fixed one

Ids: tools-50, tools-51. Fixed.

An independent test of the fixes to upgrades and restores found it. Once a bug was fixed, its evidence reached a second overflow, in another function. `upgrade` moved the first bug's revocation to it, and `revoke` lifted its signature too. Both succeeded, and its exploits passed.

**Cause.** A replay stops at its first faulting write, so the old build seemed to lack the second fault. An equal extent then made it the first bug under a new name.

**Fix.** A fault that shares neither site nor object with the bug must pass two more tests. It may not be in another function, at a site and an object that the old build has. And with the writes going ahead, as many like overruns must have come as have gone. That costs two more replays for each such bug. A first version compared single faults, and refused plain renames. Counting one for each overrun mended that.

**Test.** `the_bug_that_a_fix_uncovers_is_not_taken_for_the_fixed_one` in `crates/sandbox/verdicts/tests/servers.rs`.
