# A host copied a false history, and said that it had the whole log

Ids: storage-13. Fixed.

**How it showed.** With the first committee's leaked keys, peers gave a wiped archivist 15 false blocks under its true checkpoint. It saved them, and `whole_log` became true.

**Cause.** The copy was checked only forwards from the roster, and ended at a height. Its hash was never compared with the host's own log.

**Fix.** The state now lists the height and the hash of each block that holds a checkpoint. The host keeps copied blocks in memory until they reach the next such block, saves them if the hash matches,
and otherwise goes back to the last match and asks another peer.

**Test.** `a_false_history_is_not_saved_and_gives_way_to_the_true_one`, in `crates/protocol/host/tests/host/transfer/old_blocks.rs`. It fails without the fix.

**Cost.** The format of the state changes, and it grows by about 35 bytes for each checkpoint. The blocks between two checkpoints wait in memory.
