# A replay is clean although its host has refused it a thread

Ids: verdict-403. Fixed.

**Found by** an independent test of [the minimiser's replays on other cores](attack-of-many-needed-bytes.md).

**How it showed.** A server makes threads for each request, and answers `busy` if it cannot. The agent's user has a limit on tasks.

- verdict-403: with no room for one replay's threads, `check` allows a confirmed exploit. So does 0.2.0.
- verdict-402: with room for one replay but not for four, tokens that the fault does not need stay in the evidence. With 16 threads and 60, 45 and 30 spare tasks, 8, 14 and 21 of 40 tokens did. None did before replays were played ahead.

**Cause.** The supervisor consents to a `clone`, and does not learn that the kernel then refused it. The server takes its path for overload, and the replay counts as finished.

**Fix.** The replay library reports a fork, `pthread_create` or `thrd_create` that fails with `EAGAIN`, and the supervisor takes that for a failure of its host. So `check` answers `unchecked`, and nobody is blamed. A search gives up at such a failure, so verdict-402 needed [a fix of its own](trial-is-believed-wrongly.md).

A stored build needs `cordon upgrade`. The threads that the C library makes for itself, as for `aio_read`, are not seen.

**Tests.** `testing/known-bugs/run verdict-402 verdict-403`.
