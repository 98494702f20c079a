# A rewind frees the cache of a library's `const` function

Ids: clients-130. Open.

**Found by** an independent test of protected servers.

**How it showed.** An attack was the first request to call a function of an unchecked library that makes its cache on first use. After the rewind, another client's note got that memory, and the library overwrote it. With GLib's `g_strerror`, a later legitimate request hung the server.

**Cause.** `Logger::logEverything` skips each call that LLVM believes to write nothing. A header's `const` or `pure` says so, though the function may allocate. So the call does not commit, and the rewind frees its blocks but leaves the library's pointers to them.

**Left to try.** Pause the log around such a call, or commit if it allocates.

**Test.** [`rewind_frees_a_pure_cache.py`](../../testing/known-bugs/cases/servers/rewind_frees_a_pure_cache.py), an expected failure.
