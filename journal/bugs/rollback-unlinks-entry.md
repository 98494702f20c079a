# After `allow`, a rollback lost overrides, observations and revocations

Ids: tools-12. Fixed.

An independent test of the operator's tools found it. A bug was revoked and allowed on one build, and signed under another name on the next. After a rollback, hosts that had lifted that entry blocked again.

**Cause.** No move was recorded for an allowed bug, and the log ignores a move to a name that it knows.

**Fix.** Upgrades record the moves of allowed bugs too. Where two names are known already, the upgrade links the entry for overrides, repeats its observation, and revokes the other name if the revocation is the later word. No command revokes an allowed name, so that one is confirmed first, and blocks for a moment on its own build.

**Test.** `testing/known-bugs/cases/upgrades/rollback_after_allow.py`.
