# `cordon events` ended with "revoked" for a signature that was in force

Ids: operator-28. Fixed.

**How it showed.** A signature was revoked, allowed and confirmed again. The command printed one confirmation, and then the revocation.

**Cause.** It keeps one poll's events in a map by kind and signature.

**Fix.** The log's events stay a list, in the log's order. A poll's detections come before them, and its blocked requests after the last confirmation.

**Test.** [`events_out_of_order.py`](../../testing/known-bugs/cases/operators/events_out_of_order.py). Run `testing/known-bugs/run operator-28`.

**Cost.** None.
