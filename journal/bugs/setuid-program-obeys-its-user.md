# A setuid program obeyed a table that its user had made

Ids: clients-110. Fixed.

**Found by** an independent reading of the fixes to arming.

**How it showed.** An ordinary user started a program that was setuid root, and that `cordon cc` had compiled. It mapped that user's table and mailbox. The table names the command that replaces a lost sidecar, so the user could choose what root runs.

**Cause.** The runtime trusted whatever sealed file it found at its descriptors.

**Fix.** A program that gains an id takes only files that root made. `cordon run` refuses to start one for any other user, so that no status calls it armed. A program with file capabilities is not affected: the command would not inherit them.

**Test.** [`setuid_program.py`](../../testing/known-bugs/cases/arming/setuid_program.py).
