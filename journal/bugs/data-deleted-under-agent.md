# An agent went on voting after its `data` was deleted

Ids: ledger-2. Fixed.

**How it showed.** With `data` deleted under each running member in turn, the fleet looked healthy and certified an entry. After a restart no member had any entry.

**Cause.** Writes and syncs succeed on a file that has no name.

**Fix.** Each write and each sync checks that the open file is still the one that `data/store` names, and that it has not shrunk. The engine has the store's thread check too: after a failed write,
when an operator sends anything, and otherwise every 5 s. It exits if the check fails. The next start is that of a host that has lost its disk.

**Test.** `nothing_counts_as_saved_once_the_store_is_deleted_replaced_or_cut_short`, in `crates/daemon/agent/src/files/disk.rs`.

**Cost.** Two `stat` calls for each check. The host does not guard until it is started again, which systemd does after a second.
