# If only pruned hosts survive, an operator with no cache can give no command

Ids: core-20. Open.

An independent test of the operator's tools found it. It takes the loss of every eligible host's `data`.

**How it shows.** The committee resumes and confirms new signatures, but `cordon revoke` says that the current log could not be read.

**Cause.** The operator's client reads the log only from the roster on, and no host has the first blocks any more.

**What a fix needs.** The client must start from a checkpoint, as a host does, and that is not enough. A host proves a checkpoint from the anchor in its `keys`. An operator with no cache has only the roster, so it would need every handover since the first, and pruning drops those blocks. After one pruned handover nothing that it trusts leads to the present committee, and a checkpoint on any host's word could be a liar's. So the operator must be given an anchor from outside, which is a new step of recovery. This comes from reading `store/src/prune.rs` and `storage/transfer`, and nothing was built. Keep a copy of the operator's `cache`.

**Test.** The expected failure `operators/only_pruned_hosts_survive.py`.
