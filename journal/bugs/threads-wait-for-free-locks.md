# For a minute after a fault or a signature, threads wait for free locks

Ids: undo-18. Partly fixed.

**Found by** an independent test of containment.

**How it showed.** Beside requests that computed for 40 ms, cheap ones took up to 721 ms.

**Cause.** The wait for a turn began afresh whenever another thread won it.

**The fix.** It now has one deadline of 50 ms. A thread may still wait that long, spinning, for the turn and for each claimed lock.

**A failed attempt.** We let a thread wait on claimed locks for at most a sixteenth of its time (the commit "Try a budget for waiting on claimed locks"). One thread got 200 attacks that each released a lock, computed, and overran an array. Two others took that lock every 0.5 ms. Each cell is three alternating runs.

| An attack computes for | Design | Attacks not undone | The others' mean wait |
|---|---|---|---|
| 0.2 ms | No budget | 0 | 80 to 89 µs |
| 0.2 ms | Budget | 0 to 7 | 29 to 86 µs |
| 10 ms | No budget | 0 | 5.5 to 5.6 ms |
| 10 ms | Budget | 196 | 31 to 35 µs |

Each attack that is not undone keeps its effects, and a null pointer would end the worker. The delay is the lesser harm, so it stays.

**Test.** The expected failure `nobody_waits_for_a_free_lock`, in `containment/scenes.rs`. The single deadline depends on real time, and has no test in CI.
