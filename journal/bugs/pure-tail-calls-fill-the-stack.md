# Tail calls between pure functions fill an armed server's stack

Ids: undo-141. Open.

**Found by** an independent test of [the fix for tail calls to pure functions](pure-tail-call-ends-worker.md). It is a regression since commit 485952e9.

**How it shows.** Two functions that are declared pure end by calling each other, and one is in a shared library that `cordon cc` built. A legitimate request makes three million such calls. Once the server has a signature for another bug, it drops that client.

**Cause.** `needsFrame` in `tail_calls.cpp` makes an ordinary call of each jump to a pure function in another library, even if that library is checked too. So the stack overflows.

**Test.** `testing/known-bugs/run undo-141` is an expected failure.
