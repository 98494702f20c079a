# A slow client is cut off while no other waits

Ids: record-220. Open.

An independent test of the promises found it. A client sent 400 KB of a check or a detection to an idle host, and paused for 12 s. It got 400, although the API says that a slow client is cut off only while others wait. 0.2.0 does the same.

**Cause.** `read_body` applies `LARGE_BODY_STALL_TIMEOUT` to every body of over 256 KiB, whether or not another needs its memory. By the code, `SINGLE_REQUEST_TIMEOUT` likewise ends a connection after 30 s if 512 others are open. That was not run.

**What would fix it.** Both could apply only while another client waits.

**Test.** [`slow_large_body.py`](../../testing/known-bugs/cases/api/slow_large_body.py).
