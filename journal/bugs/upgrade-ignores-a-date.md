# An upgrade took a bug for fixed if the new build ignored its date

Ids: sandbox-16. Fixed.

**How it showed.** A bug had [dated evidence](silent-other-path.md). The next build had the same bug, and its start-up read the clock. The evidence was clean on it, so the comparison of the two builds had neither a successor nor a doubt, which means that the bug is fixed.

**Cause.** Such a build replays all evidence at the fixed time, and the comparison did not know that.

**Fix.** The bug is now in doubt, as one is whose exploit runs out of budget on the new build.

**Test.** `a_bug_is_not_taken_for_fixed_because_the_new_build_ignores_its_date` in `crates/tools/operator/src/commands/carry/successors.rs`.

**Cost.** The operator must decide such an upgrade, even if the bug is fixed. The new build cannot get the signature, which is the open part of sandbox-4.
