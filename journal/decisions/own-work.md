# A limit meant for strangers never drops a host's own work

A committee member that restarts puts the candidates (reported exploits) that it had saved straight back into its pool, without passing any bounded queue. The simulator runs with tiny limits as well as the real
ones, so that its short runs fill every queue and block. A member that has work pending while the log stands still says so in `status` and in an alert.

## The problem

An outside audit cut the power while a block of more than 64 signatures was being voted on. Every member kept its disk, and the log never moved again.

A restarted member was locked on that block, and had to replay its candidates before it would vote again. It put them in the replay queue as if it were any
other sender, and the queue takes 64 from one sender. The rest got `Busy`, and nobody sent them again. With large inputs the limit of 16 MB would have done the same.

## Why we missed it

The simulator crashed members many thousands of times, and our own audit cut the power of whole fleets. The simulator never filled a block or a queue,
and the audit never crashed a fleet with a full one. We had tested the limits in one place and the crashes in another.

## The options (reasoned)

| Option | Verdict |
|---|---|
| Raise the limit for a sender to the size of a block | No. The limit on bytes is next, and any new limit would bring the bug back |
| Exempt the host's own id in the queue | No. It is a special rule in each queue, and the work could still be evicted later |
| **Saved candidates do not go through the queue** | Chosen. A candidate is saved only after its replay, so the host has nothing to check again |

The rule is now stated where the limits are defined: they bound what a host takes from others, and never what it has already accepted.

## Making the simulator reach the limits

Runs long enough to fill queues of 1,024 would be too slow to sweep. So the limits are a value that the simulator can set, and seeds from 1,000,000,000 use limits of a few
items, with bursts of up to 300 bugs. They soon found a second bug of the same class: operators' commands could crowd accepted candidates out of a full pool
(seed 1,000,000,049). The original bug is now a planted one, `recalled-through-the-queue`.

## The same mistake in upgrades

An upgrade dropped the detections that were still being submitted for the old build, although each had been answered with 202. An upgrade could also activate a build that had been staged before a revocation, which
undid the revocation. Neither the simulator nor our audit had ever run an upgrade.

- Whoever holds an input for a build that has been replaced now replays it on the new build, and reports it there. That covers detections, and confirmed signatures that the log had not ordered.
- `Activate` used to be refused after a newer *signature*. It is now refused after *any* change to the old build's signatures, and the operator's tool carries them over again by itself.
