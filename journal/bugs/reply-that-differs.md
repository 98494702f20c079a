# A small overrun ends the worker if an answered request answers otherwise when it runs again

Ids: undo-380. Open.

**Found by** an independent test of protected servers.

**How it shows.** A request and an overrun of 13 bytes came in one read. The worker ended with status 86, and dropped its other clients. The same overrun in a read of its own is rewound. The answer had one of these: a struct on the stack with a name that did not fill it, a new block's address (on a detector), `rdtsc` in assembly, `TCP_INFO`, or `sysconf(_SC_AVPHYS_PAGES)`. Release 0.2.0 does the same for the address and the time stamp, and lived through the unset bytes.

**Cause.** `is_sealed` in `contain/redo.c` takes all those for work that can run again. The search undoes the answered work, gets another reply, and can then only end the process. Without the search, the overrun would have run on in its array's room.

**Test.** `testing/known-bugs/run undo-380` is an expected failure.
