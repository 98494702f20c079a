# Held requests let an exploit pass in spite of `block_unchecked`

Ids: agent-30. Fixed.

**How it showed.** The committee had no quorum, and requests that tripped an undecided fault came through five proxies of one host. A confirmed exploit then passed a sixth, which had `--fail open`, in 7 of 32 tries.

**Cause.** [The fix for agent-25](many-proxies-fail-open.md) cut short the wait for a worker, but not the wait for the committee. The 256 requests that may be held took every connection that is not kept alive, for 1 s each, so the call for the service's policy was not accepted in time.

**Fix.** While the API is full, a request on such a connection is held for only 50 ms. Its report goes ahead.

**Test.** `testing/known-bugs/run agent-30`. It judges real time, so it does not gate CI.

**Cost.** With 768 connections open, a new variant may be answered as unchecked before the committee has decided. It then passes under `--fail open`, unless the service has `block_unchecked`.
