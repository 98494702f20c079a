# A rewind erases the store of a process that `_Fork` made

Ids: undo-131. Fixed.

**Found by** an independent test of [the fix for scoreboards](shared-volatile-store-commits.md). It is a regression since commit 485952e9.

**How it shows.** An attack sets a volatile price in an anonymous shared mapping. The other process then sets it to 42, and says so. After the rewind it is 0. With `fork` it stays 42.

**Cause.** `mappings.c` counts forks only by `pthread_atfork`, which `_Fork` and a bare `clone` bypass. So the mapping still counts as private, and the store is logged as a plain one.

**The fix.** After a call of `_Fork` or `clone`, or a fork through `syscall`, every shared mapping counts as shared. [A fork in assembly](fork-in-assembly.md) has a fix of its own.

**Test.** `testing/known-bugs/run undo-131`, and three scenes in `containment/sightings.c`.
