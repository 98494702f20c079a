# A request during an import lost a revocation

Ids: tools-58. Fixed.

An independent test of the fixes to upgrades and restores found it. An older server got a revoked bug signed while the import ran. The import said that the bug stayed revoked, and legitimate requests were blocked.

**Cause.** A move does nothing if the log has just gained its new name, and nothing checked afterwards.

**Fix.** The command plans again after its moves and bars, and revokes what was signed meanwhile.

**Test.** `testing/known-bugs/cases/upgrades/request_during_import.py`. It depends on real time, so CI does not run it.
