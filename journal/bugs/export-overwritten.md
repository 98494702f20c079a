# A failed `cordon audit --export` destroyed the last good export

Ids: operator-5. Fixed.

**How it showed.** The regular export ran once after every disk was lost. It replaced a file that had three signatures with one that had none, and `cordon import` then exited with 0.

**Cause.** The export was saved before the verdict was known, over whatever was there, and without a sync.

**Fix.** An export replaces a file only if its audit passed and that file is an earlier export of the same log. Any other goes to `FILE.failed-HASH`, and the command fails. Exports and drafts of commands are synced, with their folder.

**Test.** `a_fleet_can_be_seen_and_rescued` exports after a failed audit, and after the log was given up. No test cuts the power during an export.

**Cost.** Failed exports with different contents pile up until someone deletes them. After the log has been given up, the regular export fails until the old file is moved away.
