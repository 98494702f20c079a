# Thirty bugs at once overload a crowded fleet, and it does not recover

Ids: outside-23. Open.

**How it shows.** `thirty-bugs` at 2,000 hosts on one machine held in seven of eight runs at b254e36, and now mostly does not. Each cell has the worst time to confirm, and to immunity, in ms. Safety held in each of these runs.

| Commit | 32 cores | 24 cores |
|---|---|---|
| b254e36 | 384, 575; 413, 603; 424, 645 | 810, 1,223 |
| 323ea07c | Not run | 1,779, 3,127 |
| 8f4cb389 | 1,150, 1,467; 2,077, 3,109; 701, 1,066 | 11,046, 40,667 |

In the last run on 24 cores the overload outlasted the outbreaks. Some hosts never caught up, and 57 requests got no answer in 10 s. An earlier run of that commit also broke more than the two deadlines, but which promises was not recorded.

**Cause.** It is not found, but the fixes after the review brought it in. An idle host in the lab now takes 0.25% of a core, which is five cores for this fleet. Most of that is probably [its probes](bug-cut-off-with-members.md).
Two things send more as the machine gets slower, and may keep the overload going. A host whose answers are late probes every member and then a sample of the fleet, and
[a detector whose witnesses are slow searches for others](bug-storm-seeks-detectors.md). [outside-13](bug-backlog-isolates-hosts.md) may be the same bug.

**Tried.** A starved engine raises its priority, which might have starved the rest. With that rule removed, one run was worse (39,483 and 77,591), so it stays.
The fixes that added the traffic stay too, because without them a host that is cut off allows confirmed attacks, and silent hosts can prevent a confirmation.

**The fix to try.** Count the members' datagrams by kind in such a run. Then make probes and searches back off when answers are late, as opposed to missing.

**Test.** [`thirty_bugs_on_shared_cores.py`](../testing/known-bugs/cases/thirty_bugs_on_shared_cores.py). Run `testing/known-bugs/run outside-23`. On b254e36 the bug does not show.
