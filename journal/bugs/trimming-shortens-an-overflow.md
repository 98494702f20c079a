# An upgrade dropped the signature of an exploit that had been trimmed

Ids: outside-21. Fixed.

**How it showed.** An exploit of 300 KB overflowed a buffer of 1,000 bytes, and was blocked. An upgrade only made the buffer 100 KB. It called the bug fixed, and the same exploit was then allowed.

**Cause.** [Trimming](padded-exploit-is-late.md) kept any cut after which the same bugs tripped, so it cut the overflow itself down to 64 KiB. An upgrade replays only the trimmed input.

**Fix.** A cut is kept only if every fault also reaches exactly as far as before. [Padding that only a later build needs](trimmed-padding-at-upgrade.md) has a fix of its own.

**Cost.** One more replay of the whole input. An exploit that is one overflow of megabytes is no longer trimmed, and [is late](large-exploit-is-late.md).

**Test.** [`trimmed_overflow_at_upgrade.py`](../../testing/known-bugs/cases/upgrades/trimmed_overflow_at_upgrade.py). Run `testing/known-bugs/run outside-21`.
