# A host's status shows blocks that it is holding back

Ids: outside-29, outside-31, storage-30. Fixed.

**How it showed.** In the full audit's `very-lossy`, with seed 7, eight hosts started from old disks while they were cut off together. Six had 191 entries, and got the next block from the other two.
For 7 s their status said `height: 192`. But to the attack of entry 192, two answered 503, and one answered `block` with no `entry`. The check `nothing_returns` caught the last.
These hosts said that they were not ready. None allowed an attack, and nothing was lost.

The same cause let a host block a request after it had obeyed a switch to observe-only mode (storage-30). Restored from an older disk, it [blocks nothing until it has that switch again](revoked-again-after-restart.md).
But it resumed blocking, by its old log, as soon as it held the switch back.

**Cause.** A host [holds back the blocks below its anchor](false-log-below-anchor.md) from its store and its guard, because they may be false. But the agent read the protocol's own chain, which has them.

**Fix.** The status, the metrics, `/v1/log` and the wait for a lost switch read `Host::installed_chain`, which leaves those blocks out.
So does `cordon join`, where only a false log could make a difference. No test shows that.

That alone caused a new bug (outside-31). A held-back block still took its signatures off `/v1/confirmed`, so a host blocked by a signature that was in neither that list nor its log.
A host now forgets a confirmed signature only once the block is no longer held back, and the list and `unordered` go by the same chain as `height`.

The answer to a recovery query still counts those blocks. It also says that the host is not ready, so `cordon status` shows the host as catching up.

**Test.** `status_ahead_of_guard.py`, `confirmed_but_held_back.py` and `lift_held_back.py`, in `testing/known-bugs/cases`.

**Cost.** While a host catches up to its anchor, its `height` stands still and then jumps.
