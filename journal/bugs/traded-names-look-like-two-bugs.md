# A bug whose function traded names with another was taken for a second bug

Ids: tools-59. Fixed.

The case for [storage-20](revocation-noted-by-name.md) found it. Two like functions traded places in a new build. `upgrade` gave the bug a separate entry there, so revoking that left the old build's signature in force.

**Cause.** [The fix for tools-50](uncovered-bug-takes-a-revocation.md) took any fault in another function that the old build has for a second bug.

**Fix.** Such a fault can be the same bug if both builds have both names, it overruns a variable of the same name by as much, and the old build's replay runs to its end without it. Heap blocks have no variable, so they still count as two bugs. The cost is that an edit which sends the exploit to an exact copy of the faulty code looks like a rename.

**Test.** `a_bug_is_followed_to_a_name_that_its_twin_had` in `crates/sandbox/verdicts/tests/servers.rs`, and `testing/known-bugs/cases/disks/revoked_again_on_old_build.py`.
