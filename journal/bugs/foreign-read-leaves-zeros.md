# A rewind zeroes stored data if a library has its own `read`

Ids: undo-405, undo-401, undo-420. Fixed.

**Found by** an independent test of fixes to the runtime. It came with [the fix for coroutines](coroutines-share-staged-input.md).

**How it showed.** A server read an update straight into its stored record. A preloaded library defined `readv`, and only passed the call on. The update was an attack, and after the rewind every client got an empty record. Commit 97854cde kept the record. Release 0.2.0 left the attack's bytes in it.

**Cause.** No read of such a program was staged, so the bytes that it displaced were unknown.

**The first fix.** Each thread had a part of its memory that nothing else writes, and lent that to one such read at a time. A rewind takes displaced bytes only if they came from the same buffer.

**Wrong at first, undo-420.** A thread that ended gave its memory back, although a waiting coroutine still had that part. When another thread resumed it, the read failed with `EFAULT`, and a legitimate client was dropped. An independent test of the fix found that. A program with several threads now lends the part only on a thread's own stack.

**That left undo-405.** A read still left zeros if it began while another coroutine of its thread waited in one, after a jump out of one, or in any coroutine of a program with several threads. We had not built a part for each read, guessing that thousands of waiting coroutines would each need a mapping.

**The fix.** That guess was wrong. One sparse mapping holds 65,536 buffers of 16 MB, which belong to the process, and a bitmap says which are in use. No thread lends its memory any more, which also ends [undo-450](foreign-read-on-an-unlimited-stack.md) and [undo-451](coroutine-outlives-the-first-thread.md). Two other reads that left zeros take such a buffer too: one whose buffer has over 2 MB, and one that waits while the server is dormant. A read of a file commits only if `read` itself is the foreign function.

| Option | Why not |
|---|---|
| A block from `malloc` for each read | A read that is left by a jump would leak its whole capacity of used memory. A buffer leaks only the pages that input has reached |
| Take no checkpoint if the old bytes are unknown | The first attack after a signature would end the worker, and lose all its data |
| Stage every dormant read | An event loop is armed after its wait, before it reads, so it would pay a copy for nothing |

**The cost.** A process reserves 1 TB more of addresses. A dormant server that reads without polling copies its input once more.

**The limits.** The old bytes are still unknown, and become zeros, if the buffer has over 16 MB, if over 2 MB arrive in one read, after 65,536 reads that never returned, or if the signature arrives during `recvmmsg` or a read of a polled descriptor.

**Tests.** `testing/known-bugs/run undo-405 undo-401 undo-381 undo-420`.
