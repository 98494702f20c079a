# The lab says that a covered bug was never confirmed

Ids: lab-2. Open.

**Found by** an independent test that ran the lab on unfamiliar services.

**How it showed.** With two bugs on one block, `cordon lab run` reported that the second was never confirmed.

**Cause.** The lab merges names only within one bug, and its checker waits for each exact name.

**Left to try.** Let any enforced signature that covers a name meet that need, and still probe that bug's variants.

**Test.** [`lab_misses_covered_bug.py`](../../testing/known-bugs/cases/detections/lab_misses_covered_bug.py).
