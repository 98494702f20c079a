# A waiting coroutine's stack array has no bounds for other code

Ids: cc-382. Open.

**Found by** an independent test of protected servers.

**How it shows.** A coroutine lent an array to its scheduler, and yielded by `swapcontext`. The scheduler overran it, at the place that a signature named, and the guard allowed the request. The same copy by the coroutine itself was blocked. The sandbox also missed a coroutine's overrun of an array on the thread's own stack. Release 0.2.0 notices neither.

**Cause.** `checks/coroutines.c` keeps a suspended stack's records where no check looks, since that stack may have been abandoned.

**Test.** `testing/known-bugs/run cc-382` is an expected failure.
