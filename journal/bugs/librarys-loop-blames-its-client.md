# A timer in a library's event loop drops an innocent client

Ids: undo-402. Fixed.

**Found by** an independent test of fixes to the runtime. It came with [the fix for callbacks](callback-loses-its-client.md).

**How it showed.** A server read a client's greeting, answered it, and entered libevent's loop. A timer's job later tripped a signed overrun, and that client was dropped. Release 0.2.0 and commit 97854cde keep it.

**Cause.** No callback's return ended the client's handler any more, since the function that had read from it was still running.

**The fix.** The wrappers of `poll`, `select` and `epoll_wait` note that the thread has waited. From then until the next input, a return to a library ends the handler as it did before.

**The cost.** An overrun is answered again if its request has waited in one of those calls, and has then allocated in a library's callback.

**Tests.** `testing/known-bugs/run undo-402 undo-382`.
