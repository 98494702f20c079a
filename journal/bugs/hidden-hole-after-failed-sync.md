# A failed sync and a restart left a hole that nothing showed

Ids: storage-3. Fixed.

**How it showed.** Each member in turn had a failed sync, was restarted, and was healthy for a minute. After a later power cut the members had three entries of six.

**Cause.** After a failed sync Linux keeps the pages readable and never writes them. A new process read them, and took them to be saved.

**Fix.** A start syncs the store and drops its cached pages (`POSIX_FADV_DONTNEED`) before it reads it. The hole then shows at once, and the host fetches what it lacks.

**Test.** `a_restart_after_a_failed_sync_leaves_no_hidden_hole`, in `testing/sim/tests/scripts/lost_data.rs`. The checker no longer counts a candidate as synced
because it can be read after a failed sync. No test makes a real kernel fail a write.

**Cost.** Every start syncs the store, and reads it from the disk and not from the cache.
