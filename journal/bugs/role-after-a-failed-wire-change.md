# After a failed change of the wire version, the Ansible role refuses a rolling play

Ids: tools-323. Fixed. No release has it.

**Found by** an independent test of [the role's note of an unfinished restart](role-is-run-again.md), which caused it.

**How it shows.** A package with another wire version could not be installed. A rolling play with the running package was then refused: `This package speaks another wire version`. Only a play that restarted every agent at once would pass.

**Cause.** The note kept the word `wire`, and the next run took that for a fact about its own package.

**Fix.** The note's word now only permits a play on all hosts at once, with `cordon_change_wire`. It no longer demands one.

**Test.** [`role_after_a_failed_wire_change.py`](../../testing/known-bugs/cases/operators/role_after_a_failed_wire_change.py).
