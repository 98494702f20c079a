# A slow client was cut off while no other waited

Ids: record-220. Fixed.

An independent test of the promises found it. A client sent 400 KB of a check or a detection to an idle host, and paused for 12 s. It got 400, although the API says that a slow client is cut off only while others wait. 0.2.0 does the same.

**Cause.** `read_body` applied `LARGE_BODY_STALL_TIMEOUT` to every body of over 256 KiB, whether or not another needed its memory. `SINGLE_REQUEST_TIMEOUT` likewise ended a connection after 30 s if 512 others were open.

**Fix.** A body that has stalled for 10 s is cut off when another finds the memory full. The limit of 30 s applies only while the API has no room for another connection. That second change has no test of its own.

**Tests.** [`slow_large_body.py`](../../testing/known-bugs/cases/api/slow_large_body.py), and `a_stalled_body_gives_up_its_room_only_when_another_lacks_some`.
