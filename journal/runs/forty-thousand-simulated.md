# 40,000 hosts in the simulator

**The problem.** Only a cluster could show whether the deadlines hold at 40,000 hosts, so nobody checked after most changes. The simulator now runs that many, each with the shipping host and store, and under the usual checker.

    cargo run --release -p cordon-sim -- fleet

**The run.** There are 12 datacenters with 80 ms between the farthest, and 31 seats. Traitors hold the ten that lead first. Once all hosts are ready, 0, 50, 90 or 99% of the ordinary ones die, and at that instant eleven of the rest detect a bug.
Then a tenth of those left are cut off, and up to 5,000 detect another bug within a second. Then the cut heals. Each of eleven kinds of traitor gets a run for each share.

Time is the network's, the disks' and the protocol's. Checking a seal takes none, links have no limit, and ordinary hosts do not lie. So this says nothing about hosts that share cores.

**Results.** These are the worst virtual ms of the eleven runs, with seed 0. Times to the logs and to catch up are rounded up to 10 ms.

| Silent | Confirmed, of 1,000 | All enforce, of 2,000 | In all logs, of 2,000 | ... with committee-14's traitors | Caught up, of 5,000 |
|---|---|---|---|---|---|
| 0% | 256 | 276 | 820 | 2,420 | 260 |
| 50% | 156 | 854 | 1,000 | 2,450 | 580 |
| 90% | 514 | 1,265 | 1,530 | 2,920 | 2,610 |
| 99% | 454 | 992 | 1,330 | 2,920 | 1,390 |

No run broke a promise of safety, or a deadline for confirming, enforcing or catching up. The log was late when [traitors split rounds one at a time](../bugs/split-rounds.md). With leaders drawn by lot, those four runs take 520, 770, 1,280 and 1,010.

**What it took.** We expected to need far more memory, or a cheaper model of a host. A run takes about 2 GB and 35 s of one core. The only change was to keep a partition as two sets, since a list of its links would have had 288 million.
