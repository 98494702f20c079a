# An agent aborts if it cannot start a thread

Ids: core-381. Fixed.

**Found by** an independent test of the core.

**How it shows.** The agent's user had reached its limit on tasks. The next `check` got no answer, and the agent died of SIGABRT, as a member and as an ordinary host. 0.2.0 does the same. It breaks D25 and D23. A container's or a unit's limit on tasks, or a machine that is out of process ids, should have the same effect, but only `RLIMIT_NPROC` was tried.

**Cause.** Workers end after 2 s without work. Tokio's `spawn_blocking` panics if it cannot start a thread and its pool has none, and a release build aborts at a panic. `Turn::run` in `guard/lanes.rs` calls it for every check, detection and status. By reading, so does the engine, for replays and for writes to `keys`.

**Fix.** Both pools are now the agent's own, in `workers.rs`. If a pool has no thread and cannot start one, the job goes to one spare thread, which the agent starts with its API. Every later job tries for a new thread again. No job waits for another, so one thread is enough for all to end.

| Option | Why not |
|---|---|
| A Tokio worker that sleeps for good | Tokio would queue jobs behind it, and none would run |
| Tokio workers that never end | An idle agent would keep every thread of its busiest moment |
| Refuse the job | The lanes also save revocations and tables, and would not try again |

These were rejected by reading, and not built.

**Cost.** An idle agent has four threads, and not three. At the limit, checks and writes share the spare thread, so a slow one delays the others. A sandbox that needs a new process still cannot start.

**Test.** `testing/known-bugs/run core-381`, and `a_job_runs_although_no_thread_can_start`.
