# A rewind frees the cache of a library's `const` function

Ids: clients-130. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** An attack was the first request to call a function of an unchecked library that makes its cache on first use. After the rewind, another client's note got that memory, and the library overwrote it. With GLib's `g_strerror`, a later legitimate request hung the server.

**Cause.** `Logger::logEverything` skips each call that LLVM believes to write nothing. A header's `const` or `pure` says so, though the function may allocate. So the call does not commit, and the rewind frees its blocks but leaves the library's pointers to them.

**The fix.** Such a call commits afterwards if it has allocated or freed. A tail call to unchecked code [becomes an ordinary call](pure-tail-call-ends-worker.md), or commits beforehand if the program demands a jump. Pausing the log was rejected, since a crash inside the function could then not be undone. An allocation is still missed behind a checked function that touches no memory at all, if that is reached by a tail call.

**Test.** [`rewind_frees_a_pure_cache.py`](../../testing/known-bugs/cases/servers/rewind_frees_a_pure_cache.py).
