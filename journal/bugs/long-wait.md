# A raw request that faulted only after a long wait replayed as clean

Ids: replay-1. Fixed.

**How it showed.** `check`, `detections` and `service replay` called a request clean if it made the server wait for more than about 3 s before it faulted, as `BLPOP none 5` before an exploit does.
Running servers were not affected. A signature stops the fault whenever it comes, and a detector's transcript has the pause.

**Cause.** A raw request says nothing about time, so [its replay](../decisions/native-replay.md) let 1.7 s pass, closed the connection, and let 1.2 s more pass.

**Fix.** If that replay is clean and the server still has a timer, a second one has a client that stays. It pauses 16 times, for 4 s at first and a day at most. While the server keeps answering,
further replays have up to 1,024 pauses, and then the request is unchecked. The build replays `benign/` in the same ways, so a harmless fault in an idle time-out is tolerated.

| Option | Why not |
|---|---|
| A longer wait in the one replay | An idle time-out drops the client before a server that reads to the end of the stream has acted |
| Both endings for every transcript | Witnesses and the minimiser would pay twice, though a recording has its own pauses. The evidence now simply has the pauses in it |
| Follow every timer | Redis wakes ten times a second |

It misses [a long chain of silent waits](silent-waits.md).

**Tests.** `crates/sandbox/replay/tests/replay/readings.rs`.
