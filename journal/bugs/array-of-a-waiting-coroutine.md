# A waiting coroutine's stack array has no bounds for other code

Ids: cc-382. Open.

**Found by** an independent test of protected servers.

**How it shows.** A coroutine lent an array to its scheduler, and yielded by `swapcontext`. The scheduler overran it, at the place that a signature named, and the guard allowed the request. The same copy by the coroutine itself was blocked. The sandbox also missed a coroutine's overrun of an array on the thread's own stack. Release 0.2.0 notices neither.

**Cause.** `checks/coroutines.c` keeps a suspended stack's records where no check looks, since that stack may have been abandoned.

**Failed attempt.** We had a named site search the records of suspended stacks. The variant was then blocked, but so was a correct request that gave its coroutine up and used that memory as a buffer. Up to the copy, the two make the same calls with the same address. They differ only in whether the coroutine is resumed afterwards, so we took it out again.

A mark in the array's padding, to be checked when the coroutine resumes, was not built. It would find the overrun only after it had happened, and with no site to name.

**Test.** `testing/known-bugs/run cc-382` is an expected failure. The correct request is one of its controls.
