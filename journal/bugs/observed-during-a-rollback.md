# A rollback undoes an `observe off` that is given while it runs

Ids: tools-423. Fixed.

**Found by** an independent test of the operator's tools, in which two operators gave commands at one moment.

**How it shows.** A renamed bug had an entry on each of two builds, and was revoked and allowed. It was signed again on the newer alone, and observed. One operator ended the observation while another's rollback waited for a slow host. Both exited with 0, and the old build only observed the bug. `cordon status` lists that entry. 0.2.0 enforces the bug, since it carried no observation to such a name.

**Cause.** No move ties the two names, so `complete` gives the old name its observers by a command. It reads them before `await_modules`, and never again.

**Fix.** The observers are planned again after the wait. From then on they are in the log by name, and `observe --entry` also changes those of a name that has yet to be signed. Only the first part has a test.

**Test.** [`observed_during_a_rollback.py`](../../testing/known-bugs/cases/upgrades/observed_during_a_rollback.py).
