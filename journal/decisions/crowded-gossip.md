# Gossip with 208 hosts to a core: when to announce, and to whom

We tuned gossip for the test fleet, where 208 hosts share each core and CPU is scarcer than bandwidth.
Hosts pushed each block down two trees, and delayed their announcements of it so that those did not compete with the push.
We also kept most gossip among nearby hosts, so that a datacenter does not fetch the same blocks from far away many times.

**Superseded in part.** [The flood](flood.md) has replaced the second tree and the wave of announcements, and the setting `push_time_ms` [is gone](confirm-first.md#pacing).

All figures are from 4-core or 8-core EPYC virtual machines behind a tunnel, MTU 1500, in ms. Those
machines differ by a factor of two, and up to 38% of a node's time was stolen, so small differences
mean nothing.

## 1. Announcements slowed the push

At 10,000 hosts on 12 machines, the certificate existed at 100 ms and the last host had it at 577-948.
The floor (a minimal program that only checks and forwards) on the same machines took 136-199. We had guessed that the certificate check was the cost.
A profile said otherwise: about 2.6 ms of CPU a host, of which the check was under a fifth. The rest was
ten wake-ups with cold caches, and ten packets through the tunnel. Announcements began 15 ms after
an install, so they competed with the push that would have made them needless.

Four outbreaks with no faults, then four with 30% of hosts bad and 1% loss. The last host, least to most:

| Trees | First wave: delay, neighbours | Scheduling | No faults | Stragglers |
|---|---|---|---|---|
| 2 | 15-45, 4 (the baseline; eight outbreaks) | normal | 577-948 | not recorded |
| 2 | 200-400, 4 | normal | 427-508 | 684-781 |
| 2 | 200-400, 4 | `SCHED_BATCH` | 469-732 | 670-726 |
| 2 | 200-400, 4 | `SCHED_BATCH` for leaves | 597-761 | 710-832 |
| 1 | 120-250, 4 | the same | 640-716 | 669-766 |
| 2 | **150-450, 11** | the same | 557-630 | **569-632** |
| 3 | 250-500, 10 | the same | 636-788 | 628-646 |

The table weighs more pushing against more repair. One tree was no faster than two even with no faults, and a
third bought nothing. We kept two, one wide wave, and normal scheduling. These variants were switches
in a scratch build, run once each, and were never committed.

The right delay is the time that a push takes, which is 20 ms on real servers and 200 here. So it is a
setting, `push_time_ms`, and the lab sets it from the hosts to a core. The price is that with faults the
last host waits out that delay. That is part of why gossipsub beats us with 10% dead.

## 2. One block was fine; a stream was not

At 40,000 hosts on 24 machines every promise held with all the failures at once (worst 1,352). We had
expected that to be the hard case. Two that we thought easy broke:

- **Two true bugs a second for a minute.** Each block cost a full round of announcements, more than the
  tunnels could carry. The last host took up to 6,492, and 15 of 120 outbreaks missed a deadline.
- **A datacenter 1,000 entries behind** took 10,029. Each of its 3,333 hosts raced two peers for a 47 KB
  page, and asked another every 30 ms, which is less than a round trip. So each fetched the page several
  times across the wide-area network. That would be as foolish on real links.

The commit "Keep most gossip close by..." changes five things:

- Trees end in groups of 16 consecutive hosts, and half of the rings stay within 48 positions. In a real
  fleet that keeps packets in a rack, and gains little time. In the lab it keeps them out of the tunnel,
  **which flatters us beside the floor**, whose every hop crosses machines.
- In a stream, a wave of announcements pauses before it is sent again, since each push also repairs the one before.
- A host that is far behind asks only one peer, a near one if possible. It waits a random time before it asks a far one, and that time is short for only a few hosts.
- A push carries no parity shards, because the second tree gives the redundancy.
- A member raises its own priority, where it may.

On one machine, 5,000 hosts then caught a datacenter up in 1,642. On one machine there is no tunnel to
relieve, and plain delivery at 2,000 hosts was no better: 87-103 against 77-85, on different machines.

## 3. Smaller finds

- **A retired member, 1.7 s late.** The member left its seat with a socket full of junk, shrank its key cache, and
  by our reading derived a key for each packet. An ordinary host now gives strangers a tenth of a core. The
  outlier, seen in three runs out of three on a busy machine, was gone in the next, on a quiet one.
- **Retries fed on themselves.** Each detection backed off, but a pause in confirmation leaves hundreds of detections pending. The audit saw 360,000
  packets a second from 72 hosts. Retries now share one budget for each host.
- **The first outbreak** paid for page faults in the code that checks certificates: half the hosts had it at 414 ms, and later ones at
  290. An agent now checks a dummy certificate when it starts; with the delays above, 253 against 240.

## What was left

With 6,000 hosts on an idle machine, `split-committee` still confirmed 2 of 120 outbreaks late, both large inputs among twenty
bugs at once. We guessed that the first block's gossip took the cores that those detectors needed, and that was
right: see [spacing](spacing.md). A datacenter's catch-up has [its own file](catching-up.md).
