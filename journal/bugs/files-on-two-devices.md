# A file that a replay makes is on another device than its neighbours

Ids: verdict-421. Open.

**Found by** an independent test of [the fix for a written file's inode](sockets-and-files-that-differ.md).

**How it shows.** A correct server compares `st_dev` of a file that it has made with that of its folder, or of a packed file that it has open for writing. They differ in the replay alone. If the server then faults, a legitimate request is taken for an exploit. It breaks B2 and B4.

**Cause.** A new file lives in memory, and shows that device. The folder's differed before that fix too. The packed file's differs only since, because it now keeps its first device.

**Why it is open.** No fix has been tried. A new file could show the bundle's device, but would then need an inode that no packed file has, and that is no longer in print than a real one. The earlier fix stays: of 31 comparisons with the live server, it mended ten of inodes and devices, and broke this one.

**Test.** `testing/known-bugs/run verdict-421`, an expected failure.
