# An upgrade dropped a detector's report of a faulting read

Ids: agent-19. Fixed.

**How it showed.** A host answered 202 for an over-read, was down during an upgrade, and lost the old module. The read never got a signature on the new build.

**Cause.** Only a replay on the old module could tell a detector's read from [a harmless one in a guard's report](overtaken-harmless-read.md).

**Fix.** The detection's record says whether a detector reported such a bug, so its host needs no old module.

**Test.** `testing/known-bugs/cases/upgrades/overtaken_read_without_module.py`.

**Cost.** The store's record of a detection has one more field.
