# A rewind keeps the time zone that an attack chose

Ids: undo-404. Open. Ids: undo-400. Fixed.

**Found by** an independent test of fixes to the runtime.

**How it showed.** A server gave `putenv` a buffer once, and rewrote it whenever a request wanted another zone. An attack chose a zone, called `tzset` and followed a null pointer. It was rewound, and the next client got a time that was nine hours off. That is undo-400, which came with commit f162630b: before it the worker ended. With `localtime` in place of `tzset`, commit 97854cde gives the wrong time too, which is undo-404.

**Cause.** The rewind puts back the text of `TZ`, but not the C library's tables. `localtime_r` does not look at `TZ` again. A server that calls `setenv` or `putenv` for each change is safe, since those commit.

**The fix.** `tzset` is off the list in `pass/undo_effects.cpp` again, so it commits.

**What is left.** `localtime`, and by the C library's manual `ctime`, `mktime` and `strftime`, take up the zone too. No fix was tried. They could commit if the log holds the text of `TZ`, or a rewind that crosses one could call `tzset`.

**Test.** `testing/known-bugs/run undo-404` asserts the fix, and is an expected failure for `localtime`.
