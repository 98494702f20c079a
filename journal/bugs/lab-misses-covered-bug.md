# The lab says that a covered bug was never confirmed

Ids: lab-2. Fixed.

**Found by** an independent test that ran the lab on unfamiliar services.

**How it showed.** With two bugs on one block, `cordon lab run` reported that the second was never confirmed.

**Cause.** The lab merges names only within one bug, and its checker waits for each exact name.

**Fix.** The plan takes a service's outbreaks in order of time, and gives each the name of an earlier one that covers it. Its own variants are still probed. Two such outbreaks at one instant are taken in the file's order, which the fleet may not follow.

**Test.** [`lab_misses_covered_bug.py`](../../testing/known-bugs/cases/detections/lab_misses_covered_bug.py).
