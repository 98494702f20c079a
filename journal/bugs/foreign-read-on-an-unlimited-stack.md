# A rewind zeroes stored data if a library has its own `read` and the stack has no limit

Ids: undo-450. Fixed.

**Found by** an independent test of [the fix for undo-420](foreign-read-leaves-zeros.md).

**How it shows.** A library defines `readv`, and only passes the call on. The server has once started a second thread, and runs under `ulimit -s unlimited`. Its first thread reads an attack straight into a stored record, and after the rewind the record begins with zeros. The record is intact with a limit on the stack, with no second thread, or if another thread does the read. Commit 97854cde keeps it.

**Cause.** In a program with several threads, `lend` in `contain/staging.c` stages a read only on the thread's own stack. `find_main_stack` gives an unlimited stack the size 0, so the first thread passes for a coroutine.

**The fix.** No thread lends its memory any more. [Each such read has a buffer of its own](foreign-read-leaves-zeros.md).

**Test.** `testing/known-bugs/run undo-450`.
