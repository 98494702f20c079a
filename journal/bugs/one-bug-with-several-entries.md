# Each entry of a bug needed its own `revoke` and `allow`

Ids: K18. Fixed.

The audit's random sequences found it, and a review found that the audit had then been changed to give the extra commands. A bug that is detected during a roll-out gets an entry for each of its names. `revoke` lifted one and warned, and `allow` said nothing of the other.

**Cause.** Only an upgrade links names, and it never links two that the log knows.

**Fix.** `revoke`, `allow` and `observe --entry` give their own command first. They then replay the members' evidence on the other builds, and give a command for each name that is surely the same bug. `revoke` also covers a name that has no entry yet. With several operators, each approval drafts the next. It costs a replay on each build, and the entries change one after another. A local override covers the other entry only after an upgrade or a rollback has linked them.

**Test.** `testing/known-bugs/cases/upgrades/decisions_against_a_model.py`, and `a_bug_that_is_found_on_either_build_is_stopped_in_both`. The audit's `sequences` gives one command of each kind again.
