# A full disk and one revocation disarmed a new server

Ids: clients-33, record-6. Fixed.

**Found by** independent tests of the clients and of the promises.

**How it showed.** After one of two signatures was revoked, a server that started with no agent had neither.

**Cause.** The agent deleted a table that it could not replace. The sidecar took only the lifts from the note beside the socket.

**Fix.** If the file cannot be replaced, the agent overwrites it in the blocks that it has. If a table that lifts something does not fit those, it writes the old one without the lifted signatures. It deletes the file only if that fails too. A sidecar that finds no saved table starts from the note.

**Cost.** A power cut during such an overwrite can leave a damaged table, which counts as none. A file system that copies on write may refuse the overwrite.

**Test.** [`full_disk_loses_table.py`](../../testing/known-bugs/cases/arming/full_disk_loses_table.py). Also `a_server_starts_with_the_unsaved_table_if_the_saved_one_is_gone`, in `crates/tools/cordon/tests/sidecar`.
