# A fault after an eviction ended the worker

Ids: public-23. Fixed.

**Found by** a tester who planted the shapes of public reports in small servers.

**How it showed.** Waking one client evicted the next, whose freed node the loop then followed. The bug was signed, and each variant still ended the server, because `close` committed the request.

**The fix.** The descriptor is closed at once, but a copy under a distant number keeps the connection until the commit, which comes before the thread waits or accepts. A rewind puts the copy back. Three variants of the tester's now end no server.

**Wrong at first.** We put off the `close` itself, and guessed that any later use of the descriptor would commit. A tester tried 27 calls. A read returned the evicted client's next bytes, so an event loop with a stale event could carry out its request, and `fstat`, `getpeername` and three others succeeded. Listing those calls would have left the next one out. With the copy, the kernel itself gives each its answer.

**The cost.** Three more system calls for each such close. The evicted client sees its connection end only when the request commits, so after any long computation.

**What still commits.** Closing the request's own connection, which may be its reply. Closing anything else. Any close in a process with threads, where another could take the number, or with its own seccomp filter, or with no free descriptor 256 or more further on.

**Not built: public-24.** There a timer's health check stores through null when its back end closes. A rewind would fail that read, and so lead to the same store. The tester suggested skipping the store, since it reads nothing. But `entry = find(key); entry->value = new; reply("OK")` would then acknowledge a write that never happened, whenever the client is unknown and cannot be dropped. An ended worker tells no such lie. The same step would spare all 123 workers that `differential.rs` still ends, which shows only that its null stores have no purpose. So a null pointer after committed work still ends its worker, under contain-1, and the status now shows that.

**Test.** `testing/known-bugs/run public-23`.
