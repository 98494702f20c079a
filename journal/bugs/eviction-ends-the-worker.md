# A fault after an eviction ended the worker

Ids: public-23. Fixed.

**Found by** a tester who planted the shapes of public reports in small servers.

**How it showed.** Waking one client evicted the next, whose freed node the loop then followed. The bug was signed, and each variant still ended the server, because `close` committed the request.

**The fix.** Closing another client's connection is put off until the commit, which comes before the thread waits, accepts or opens a file. A rewind then keeps that client. Three variants of the tester's now end no server.

**What still commits.** Closing the request's own connection, which may be its reply. Closing anything else. Any close in a process with threads, where another thread could be waiting for that connection's end.

**Not built: public-24.** There a timer's health check stores through null when its back end closes. A rewind would fail that read, and so lead to the same store. The tester suggested skipping the store, since it reads nothing. But `entry = find(key); entry->value = new; reply("OK")` would then acknowledge a write that never happened, whenever the client is unknown and cannot be dropped. An ended worker tells no such lie. The same step would spare all 123 workers that `differential.rs` still ends, which shows only that its null stores have no purpose. So a null pointer after committed work still ends its worker, under contain-1, and the status now shows that.

**Test.** `testing/known-bugs/run public-23`.
