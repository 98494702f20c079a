# After `allow`, a rollback lost overrides, observations and revocations

Ids: tools-12, tools-36. Fixed.

An independent test of the operator's tools found it. A bug was revoked and allowed on one build, and signed under another name on the next. After a rollback, hosts that had lifted that entry blocked again. An import also dropped a signature in force, if its bug had once been allowed on a later build.

**Cause.** No move was recorded for an allowed bug, and the log ignores a move to a name that it knows. An export's decisions were weighed by the order of their builds.

**Fix.** Upgrades record the moves of allowed bugs too. Where two names are known already, the upgrade links the entry for overrides, repeats its observation, and revokes the other name if the revocation is the later word. No command revokes an allowed name, so that one is confirmed first, and blocks for a moment on its own build. Among builds that shared their signatures, one that stands outweighs one that was allowed.

**Test.** `testing/known-bugs/cases/upgrades/rollback_after_allow.py`, and `signature_that_came_back.py` beside it.
