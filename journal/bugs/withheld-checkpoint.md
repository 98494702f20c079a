# A true checkpoint that only a traitor had stopped a state transfer

Ids: ledger-1. Fixed.

**How it showed.** Traitors kept the certificate of a checkpoint to themselves, offered that checkpoint to a member that needed a state transfer, and fell silent.
The member never caught up, although its correct peers offered the checkpoint before. The committee needed its vote, so nothing more was confirmed.

**Cause.** A host fetched only the newest checkpoint that it had been offered, and only from the sources that offered that very one.

**Fix.** Each source is asked for the state that it offered, in turn with the others. A state is given up only for a newer one that has arrived whole.
A newer state that is on its way outlasts a skip to an older one, so liars cannot restart the transfer with old checkpoints either.

**Test.** `a_true_checkpoint_that_liars_withhold_does_not_hold_up_an_older_one`, in `crates/protocol/host/tests/host/transfer/liars.rs`. It fails without the fix.

**Cost.** While peers offer different checkpoints, a host fetches parts of each, and holds them in memory. The limit of 12 requests in flight is unchanged.
