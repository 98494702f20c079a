# If only pruned hosts survive, an operator with no cache can give no command

Ids: core-20. Open.

An independent test of the operator's tools found it. It takes the loss of every eligible host's `data`.

**How it shows.** The committee resumes and confirms new signatures, but `cordon revoke` says that the current log could not be read.

**Cause.** The operator's client reads the log only from the roster on, and no host has the first blocks any more.

**What a fix needs.** The client must start from a checkpoint, as a host does. There was no time to try that.

**Test.** The expected failure `operators/only_pruned_hosts_survive.py`.
