# A waiting import has new signatures only observed

Ids: tools-54. Partly fixed.

An independent test of the fixes to upgrades and restores found it. With two operators, an export with one entry that one host observed made every host pass a newly confirmed bug, until the last approval.

**Cause.** An entry can be observed only once it is in the log. So [a hold](../decisions/carrying-a-standing.md) observes all new signatures meanwhile, and it did so on every host.

**Fix.** The hold now names only the hosts that observe those signatures. They still pass a new bug until the import or enrolment ends, and they are all the hosts if an observation is for all, or has `--except`. `cordon status` shows the gap. The rest needs a new kind of entry that observes a bug by its name, which was not built.

**Test.** `testing/known-bugs/cases/upgrades/restore_by_two_operators.py` has the fixed part. `known_bugs` in `crates/tools/operator/src/commands/builds/observing.rs` has the rest.
