# A rewind zeroes stored data if a library has its own `read`

Ids: undo-405. Open. Ids: undo-401, undo-420. Fixed.

**Found by** an independent test of fixes to the runtime. It came with [the fix for coroutines](coroutines-share-staged-input.md).

**How it showed.** A server read an update straight into its stored record. A preloaded library defined `readv`, and only passed the call on. The update was an attack, and after the rewind every client got an empty record. Commit 97854cde kept the record. Release 0.2.0 left the attack's bytes in it.

**Cause.** No read of such a program was staged, so the bytes that it displaced were unknown.

**The fix.** Each thread has a part of its memory that nothing else writes, and lends that to one such read at a time. A rewind takes displaced bytes only if they came from the same buffer.

**Wrong at first, undo-420.** A thread that ended gave its memory back, although a waiting coroutine still had that part. When another thread resumed it, the read failed with `EFAULT`, and a legitimate client was dropped. An independent test of the fix found that. A program with several threads now lends the part only on a thread's own stack.

**The cost.** Each thread reserves 2 MB more of address space. If it ends while a coroutine has that part and another has read since, its log stays mapped.

**What is left** is undo-405. A read still leaves zeros if it begins while another coroutine of its thread waits in one, after a jump out of one, or in any coroutine of a program with several threads. We did not build a part for each read: thousands of waiting coroutines would each need a mapping. And every read of such a program still commits, so a null pointer after a read of a file ends its worker.

**Tests.** `testing/known-bugs/run undo-401 undo-381 undo-420`. `undo-405` is an expected failure.
