# A tail call to a pure function of the C library prevents a rewind

Ids: undo-136. Fixed.

**Found by** an independent test of [the fix for pure functions' caches](rewind-frees-a-pure-cache.md). It is a regression since commit 485952e9.

**How it shows.** A helper ends with `return strverscmp(...)`, and the request then meets a confirmed null pointer. The worker ends, where the request used to be undone. The same holds for `index`, `rawmemchr`, `cbrt` and the function `isalpha`.

**Cause.** `logPureCall` in `undo.cpp` cannot look for allocations after a tail call, so it commits before any that `undo_effects.cpp` does not list.

**The fix.** In armed code, such a call is an ordinary one if it leaves the code that `cordon cc` compiled. A tail call through a pointer already was.

**Test.** `testing/known-bugs/run undo-136`.
