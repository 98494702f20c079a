# A raw request that faults only after a long wait replays as clean

Ids: replay-1. Open.

**How it shows.** `check`, `detections` and `service replay` call a request clean if it makes the server wait for more than about 3 s before it faults, as `BLPOP none 5` before an exploit would.
Running servers are not affected. A signature stops the fault whenever it comes, and a detector's transcript has the pause.

**Cause.** A raw request says nothing about time, so [its replay](native-replay.md) lets 1.7 s pass, closes the connection, and lets 1.2 s more pass.

**Why it is open.** A longer wait would let a server's idle time-out drop the connection before a request that is read to its end is judged. Replaying twice would cover both, at twice the cost,
and a chain of waits would still outlast any fixed number of steps. The supervisor cannot tell a server that is holding a request from one that only has a periodic timer.

**Test.** `a_raw_request_that_faults_after_a_long_wait_is_not_clean` in `crates/native/replay/tests/replay/known_bugs.rs`.
