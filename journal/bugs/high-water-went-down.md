# The high-water mark went down

Ids: storage-9. Fixed.

**How it showed.** Wiped members fetched a part of the log, and their marks went from 3 to 1. After one more restart they certified a second entry 2.

**Cause.** The process compared a new mark with its own copy, which began at 0, and not with the file.

**Fix.** The copy is gone, and a mark is compared with the file. The folder is synced too, the first time that a process writes the mark.

**Test.** `the_high_water_mark_does_not_go_down_after_a_restart`, in `crates/daemon/agent/src/files/key_folder.rs`.

**Cost.** One small read for each mark.
