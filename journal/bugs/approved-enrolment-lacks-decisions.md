# An approved enrolment brought no decision back

Ids: tools-55. Fixed.

An independent test of the fixes to upgrades and restores found it. Two operators enrolled a retired service. `approve` succeeded and the status was healthy, but the signatures and revocations were gone until someone ran `enrol` again.

**Cause.** `approve` and the status knew only of unfinished upgrades.

**Fix.** `approve` goes on with the enrolment. If a step needs another approval, it exits with 1, and says to run `cordon enrol` again after that until it succeeds. The status shows a gap while the same module lacks one of its earlier entries. For a changed module it shows none, since only a replay can tell. The finder's script expects one approval to bring a revocation back, and now stops at that exit status.

**Test.** `testing/known-bugs/cases/upgrades/restore_keeps_lifts.py`, and a unit test in `crates/tools/operator/src/commands/builds/mod.rs`.
