# A full disk under `keys` flooded the agent's log

Ids: storage-26. Fixed.

**How it showed.** With `keys` on a full file system, a member logged `cannot save a file` four times a second for as long as it had an unordered candidate. The line that said why it was not voting blamed the store, which was on another disk.

**Cause.** The copies of [committee-21](forgotten-seal.md) were written by the code for checkpoints, which logs each failure. A checkpoint is not retried, but a flush is.

**Fix.** A failure to write `keys/unordered` is logged once, as that of any flush is, and the error names the file.

**Test.** `a_failure_to_write_the_copies_beside_the_keys_names_their_file` in the agent's `files/disk.rs`. The number of lines was checked only by hand.

**Cost.** None.
