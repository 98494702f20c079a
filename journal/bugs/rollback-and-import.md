# A rollback, an interrupted upgrade and an import lost or reversed decisions

Ids: operator-11, operator-14, operator-22. Fixed.

**How it showed.** Rolling back over a fix left the bug unguarded, and lost a revocation. After `cordon allow` during an upgrade, the upgrade said "stays blocked" of an exploit that was allowed. An import put a revoked signature in force. An upgrade that another operator overtook exited with 0.

**Cause.** An upgrade read only the active build, took "not open" for done, and took "not staged" for active. An import had its own code, with no care for revocations.

**Fix.** One routine, `commands/carry`, does all three. It replays the evidence of every build that was ever active, takes the latest decision about each bug, and brings the build to that state from whatever state it is in. It checks the result before it activates the build, and `cordon approve` repeats that check. An import that has revocations stages the same module again, so that none of them is ever enforced. It fails if it could not carry an entry over.

**Test.** `upgrades_keep_decisions.py`, `import_keeps_revocations.py` and `upgrade_overtaken.py` in `testing/known-bugs/cases`.

**Cost.** Each upgrade fetches and replays the evidence of every earlier build, so its time grows with the number of upgrades. The ledger lets the active module be staged a second time.
