# A rewind frees the states of `regexec` if the server has its own `malloc`

Ids: undo-403. Fixed.

**Found by** an independent test of fixes to the runtime. It came with [the longer list of harmless calls](harmless-call-ends-worker.md).

**How it showed.** A server had its own `malloc`, compiled by `cordon cc`. Attacks allocated, called `regexec` and were rewound. After three of them, a legitimate text no longer matched. Commit 97854cde ended the worker instead.

**Cause.** `regexec` runs with the log paused, and keeps the states that it allocates. The rewind put the allocator's variables back as they were before the attack's own allocation, so later requests got the states' memory.

**The fix.** `regexec` and `strerror_r` commit if the program's `malloc` is compiled code.

**The cost.** Such a server's request cannot be undone across either call. Older rows that pause, such as `fnmatch` and `localtime`, may allocate too. They were neither changed nor tested with such an allocator.

**Test.** `testing/known-bugs/run undo-403`.
