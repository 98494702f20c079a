# After a state transfer, a host could not read its own log without a snapshot

Ids: core-15. Fixed.

An independent test of the core found it.

**How it showed.** Every store had all 45 entries, the hosts showed 16, and the committee said `log_lost`.

**Cause.** Blocks that are copied after a state transfer lie behind newer ones in the file, and a start read the file in order.

**Fix.** After that pass, a start reads on by height for as long as the store has the next block. A store that is in order pays one look-up.

**Test.** `a_start_without_a_snapshot_reads_newer_blocks_that_lie_before_copied_ones`.
