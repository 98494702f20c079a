# A detected over-read got a signature for a harmless read of another build

Ids: core-130. Fixed.

An independent review of the fix of record-130 found it.

**How it showed.** Another enrolled build lacked the bug, but read one byte past every argument. That read was signed, and the build's servers stopped ordinary requests.

**Cause.** `compare_builds` took any new faulting read on the other build for the moved bug.

**Fix.** That change is undone, since a false signature is the worse fault. [record-130](moved-read-on-one-build.md) is open again.

**Test.** The case `upgrades/harmless_read_of_another_build.py`.
