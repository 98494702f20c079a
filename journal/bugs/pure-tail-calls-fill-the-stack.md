# Tail calls between pure functions fill an armed server's stack

Ids: undo-141. Fixed.

**Found by** an independent test of [the fix for tail calls to pure functions](pure-tail-call-ends-worker.md). It is a regression since commit 485952e9.

**How it shows.** Two functions that are declared pure end by calling each other, and one is in a shared library that `cordon cc` built. A legitimate request makes three million such calls. Once the server has a signature for another bug, it drops that client.

**Cause.** `needsFrame` in `tail_calls.cpp` makes an ordinary call of each jump to a pure function in another library, even if that library is checked too. So the stack overflows.

**The fix.** For a target outside its own module, armed code asks the runtime whether `cordon cc` compiled it, and if so keeps the jump. That also holds for tail calls through pointers. A program that is not position-independent, and that itself takes such a function's address, gets a stub's address, and so still makes a call.

**Test.** `testing/known-bugs/run undo-141`.
