# A failed audit made the next one pass

Ids: operator-31. Fixed.

**How it showed.** The fleet had replaced entries that the operator had seen. One audit reported that, and the next said that the log verifies.

**Cause.** The audit's own download replaced the cache, which was the only record of the old entries, once the new log was 16 blocks longer.

**Fix.** An audit saves its log only if that continues the cached one.

**Test.** [`audit_forgets_changed_log.py`](../../testing/known-bugs/cases/operators/audit_forgets_changed_log.py).

**Cost.** None.
