# A power cut could take a host's anchor

Ids: ledger-6. Fixed.

**How it showed.** On the simulator's disk, 46 of 100 power cuts just after a checkpoint left no anchor, so the host trusted the first committee again.

**Cause.** Until the log was pruned, `keys/anchors` was replaced with no sync.

**Fix.** That file is always synced.

**Test.** `a_power_cut_after_a_checkpoint_leaves_an_anchor_whether_or_not_the_log_is_pruned`, in `testing/sim/tests/scripts/anchors.rs`.

**Cost.** Two syncs on every host for each checkpoint, which is once in 128 blocks.
