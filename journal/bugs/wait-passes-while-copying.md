# `status --wait` passed while a new committee had no evidence

Ids: core-9. Fixed.

An independent test of the core found it.

**How it showed.** After a rotation, ordinary hosts were wiped one at a time, each after `cordon status --wait`. About 350 of 400 captured exploits were lost.

**Cause.** The wait heeded only members that had lost a disk. A new member copies the evidence after it is seated.

**Fix.** The wait lasts until 2f+1 members lack no evidence. Evidence can be lost for good, so a member that has copied none for 30 s counts too, and in such a fleet each wait takes that long.

**Test.** The case `operators/wait_passes_while_copying.py`.
