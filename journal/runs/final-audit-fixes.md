# The fixes after the final audit

A host now retries a backlog of detections in turns, newest first, and its limit on that backlog holds across restarts.
Hosts ask the archivists again before they give up on pruning, a bug's name means its signature on the active build, and the API cannot use up the agent's file descriptors.
An independent auditor found these faults by attacking the built program, and none of them installed a false signature or lost saved data.

Times from real processes were taken on a shared machine, and are only a guide.

## A backlog behind dead witnesses

A member was cut off with 558 detections of 60 KB, and three of its first four witnesses were dead. After the cut healed, the first confirmation took 74 s.
All submissions share one retry budget, which went to the submission with the fewest timeouts. Every submission therefore had to ask the first wave of witnesses
before any could ask the second. Since nothing was confirmed meanwhile, the budget also stayed at its lower rate.

The simulator's test of a thousand pending bugs cut off members and left the witnesses alive, so each submission already had its reports. The earlier audit never filled the queue.

Submissions now take turns of 32 timeouts, and the newest goes first. The table is from the simulator, with 31 seats and 300 detections on one host.
It gives the seconds from the heal until the log had the first of them, and then all.

| Dead witnesses, length of the cut | Fewest timeouts first | Turns of 8 | **Turns of 32** | Turns of 64 |
|---|---|---|---|---|
| 0, 1 s | 0.3, 1.9 | 0.4, 2.4 | 0.4, 2.4 | 0.4, 2.4 |
| 0, 30 s | 0.4, 3.3 | 0.3, 2.3 | 0.4, 2.4 | 0.3, 2.3 |
| 12, 1 s | 0.5, 3.1 | 0.4, 5.5 | 0.4, 5.6 | 0.4, 5.6 |
| 12, 30 s | 1.3, 4.2 | 0.3, 5.0 | 0.4, 5.1 | 0.3, 5.5 |
| 34, 1 s | 0.7, 17.6 | 0.4, 9.6 | 0.4, 9.6 | 0.4, 9.7 |
| 34, 30 s | 26.9, 29.8 | 0.5, 8.8 | 0.5, 9.7 | 0.5, 9.7 |

The worst case is three times better, and **three of the six cases finish later**, by up to 2.5 s. We chose 32 because one turn then covers the whole list of witnesses.
The order matters only when the budget is spent, which an ordinary outbreak never does. Two other options were reasoned about and not built.
Plain oldest-first lets submissions that can never finish starve the rest. Remembering which witnesses are silent would make each submission cheaper,
but skipping a witness that was only slow worsens a candidate's rank. So each submission still pays for the dead witnesses, as the threat model says.

**Our first version broke something else.** A detector was answered only once its submission had given up on the aggregators, which takes two retries.
With turns, some submissions got no retry for 5 s, and the audit saw `busy` after 18 detections instead of 279. The simulator does not time that answer.
A detection is now synced within 400 ms whatever its submission is doing, which also removed one of intake's outputs.

**The limit was per start.** Detections from the disk wait until the host is ready, and did not count meanwhile, so a host that was cut off accepted another 279 after each restart.
They count now, and it accepts none. The audit's whole step, which fills the queue, cuts the power twice and orders the 279, now takes 24 s. The simulator hands detections only to hosts that are ready.

## Hosts that never pruned

In a fleet of nine with only `observe` commands, no host had pruned after 400 commands. A host asked the archivists once, within 2 ms for each host of the fleet after a checkpoint.
The archivists begin to sync when they get that same checkpoint, so in a small fleet the question always came too early. At 40,000 hosts the questions are spread over 80 s, and few would lose that race.
The tests of pruning aged their fleets with rotations and had fast disks, and some question was eventually late enough.

A host now asks up to three times, a second apart, and the audit's step passes. Waiting a second before a single question would have done as well, but only for disks that sync within that second.
Pruning up to whatever the archivists report would need no repeat, but would let a liar choose a height that is not a checkpoint's.

## A revocation of the wrong entry

During an upgrade, a bug has an entry on the active build and a newer one on the staged build. `cordon revoke BUG` took the newer and exited with 0, while guards went on blocking.
The simulator does not run the command line, and no transcript named a bug while a build was staged.

The name now means the active build's signature. Revoking both entries was the alternative, but it needs two commands and two approvals, and is not needed:
the revocation makes the upgrade start again, and that carries it over.

## The API's descriptors

The API served 768 connections whatever the limit on open files was. With a limit of 256, idle clients left the agent none with which to save a term key or a checkpoint.
The abort that the auditor saw came from the audit's own preloaded library, which could not open its notes either. The simulator has no descriptors, and every earlier test had a limit of 1,024 or more.

The API now leaves 256 descriptors free, or three quarters of a very low limit. Raising the soft limit, as the proxy does, would not help under a low hard limit.

## Smaller findings

| Finding | What was done |
|---|---|
| A request beyond the 256 that can be held was answered with `held`, although it was not reported | Its reply has no `held`. Our own test had asserted the old reply |
| Confirmation pauses at about 4,096 unordered signatures, and the threat model said 8,192 | The document was wrong: 4,096 is a member's pool, and 8,192 is the format's limit. No test had filled the pool at its real size |
| A wiped member copies only about 20 candidates of 60 KB a second | Nothing is lost and no deadline applies, so the guide now gives the figure |
| After a power cut of the whole fleet, a host's `height` can go back by entries that were not saved yet | The promises allow this, and `openapi.yaml` now says so |
| The documents did not say that a token's uses count from 1, that a pruned host still serves the blocks that it kept, or that pruning must free a fifth of the store | They do now |
