# A damaged byte in an unpacked build lasts until a reboot

Ids: K33. Partly fixed.

**Who found it.** A long run with disk faults.

**How it showed.** Flipped bits in the cache once made `cordon audit` find no evidence for a true entry.

**Cause.** Only the sizes and dates of unpacked files were checked.

**Fix.** A copy in the cache has the hash of its files. An agent checks it each hour in the background, and unpacks the build again if it differs or is absent. A start checks it only if a file has been written to since the last check, or if that is a day old. [Hashing at every start](../decisions/warm-sandboxes.md) made outbreaks late.

**What remains.** A sandbox notices no damage by the disk until the next check. [Deleting the cache](deleted-cache-changes-verdicts.md) mends that at once.

**Failed attempt.** We hashed the copy after every replay, which passed the expected failure's test. Replaying 188 benign requests of Redis then took 59 to 70 s, where it had taken 12 to 14 s (three runs each, of a debug build on busy cores). Signing one attack can take hundreds of replays, so it was undone. Dates of files would show a write but not a disk's damage, and a check in the background would still let the next verdicts through. Both were built later.

**Cost.** An agent hashes at most one unpacked build a minute.

**Test.** `a_damaged_byte_in_an_unpacked_build_is_mended`. The expected failure is `a_damaged_byte_is_mended_while_its_sandbox_runs`.
