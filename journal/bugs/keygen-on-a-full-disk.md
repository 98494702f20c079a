# `cordon keygen` on a full disk leaves an empty key

Ids: tools-450. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** On a full disk, `cordon keygen operator` exited with 1, and left an empty file. Once there was space, every run said that the file was not a key. `cordon keygen host` likewise refused its folder.

**Cause.** The file was created, and then the write failed. A key is never overwritten.

**Fix.** If the write fails, the file that this run has just created is removed. A command that is killed between the two steps still leaves an empty file, and a disk that fills between a host's three files leaves the earlier ones. Delete those by hand.

**Test.** [`keygen_on_a_full_disk.py`](../../testing/known-bugs/cases/operators/keygen_on_a_full_disk.py).
