# A nominee that once failed to write its term key never tried again

Ids: storage-14. Fixed.

**How it showed.** The key folders of five hosts of eight were full for a moment. `cordon rotate` failed twice after there was room again.

**Cause.** The host asked once for each epoch, and the agent only logged a failure. The erasure of a key and the high-water mark were dropped in the same way.

**Fix.** The agent repeats every failed write to the key folder once a second, and shows it in `cordon_disk_failing` and `cordon_disk_errors_total`.

**Test.** `testing/known-bugs/cases/disks/term_key_never_retried.py`, and `failed_writes_are_tried_again_and_do_not_pile_up` in `crates/daemon/agent/src/files/key_writes.rs`.

**Cost.** None.
