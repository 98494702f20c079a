# 40,000 and 160,000 hosts on 480 cores

One bug reaches 90% of 40,000 hosts in 0.2 s, and the last in 0.7 to 1 s. Thirty bugs still collapse the slowest machines, and slower repairs did not cure that.
At 160,000 hosts, 90% have one bug in 0.7 s, but one machine never finishes. Every target is missed.

## The questions

One machine cannot hold these fleets, and its hosts all share one speed. So only a cluster can answer these:

1. With 83 hosts a core, how long do one bug, thirty bugs, every failure at once and a power cut take, now that pulses are hashed and lateness makes less work? Does a slow machine still collapse?
2. What stops 160,000 hosts on the same cores: the start, idle work, or each signature's cost?
3. How much do the later changes to certificates and to slow hosts gain there?

The targets are set for 60 machines of 8 cores, and 0.3.0 was measured on as many.

## The runs

There were two clusters of 60 virtual machines, with an MTU of 1500, whose traffic goes through tunnels that use the same cores. The first ran 694dc24a. The second ran a3b3cadc, and some of its processors lacked AVX-512, so the two cannot be compared.
Each column is one run of `cordon lab run`. A cell has the median and the worst outbreak, in ms from the detection. The last two rows have the % of the cores' time in programs, the kernel, network interrupts, the disk, idle and stolen.
The limit adds three replays, the trip to the members and one round of seals, and 0.14 ms of a core for each host.

## 694dc24a, on the first cluster

Machine 55 lost 58 to 73% of its time, and was replaced for the last column. Under eight plain busy loops it lost only 21%, so a virtual machine probably pays for each wake-up.

| | One bug | Thirty bugs | Every failure, 15 times | Thirty, without machine 55 | Limit |
|---|---|---|---|---|---|
| Evidence is ready | 2.5, 2.9 | 16, 1,393 | 2.4, 6.1 | 11, 1,141 | 1.3 |
| Witnessed | 15, 18 | 91, 2,067 | 22, 39 | 104, 1,890 | 2.6 |
| Admitted by f+1 members | 32, 36 | 141, 2,080 | 75, 152 | 146, 1,940 | 17 |
| The first host enforces | 106, 111 | 408, 2,226 | 391, 1,389 | 390, 2,065 | 45 |
| Half of the hosts | 157, 163 | 477, 2,300 | 447, 1,459 | 462, 2,122 | 63 |
| 90% of the hosts | 212, 236 | 588, 2,392 | 520, 1,548 | 558, 2,211 | 74 |
| 99% of the hosts | 627, 681 | 1,432, 3,994 | 1,616, 2,521 | 956, 2,759 | 79 |
| The last host | 3,509, 5,230 | 14,686, 27,178 | 25,113, 34,939 | 2,787, 5,661 | 80 |
| Half of the machines have finished | 207, 222 | 603, 2,450 | 526, 1,546 | 593, 2,240 | 63 |
| 90% of the machines | 355, 463 | 1,124, 2,661 | 863, 1,776 | 1,010, 2,550 | 74 |
| All machines, up to 90% of the hosts | 22, 14, 2, 1, 52, 9 | 37, 26, 3, 1, 21, 11 | 24, 27, 4, 3, 30, 12 | 38, 25, 3, 1, 22, 10 |  |
| The last machine, from the first host on | 10, 10, 2, 4, 1, 73 | 14, 17, 2, 4, 2, 61 | 14, 19, 3, 4, 2, 58 | 28, 21, 3, 2, 3, 42 |  |

That machine was last in nearly every outbreak. Its 667 hosts needed about 0.6 s of what it had for one bug, and took 3.5 s. [Slower repairs](../decisions/crowded-machines.md) were built for that.

## One bug, with and without the voucher

These four ran on the second cluster, in this order, and "off" has `Confirmer::is_lone` return false.

| | On | Off | On | Off | Limit |
|---|---|---|---|---|---|
| Evidence is ready | 3.0, 21 | 2.4, 2.6 | 2.6, 3.6 | 3.7, 17 | 0.6 |
| Witnessed | 18, 49 | 16, 25 | 17, 24 | 25, 39 | 1.2 |
| Admitted by f+1 members | 35, 67 | 36, 44 | 34, 42 | 42, 63 | 15 |
| The first host enforces | 75, 108 | 112, 121 | 76, 86 | 113, 136 | 42 |
| Half of the hosts | 147, 180 | 182, 192 | 146, 153 | 182, 202 | 61 |
| 90% of the hosts | 210, 241 | 241, 250 | 196, 203 | 234, 256 | 72 |
| 99% of the hosts | 353, 375 | 425, 581 | 345, 381 | 370, 428 | 73 |
| The last host | 678, 1,028 | 1,003, 1,240 | 963, 1,525 | 696, 1,158 | 74 |
| Half of the machines have finished | 238, 306 | 268, 316 | 210, 211 | 247, 316 | 61 |
| 90% of the machines | 396, 432 | 308, 391 | 256, 324 | 292, 429 | 72 |
| All machines, up to 90% of the hosts | 34, 17, 2, 1, 40, 7 | 32, 13, 2, 0, 48, 4 | 37, 16, 3, 0, 38, 6 | 29, 14, 2, 1, 48, 6 |  |
| The last machine, from the first host on | 31, 16, 2, 1, 6, 43 | 25, 11, 2, 1, 4, 57 | 24, 12, 2, 2, 4, 56 | 24, 13, 2, 1, 6, 54 |  |

