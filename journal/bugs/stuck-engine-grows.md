# Clients could make an agent with a stuck engine grow without limit

Ids: agent-26. Fixed.

**How it showed.** A write to the key folder hung. Large requests that tripped an undecided fault then stayed in memory: 2,070 MiB after 500 of them.

**Cause.** A held request handed its input to the engine and gave its permit back after 1 s, whether or not the engine had taken the input. A detection did the same after 5 s.

**Fix.** At most 256 MiB of detections wait for the engine. A further one is answered as busy, and the guard's own is not reported.

**Test.** `testing/known-bugs/run agent-26`. It needs 2 GiB of traffic, so it does not gate CI.

**Cost.** None while the engine runs.
