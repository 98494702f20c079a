# One outbreak took 1.22 s to confirm among liars

Ids: core-260. Open.

**Found by** [an independent check of the promises](../runs/promise-history.md#the-check-of-every-row-at-26d46591), in `liars` with seed 8629.

**How it showed.** Under bad leaders, with 100,000 reports pending, one outbreak took 1.22 s to confirm. That breaches B14, D1 and D45. B7 held, so it had at most f detectors. The check's other fleets ran meanwhile, and the load average was 111 on 32 cores. The record was not kept.

**What repeats it.** The same part and seed ran three times with the program of 53bc130f, on a machine that had other work. A cell has the worst time to confirm, in seconds, and the number of such outbreaks.

| Cores for 48 hosts | One detector, bad leaders | f+1 detectors, bad leaders | One detector, a storm of junk | f+1 detectors, that storm |
|---|---|---|---|---|
| 6 | 0.38 (15) | 0.26 (8) | 0.37 (14) | 0.21 (22) |
| 2 | 0.67 (2) | 0.20 (6) | 0.39 (4) | 0.57 (8) |
| 1 | Not reached | Not reached | 1.57 (5) | 1.02 (5) |

On six cores every row held. On fewer the recorder itself stalled for up to 15 s, so those times are rough.

**Cause.** It is not proved. Confirmation has no leader, and in the runs it was late only when junk had taken the cores. A lone detector needs its witnesses' replays before the members', and the liars that send the junk witness nothing. So this is probably [outside-27](late-when-overloaded.md). No fix was tried.

**Test.** That bug's `late_when_overloaded.py`. It has no liars.
