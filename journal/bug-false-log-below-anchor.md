# A wiped host takes a false log below its anchor

Ids: storage-12. Open.

**How it shows.** The holders of the first committee's keys gave a wiped host one false block. It enforced the false signature, and then refused the true log.
Given as many false blocks as its anchor's height, and a freshness certificate, it became ready.

**Cause.** A host that has not reached its anchor still takes blocks from the roster's committee. At the anchor's own height nothing has been compared yet, and
the comparison that follows is of the committee alone.

**The fix to try.** Put the log's hash in the anchor. Let a host below its anchor start from a checkpoint, and fetch the old blocks afterwards. Otherwise it
should enforce nothing until it has matched the anchor.

**Test.** `a_fork_that_ends_at_the_anchor_makes_no_host_ready` and `a_fork_below_the_anchor_is_not_enforced_and_gives_way_to_the_true_log`, in
`crates/protocol/host/tests/host/transfer/known_bugs.rs`.
