# An agent aborts if it cannot start a thread

Ids: core-381. Open.

**Found by** an independent test of the core.

**How it shows.** The agent's user had reached its limit on tasks. The next `check` got no answer, and the agent died of SIGABRT, as a member and as an ordinary host. 0.2.0 does the same. It breaks D25 and D23. A container's or a unit's limit on tasks, or a machine that is out of process ids, should have the same effect, but only `RLIMIT_NPROC` was tried.

**Cause.** Workers end after 2 s without work. Tokio's `spawn_blocking` panics if it cannot start a thread and its pool has none, and a release build aborts at a panic. `Turn::run` in `guard/lanes.rs` calls it for every check, detection and status. By reading, so does the engine, for replays and for writes to `keys`.

**Why it is open.** No fix has been tried. Each pool could keep one worker for good, since work then only waits for it.

**Test.** `testing/known-bugs/run core-381`, an expected failure.
