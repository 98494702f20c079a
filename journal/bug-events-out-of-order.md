# `cordon events` ends with "revoked" for a signature that is in force

Ids: operator-28. Open.

**How it shows.** A signature was revoked, allowed and confirmed again. The command printed one confirmation, and then the revocation.

**Cause.** It keeps one poll's events in a map by kind and signature.

**The fix to try.** Keep the log's events as a list, in the log's order.

**Test.** [`events_out_of_order.py`](../testing/known-bugs/cases/events_out_of_order.py). Run `testing/known-bugs/run operator-28`.
