# A host starts on a forged block that its snapshot covers

Ids: W9. Fixed.

A review of weakened tests found it. The audit had been changed to move the snapshot aside whenever it covered the forged block.

**How it showed.** Someone with `disk.key` changed the bug that an old block names. The host started, and `/v1/log` showed the false name. Its verdicts stayed right, since they come from the snapshot.

**Cause.** A start read no block that its snapshot covers.

**Fix.** A start follows the hashes back from the checkpoint's block, as far as it has every block. If one does not match, it does not use the snapshot, and reads its blocks as a host without one does. That costs a start one more decoding of each stored block. Blocks that a pruning host keeps beyond a gap are not checked.

**Test.** [`forged_block_under_a_snapshot.py`](../../testing/known-bugs/cases/disks/forged_block_under_a_snapshot.py), which fails without the fix. The audit leaves the snapshot in place again.
