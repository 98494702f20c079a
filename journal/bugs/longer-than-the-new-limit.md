# An upgrade to a lower `max_request_bytes` stranded longer exploits

Ids: record-10, record-12. Fixed.

An independent test of the whole system found both.

**How it showed.** A detection between the two builds' limits got 429 for ever. One that was kept across the upgrade was dropped in silence once the old build was retired.

**Cause.** The body was read up to the newest build's limit, and the older build asked for it again. And an input that was too long for a build counted as tripping nothing there.

**Fix.** The body is read up to the greatest limit of the enrolled builds. On a build for which it is too long, the host cuts it to fit. The first way of doing so lost some bugs, and an exploit that cannot fit is still lost. Both are [core-32](cut-that-lost-the-bug.md).

**Test.** The case `detections/longer_than_the_new_limit.py`.
