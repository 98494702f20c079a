# A file that a replay makes is on another device than its neighbours

Ids: verdict-421. Fixed.

**Found by** an independent test of [the fix for a written file's inode](sockets-and-files-that-differ.md).

**How it shows.** A correct server compares `st_dev` of a file that it has made with that of its folder, or of a packed file that it has open for writing. They differ in the replay alone. If the server then faults, a legitimate request is taken for an exploit. It breaks B2 and B4.

**Cause.** A new file lives in memory, and shows that device. The folder's differed before that fix too. The packed file's differs only since, because it now keeps its first device.

**Fix.** A new file shows the bundle's device, and an inode from 2^30 up, in `stat` and in its folder's listing. That has ten digits, as the inodes of new folders already had, and as a large disk's do. A stored build needs `cordon upgrade`.

**Test.** `testing/known-bugs/run verdict-421`, and `kernel.rs` in the replay's tests.