**The voucher gains about 35 ms up to the 90%, and its third check does not show in the tail,** so it stays on. The tail is 0.5 to 0.8 s, and in 27 of 28 outbreaks it was a machine whose time was stolen. The worst outbreak's target is 300 ms.
Up to the 90%, the cores are busy for about half of the time. Of the 200 ms, 75 pass before the first host, and the rest is hosts waiting for their machines' cores.

## Thirty bugs, before and after slower repairs

These ran on the second cluster, in this order. The last two ran one after the other, and we did not keep their rows for machines.

| | a3b3cadc | 694dc24a | a3b3cadc |
|---|---|---|---|
| Evidence is ready | 30, 1,403 | 18, 1,899 | 25, 1,933 |
| Admitted by f+1 members | 217, 1,728 | 136, 1,964 | 162, 2,063 |
| The first host enforces | 628, 2,258 | 611, 2,633 | 445, 2,114 |
| Half of the hosts | 728, 2,357 | 736, 2,728 | 558, 2,190 |
| 90% of the hosts | 826, 2,481 | 851, 2,828 | 681, 2,262 |
| 99% of the hosts | 1,486, 3,736 | 1,404, 3,519 | 1,195, 2,590 |
| The last host | **15,181, 34,328** | 4,242, 7,121 | **5,828, 12,542** |
| All machines, up to 90% of the hosts | 48, 27, 4, 2, 14, 5 | 45, 26, 4, 2, 17, 7 | 48, 26, 4, 1, 15, 6 |
| The last machine, from the first host on | 29, 26, 3, 2, 3, 37 | 33, 22, 3, 3, 3, 36 | 30, 21, 3, 3, 2, 41 |
| Breaches of `deadline`, `catch_up` and `explicit_busy` | 148, 132, 1,794 | 133, 68, 85 | 142, 150, 504 |

**The last host is later than before, in both runs.** Different machines were last each time, and the old program ran only once, so this is a likely regression and no proved one. The suspect is the slower repair: a host that has lost a packet, or has just come back, now waits up to 1.5 s between requests.
The machines are 83 to 86% busy up to the 90%, so one that loses a third of its time has more work than it can do. The scenario also restarts a tenth of the hosts every 8 s. Only less work for each host and each start can mend that.

## 160,000 hosts

`crowded` ran on the second cluster. At this crowding the lab runs its hosts at one address and from huge pages, which saves about 28% of their processor time, and would save a real host none.

| | Voucher on | Off | Limit |
|---|---|---|---|
| Evidence is ready | 3.5, 819 | 7.9, 51 | 0.8 |
| Witnessed | 24, 2,036 | 69, 224 | 1.6 |
| Admitted by f+1 members | 46, 2,059 | 95, 243 | 15 |
| The first host enforces | 84, 2,101 | 193, 323 | 43 |
| Half of the hosts | 369, 2,368 | 447, 597 | 74 |
| 90% of the hosts | 726, 2,720 | 726, 862 | 98 |
| 99% of the hosts | 5,223, 7,938 | 2,823, 3,161 | 108 |
| The last host | never, never | never, never | 108 |
| Half of the machines have finished | 1,340, 3,240 | 921, 1,311 | 74 |
| 90% of the machines | 2,372, 3,895 | 1,795, 4,884 | 98 |
| All machines, up to 90% of the hosts | 44, 29, 3, 2, 17, 5 | 44, 32, 3, 4, 11, 5 |  |
| The last machine, from the first host on | 20, 22, 2, 4, 1, 50 | 15, 21, 2, 5, 0, 57 |  |

0.3.0 took 2,028 ms to the 90% and 14,125 to the last host, on another cluster. The start took 76 s. In each run, one machine that lost over half of its time never finished. In the first we were also profiling that very machine, which added to its load.
Before the first outbreak the kernel already takes 17 to 18% of all cores, probably for sandboxes that are still starting.

## What failed

- `power-cut-full-log` gave no result, twice. Its backlog takes 260 s at this size, and we gave the cluster back just before its check ended.
- Our own scripts started one scenario twice on five machines. That lost a second run of `crowded` with the voucher, and a3b3cadc's run of `all-at-once`.
- With vouchers, the lab dated a host's packet by the last outbreak's certificate. That is fixed, and no figure above depends on it.

The two clusters cost 137 and 176 core-hours.
