# A flood hides a fault that no replay reproduces

Ids: verdict-161. Fixed.

**Found by** a reading of how `cordon status` learns of such faults.

**How it showed.** If the agent gave up on a fault while servers were stopping many other attacks, the status still called the service protected.

**Cause.** The fault was tallied only if the allowance of log lines had room for its line.

**Fix.** It is tallied first.

**Test.** `servers/unreproduced_in_a_flood.py` in `testing/known-bugs/cases`.
