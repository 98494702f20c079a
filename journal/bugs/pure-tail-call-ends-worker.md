# A tail call to a pure function of the C library prevents a rewind

Ids: undo-136. Open.

**Found by** an independent test of [the fix for pure functions' caches](rewind-frees-a-pure-cache.md). It is a regression since commit 485952e9.

**How it shows.** A helper ends with `return strverscmp(...)`, and the request then meets a confirmed null pointer. The worker ends, where the request used to be undone. The same holds for `index`, `rawmemchr`, `cbrt` and the function `isalpha`.

**Cause.** `logPureCall` in `undo.cpp` cannot look for allocations after a tail call, so it commits before any that `undo_effects.cpp` does not list.

**Test.** `testing/known-bugs/run undo-136` is an expected failure.
