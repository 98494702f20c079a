# A pruning dropped records that were saved after it was chosen

Ids: storage-17, seeds-2. Fixed.

**How it showed.** A synced detection was gone after a pruning, if its signature had been revoked and allowed since the checkpoint. A host that became an archivist pruned the blocks that it had just copied.

**Cause.** Every record was judged by the checkpoint's state. A copied block cancelled the pruning only if the store had a snapshot, and had that block already.

**Fix.** Pruning keeps every record that follows the checkpoint's block in the file. Any block that it would drop cancels it, whether it is waiting or under way.

**Test.** `pruning_drops_a_detection_only_if_it_is_from_before_the_checkpoint`, `a_new_archivist_does_not_prune_what_it_has_just_copied` and
`the_flush_of_a_first_snapshot_does_not_prune_a_new_archivists_copy`, in `crates/protocol/store/tests/runs.rs`.

**Cost.** A few obsolete records stay until the next pruning.
