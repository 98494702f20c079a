# The old log rested on 3f+1 ordinary hosts

Ids: storage-5, operator-16. Fixed.

**How it showed.** In a fleet that had begun to prune, the four archivists came back with empty disks. No member had had any fault, and yet no host had entry 2.
While the archivists were merely down, an operator with an empty cache could give no command, because it reads the log from the first block.

**Cause.** Any host but an archivist pruned between seats, and members copied no old blocks. Archivists are ordinary hosts after the first rotation, and any number of those may fail.

**Fix.** A host that can be seated never prunes, and copies what it lacks. A nominee accepts only once it has synced the whole log. So every committee has the log from its first moment.
Copying at the handover was the other choice, but the log would then rest on the retired members until the copy ended, and each hourly committee would fetch it all again.

The simulator excused a lost log once every archivist had lost a disk, and counted an archivist that was down as having every block. It now requires the whole log of every eligible host,
and checks each claim to have it, and each acceptance of a seat, against the sender's store.

**Tests.** `the_whole_log_outlives_the_disks_of_all_hosts_but_the_members` and `a_committee_has_the_whole_log_from_the_moment_that_it_is_seated`, in `testing/sim/tests/scripts/checkpoints.rs`. Both fail without the fix.
`a_nominee_accepts_only_once_it_has_synced_the_whole_log`, in `crates/protocol/host/tests/host/transfer/old_blocks.rs`, fails if a nominee does not wait.

**Cost.** Every eligible host's store grows by what an archivist's does, which `docs/operating.md` puts at 100 MB for a year of hourly rotations. A new or wiped eligible host fetches that much in the background.
If it is nominated before it has finished, it may be passed over like a host that is down. In a fleet whose hosts are all eligible, none prunes.
Liars could at first [hold up that copy for ever](copy-of-log-held-up.md).
