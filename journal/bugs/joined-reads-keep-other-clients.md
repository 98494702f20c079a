# Joined reads keep a proxy's other clients

Ids: verdict-91. Fixed.

**Found by** an independent attack on the fixes to recordings and builds.

**How it showed.** A server read each request in five equal parts. The evidence held 10 of 20 other clients' tokens.

**Cause.** The minimiser joined reads across requests, and so lost their ends.

**Fix.** It replays them once one by one, and joins no read that drew an answer. That costs two replays. It is skipped for over 4,096 events, and does not help if the fault comes only when they are joined.

**Test.** [`joined_reads.py`](../../testing/known-bugs/cases/recordings/joined_reads.py). It depends on real time, so it does not gate CI.
