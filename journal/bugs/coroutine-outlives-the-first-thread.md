# A client is dropped if its coroutine outlives the program's first thread

Ids: undo-451. Fixed.

**Found by** an independent test of [the fix for undo-420](foreign-read-leaves-zeros.md), of which it is the rest.

**How it shows.** In an armed server with one thread, a coroutine waits in a library's own `recv`. The server then starts a second thread, and the first calls `pthread_exit`. When the second resumes the coroutine, the read fails with `EFAULT`, and a legitimate client is dropped. It is served if the first thread stays, or if the server is dormant. Commit 97854cde drops it too, and release 0.2.0 serves it.

**Cause.** While a program has one thread, `lend` in `contain/staging.c` gives that thread's memory to a coroutine. The thread unmaps it when it ends, unless another read has begun since.

**The fix.** No thread lends its memory any more. [Each such read has a buffer of its own](foreign-read-leaves-zeros.md).

**Test.** `testing/known-bugs/run undo-451`.
