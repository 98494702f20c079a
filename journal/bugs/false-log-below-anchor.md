# A wiped host took a false log below its anchor

Ids: storage-12. Fixed.

**How it showed.** The holders of the first committee's keys gave a wiped host one false block. It enforced the false signature, and then refused the true log.
Given as many false blocks as its anchor's height, and a freshness certificate, it became ready.

**Cause.** A host that had not reached its anchor still took blocks from the roster's committee, and enforced and saved them. At the anchor's own height nothing had been compared yet.

**Fix.** A host holds the blocks below its anchor in memory, and neither enforces nor saves them, nor becomes ready, until a block that the anchor's committee sealed has followed. That block's hash covers them all.
If no block follows for 3 s, or the anchor is not passed in 30 s, the host starts from a checkpoint instead, and copies the old blocks by their hashes. Always starting from a checkpoint would have been
simpler, but every wiped host would then fetch each certificate twice.

**Tests.** `a_fork_that_ends_at_the_anchor_makes_no_host_ready` and `a_fork_below_the_anchor_is_not_enforced_and_gives_way_to_the_true_log`, in
`crates/protocol/host/tests/host/transfer/false_logs.rs`. Both fail without the fix.

**Cost.** A wiped host blocks nothing from its log until it has passed its anchor, where it used to block each signature as it arrived. It holds those blocks in memory, which is about `history_bytes` at most.
