# A timer that removes a folder makes every check `unchecked`

Ids: verdict-283. Fixed.

**Found by** an independent test of fixes to the sandbox. It is a regression since commit b0ebf1a9.

**How it shows.** A thread calls `rmdir` twice a second on a spool that the build lacks, and ignores the result. No request is allowed, where 35448d4e allowed them.

**Cause.** `rmdir` now asks with `IN_FOLDER`, which `note_missing` reports as an opening. `needs_details` doubts any opening, [even a timer's](timer-looks-further.md).

**Fix.** `rmdir` asks only whether its folder exists, as `unlink` does for a file.

**Test.** The case `timer_removes_a_folder.py`.
