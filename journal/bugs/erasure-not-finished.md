# The retry of a failed erasure did nothing

Ids: storage-21. Fixed.

**How it showed.** If the sync of an erasure failed, the next attempt reported success and left the file. The term key could still be on the disk.

**Cause.** The retry looks for the file by its key, which the first attempt had overwritten in the page cache.

**Fix.** An erasure also writes, syncs and deletes each term key's file that is all zeros.

**Test.** `an_erasure_that_was_cut_short_is_finished_by_the_next_attempt`.

**Cost.** None.
