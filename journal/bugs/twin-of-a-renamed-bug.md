# `revoke` misses the twin entry of a renamed bug

Ids: tools-263. Fixed.

**Found by** random commands against a model, with seed 13. Seed 23 shows the like, after an import.

**How it shows.** A bug was renamed by an upgrade, revoked and allowed. Two of its variants were then detected at one moment, and got an entry each. `cordon revoke` of one succeeded, and the other went on blocking its variant.

**Cause.** `with_twins` wants the two bugs' first names to cover each other, so that two bugs which come to share a place stay apart. Here one first name is of the old build, and the other of the new.

**Fix.** Two bugs are also twins if one had moved to a name that covers the other, before the log had that other. Two bugs that came to share a place later still stay apart. Seeds 13 and 23 pass.

**Test.** [`twin_of_a_renamed_bug.py`](../../testing/known-bugs/cases/upgrades/twin_of_a_renamed_bug.py).
