# Clients that stalled in large bodies kept a full API for 30 s

Ids: core-300. Fixed.

**Found by** a review of [the fix for slow clients](slow-large-body.md), which caused it. No release has it.

**How it showed.** 768 clients each sent 270 KB of a check, and stalled. Another client's small check then waited 30 s, where it had waited 9 s before that fix. A stalled connection that was kept alive was never closed.

**Cause.** A stalled large body was cut off only when another needed its memory, and not when another needed its connection.

**Fix.** After 10 s it is also cut off as soon as the API is full.

**What it leaves.** Others can still wait for those 10 s, as in 0.2.0.

**Test.** [`stalled_large_bodies_fill_api.py`](../../testing/known-bugs/cases/api/stalled_large_bodies_fill_api.py).
