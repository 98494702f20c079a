# A host's status shows blocks that it is holding back

Ids: outside-29. Open.

**How it shows.** In the full audit's `very-lossy`, with seed 7, eight hosts started from old disks while they were cut off together. Six had 191 entries, and got the next block from the other two.
For 7 s their status said `height: 192`. But to the attack of entry 192, two answered 503, and one answered `block` with no `entry`. The check `nothing_returns` caught the last.
These hosts said that they were not ready. None allowed an attack, and nothing was lost.

**Cause.** A host [holds back the blocks below its anchor](bug-false-log-below-anchor.md) from its store and its guard, because they may be false. But `/v1/status` reads the protocol's own chain, which has them.
So `height` and `head` could also show a false history, if a retired committee's keys had leaked. That has not been tried.

**What is left to do.** No fix was tried. While blocks are held back, the status should come from the chain that the disk has, `Unmatched::base`.

**Test.** `testing/known-bugs/cases/status_ahead_of_guard.py` is expected to fail.
