# Intact blocks behind a damaged one were never used

Ids: storage-15. Fixed.

**How it showed.** Each of eight hosts had one damaged block among the first four. All stayed at entry 3 of 6, although entries 5 and 6 were intact on every disk.

**Cause.** A start dropped every block after a gap, and nothing read them again once the gap was filled.

**Fix.** While its store has blocks above its log, a host asks the store for the next page whenever the log has grown, and checks it like a peer's (`host/src/recovery/stored_blocks.rs`).
Hosts need not serve blocks beyond a gap: whoever has the next block first catches up to it, and then has it in its log.
A covered block still needs the rest of its run on the same disk, or a certificate of its own on another.

**Test.** `hosts_that_each_have_a_different_damaged_block_put_the_whole_log_together`, in `testing/sim/tests/scripts/lost_data.rs`.

**Cost.** None. The blocks are appended again, as they were when they came from peers.
