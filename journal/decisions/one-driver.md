# One fleet driver, and three judges

The rigs outside the audit share one driver, `testing/driver.py`. The audit keeps its own. No judge was retired, because none can catch another's planted breaches.

## The problem

A review counted five Python fleet drivers and three judges. A search for shared runs of four lines found almost none between them: they did the same jobs in other words.

| Job | Copies outside the audit | Now |
|---|---|---|
| A call to an agent's API | 7 | 3. The trials need a connection that is kept alive, and `goodput.py` thousands of calls at once |
| `cordon lab up` and `down` | 3 | 1 |
| Running a scenario, and reading its result | 3 | 1. Scripts that act while the lab runs still start it themselves |
| Polling for a condition | 3 | 1, and each caller keeps its interval |
| Starting an agent, pinning it, and counting its servers' faults | 2 each | 1 each |

We expected that to save lines. It saved none, since the driver has annotations and each script a path to it.

## What stays apart

| Option | Verdict |
|---|---|
| Put the audit on this driver | Rejected. Its driver is asynchronous and records every call, so its timing would change. Its second driver was already a subclass of its first |
| Retire the judge of `audit/promises` | Rejected. Only its record has real servers and their clients |
| Retire the audit's checker | Rejected. Its planted breaches change seals, blocks and disks, and the other record has only what the API said |
| Retire the lab's checker | Rejected. It is part of `cordon lab run`, which needs no Python, and it reads a third kind of record |

The last three are from reading the judges and their records. One judge would first need one record for all three rigs.
