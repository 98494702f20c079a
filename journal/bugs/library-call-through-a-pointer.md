# A call of the C library through a pointer is not checked

Ids: clients-140. Open.

**Found by** an independent test of protected servers.

**How it showed.** A server had `memcpy` in a table of functions. A variant copied 200 bytes through it into the 8-byte block that a signature named, and was answered. A direct call was stopped.

**Cause.** `calleeOf` in `pass/library.cpp` knows only direct calls. The manual lists no such limit.

**Left to try.** Give a checked wrapper to each listed function whose address the program takes.

**Test.** [`library_call_through_a_pointer.py`](../../testing/known-bugs/cases/servers/library_call_through_a_pointer.py), an expected failure.
