# This version on clusters

One bug reaches 99% of 500,000 hosts in 0.65 s, and the last in 2.4 s. A real attack reaches every one of 40,000 hosts in 0.45 to 0.6 s. Those are medians. Faults on crowded machines still miss the deadlines by seconds.

## The questions

1. On one machine, starved hosts turned out to be engines that waited for the file system's journal. Does the fix end the collapse on virtual machines, with their own disks and tunnels? Twelve machines of 8 cores with 25,000 hosts are as crowded as the full size, so they answer that. They also rehearse the real faults.
2. What are this version's figures at 40,000, 160,000 and 500,000 hosts, and where does the time go? Only 60, 144 and 250 machines hold those fleets as the targets ask.
3. Do the promises hold among 40,000 hosts when the network and the power are really cut?
4. After a power cut, 40,000 hosts took twice as long to catch up as before 0.3.0. Did the changes for late hosts do that? Twelve machines with 8,000 hosts are as crowded.

## The method

Every machine is virtual, with 8 cores and an MTU of 1500. Their processors differ, and their traffic goes through tunnels that use the same cores. The command is `cordon lab run SCENARIO --packed DIR --seed N --machines A,B,... --place N`, and the program is b8dea819 unless a row names another. [Three small fixes](final-promise-check.md#changes-after-the-check) came later.
The 60 machines were also the first of the 144, and those of the 250. **This set lost less time to hypervisors than [the last](half-a-million-real-hosts.md),** 6% against 11 to 14% during an outbreak. So only the runs in turn show what the changes gained.

A cell has the median and the worst outbreak, in ms. A table's last three rows have the % of the cores' time in programs, the kernel, network interrupts, the disk, idle and stolen. A machine is *robbed* if its hypervisor took over a third of its time.
The limit adds three warm replays, the trip to the members, one round of seals to the last site, and 0.14 ms of a core for each host. It allows nothing for the search, the disk or arming.

## The collapse, old and new in turn

`worldwide` ran with 25,000 hosts on twelve machines, of which one lost about half of its time. 72000180 has only [the three fixes to the engine's waits](../decisions/engine-waits-for-nobody.md). 23e99f5e adds the shorter yield and [remembering lateness](../decisions/remembering-lateness.md). The rows are in the order of the runs.

| Machines | Program | 90% | 99% | Last host | Promises |
|---|---|---|---|---|---|
| One has two cores, and one three | ecf1c936 | | | | No result in 280 s |
| | 72000180 | 2,783, 4,778 | 10,876, 13,526 | Never | A machine was never ready |
| All have eight | 72000180 | 497, 632 | 657, 865 | 1,215, 1,368 | Held |
| | ecf1c936 | 476, 569 | 695, 901 | 1,233, 1,925 | A machine was left out, and the log was late |
| One has three cores | 72000180 | 476, 513 | 623, 689 | 753, 840 | Held |
| | ecf1c936 | 609, 783 | 3,405, 9,763 | **17,225, 20,708** | A machine was left out, and all were late |
| | 23e99f5e | 469, 498 | 611, 795 | 808, 1,612 | Held |
| | ecf1c936 | 482, 536 | 628, 780 | 682, 1,418 | The lab got no reading from two hosts, which counts as never |
| | 23e99f5e | 475, 509 | 631, 722 | 916, 1,117 | Held |
| | ecf1c936 | 491, 517 | 701, 918 | 1,083, 1,747 | The log was late |

**The fixes remove the collapse, and do not speed up a run that has none.** After the first pair, the old program broke a promise in all four runs and collapsed in one, and the new ones broke none. The further gain of 23e99f5e is within the noise.
The first pair shows that enough overload still defeats both. Its place 0 also lost 67% of its time, and was then replaced.

Two more runs failed as they started, because a slow machine's lab was still in the run before. Place 0 now refuses such a lab. Two hosts of that run said that another agent was using their new folder, and we do not know why.

## Real servers among 40,000 hosts

`real-servers` ran twice on 144 machines, with new attacks (`SEED=9127 testing/bench/real/build`).

| | Seed 3 | Seed 31 | Limit |
|---|---|---|---|
| The detector's server has reported | 1.9, 35 | 1.4, 39 | 0.0 |
| Its agent has the recording | 4.2, 37 | 3.8, 47 | 0.0 |
| Evidence is ready | 134, 479 | 111, 1,167 | 4.7 |
| Witnessed | 149, 493 | 129, 1,205 | 9.4 |
| Admitted by f+1 members | 178, 515 | 149, 1,237 | 27 |
| The first host enforces | 211, 550 | 187, 1,270 | 54 |
| Half of the hosts | 241, 579 | 214, 1,298 | 69 |
| 90% of the hosts | 263, 599 | 234, 1,318 | 75 |
| 99% of the hosts | 318, 658 | 286, 1,362 | 79 |
| The last host | 590, 787 | 448, 1,580 | 79 |
| ... without robbed or left-out machines | 356, 654 | 318, 1,415 | 79 |
| Half of the servers are armed | 244, 582 | 218, 1,301 | 69 |
| 90% of the servers | 267, 601 | 238, 1,495 | 75 |
| The last server | 470, 760 | 396, 1,755 | 79 |
| Half of the machines have finished | 264, 601 | 235, 1,321 | 69 |
| 90% of the machines | 300, 630 | 276, 1,520 | 75 |
| All machines, before the first outbreak | 6, 3, 1, 0, 88, 2 | 6, 3, 1, 0, 86, 4 |  |
| All machines, up to 90% of the hosts | 13, 8, 2, 1, 72, 5 | 15, 8, 1, 1, 71, 5 |  |
| The last machine, from the first host on | 15, 10, 2, 1, 6, 66 | 16, 11, 2, 2, 6, 63 |  |

- **All 24 outbreaks in nginx and Redis kept both aims,** 400 ms to the 90% and 1,000 to the last. Six of OpenSSL's ten missed the first, and two the second. One of those was confirmed late, at 1,270 ms.
- **The search is half of the time to the 90%,** which is over three times the limit. The machines are 71% idle meanwhile. OpenSSL's searches took 98 to 1,167 ms, and the others' 44 to 208. [What stands in the way](../decisions/slowest-searches.md) is the number of trials for each needed byte.
- **The tail is 0.2 to 0.3 s,** and nearly always a machine that lost 60 to 70% of its time.
- No legitimate request was blocked, of 984,530, and **no server was lost**. The last run at this size lost 334 Redis servers, to other variants of the same bug.
- Of 32,128 attacks on armed servers, 8,271 ran on with only their fault stopped. **Servers took 106.** The lab names only the first ten breaches of a run, and each was `redis/range-past-end/027`. That reads two bytes past an array at a site that the signature lacks, which is K21.

## 500,000 hosts

`worldwide` ran twice on 250 machines. Its bug is in a harness, so the search is short. From 160,000 hosts the lab shares its program's pages, which saves hosts about 28% of their processor time.

| | Seed 32 | Seed 33 | Limit |
|---|---|---|---|
| Evidence is ready | 10, 58 | 11, 26 | 0.5 |
| Witnessed | 43, 165 | 26, 60 | 1.0 |
| Admitted by f+1 members | 115, 231 | 97, 128 | 51 |
| The first host enforces | 224, 348 | 230, 280 | 172 |
| Half of the hosts | 379, 497 | 370, 414 | 232 |
| 90% of the hosts | 481, 601 | 472, 507 | 288 |
| 99% of the hosts | 653, 765 | 646, 728 | 298 |
| The last host | 2,418, 4,078 | 2,485, 5,135 | 299 |
| ... without machines that were left out | 1,993, 2,771 | 2,067, 2,549 | 299 |
| ... without robbed or left-out machines | 1,118, 1,339 | 1,260, 1,502 | 299 |
| Half of the machines have finished | 506, 625 | 505, 534 | 232 |
| 90% of the machines | 702, 777 | 624, 710 | 288 |
| All machines, before the first outbreak | 4, 8, 1, 0, 84, 3 | 4, 8, 1, 0, 82, 4 |  |
| All machines, up to 90% of the hosts | 27, 18, 3, 3, 42, 6 | 26, 16, 3, 2, 46, 6 |  |
| The last machine, from the first host on | 19, 11, 2, 3, 1, 63 | 20, 13, 2, 4, 2, 59 |  |

- **The 99% meet their aim of 700 ms in the median outbreak, and miss it in the worst.** They are at 2.2 times the limit. Up to the 90%, the cores are 42 to 46% idle, and wait for the committee and for the long trips.
- **The last host always misses the aim of 1,000 ms,** and missed the promise of 2,000 in six of the first run's eight outbreaks. In that run its packet always came within 0.9 s, and it waited for a core on a machine that lost about 60% of its time. At most 38 hosts of a machine were late.
- The lab left out one machine in the first run, which was slow to be checked. In the second it left out two, and one of those was slow to be ready. The table has their hosts' times from shared memory, but **the lab's verdict on the second run is "never"**, for ten hosts from which it got no reading.
- The log was late in every outbreak. None of 954,000 legitimate requests was blocked, and none of 957,899 variants allowed.
- The slowest machine's clock was known only to within 3.5 s, so the last host's time is no more exact than that.

## 160,000 hosts on 480 cores

`crowded` ran on 60 machines, with the old program between the two runs of the new.

| | Seed 22 | ecf1c936, seed 28 | Seed 29 | Limit |
|---|---|---|---|---|
| Evidence is ready | 10, 25 | 8.2, 11 | 7.8, 11 | 0.7 |
| Witnessed | 20, 46 | 23, 33 | 22, 30 | 1.4 |
| Admitted by f+1 members | 38, 65 | 40, 50 | 40, 53 | 15 |
| The first host enforces | 71, 98 | 74, 83 | 73, 81 | 42 |
| Half of the hosts | 211, 214 | 197, 206 | 188, 198 | 78 |
| 90% of the hosts | 330, 364 | 324, 330 | 302, 323 | 102 |
| 99% of the hosts | 476, 557 | 466, 485 | 485, 520 | 108 |
| The last host | 1,013, 1,263 | 1,293, 1,649 | 1,146, 1,503 | 109 |
| ... without robbed or left-out machines | 965, 1,156 | 997, 1,116 | 1,071, 1,315 | 109 |
| Half of the machines have finished | 375, 455 | 393, 398 | 356, 413 | 78 |
| 90% of the machines | 637, 697 | 540, 545 | 565, 622 | 102 |
| All machines, before the first outbreak | 4, 7, 1, 0, 87, 1 | 4, 7, 1, 0, 87, 1 | 5, 7, 1, 0, 86, 1 |  |
| All machines, up to 90% of the hosts | 44, 22, 3, 2, 26, 4 | 49, 20, 3, 1, 25, 3 | 47, 19, 3, 1, 27, 3 |  |
| The last machine, from the first host on | 44, 21, 3, 4, 2, 26 | 40, 19, 3, 2, 2, 34 | 40, 22, 3, 3, 3, 29 |  |

The aim of 1,000 ms for the worst is missed, and every outbreak kept the promise of 2 s. The last run's log was late once. **The old program did not collapse on these machines either,** so the fall from the last table's 14 and 21 s is not all the fixes' doing.
The machines are three quarters busy up to the 90%, which take three times the limit.

## 40,000 hosts on 480 cores, with faults

Each ran once. `all-at-once` was cut to 15 outbreaks of its 100.

| | `scale` | `thirty-bugs` | `all-at-once` | `power-cut-full-log` | `outside-storm` | Limit |
|---|---|---|---|---|---|---|
| Evidence is ready | 7.9, 11 | 12, 730 | 2.3, 13 | 41, 41 | 2.3, 12 | 0.5 |
| Witnessed | 21, 30 | 56, 781 | 30, 45 | 122, 150 | 16, 273 | 1.0 |
| Admitted by f+1 members | 38, 48 | 92, 890 | 100, 170 | 147, 174 | 29, 66 | 15 |
| The first host enforces | 71, 83 | 316, 1,088 | 260, 861 | 199, 256 | 72, 1,347 | 42 |
| Half of the hosts | 111, 126 | 366, 1,152 | 310, 933 | 291, 482 | 122, 1,434 | 55 |
| 90% of the hosts | 141, 161 | 421, 1,242 | 365, 1,028 | 1,708, 2,976 | 170, 1,586 | 72 |
| 99% of the hosts | 184, 264 | 543, 1,489 | 493, 1,343 | 4,547, 5,837 | 280, 1,891 | 73 |
| The last host | 354, 522 | 1,392, 3,045 | 1,802, 9,421 | 8,973, 10,370 | 700, 10,799 | 73 |
| ... without robbed or left-out machines | 241, 495 | 1,222, 2,391 | 776, 3,342 | 8,871, 10,370 | 566, 10,799 | 73 |
| Half of the machines have finished | 148, 166 | 468, 1,336 | 384, 1,011 | 2,463, 3,962 | 188, 1,624 | 55 |
| 90% of the machines | 181, 211 | 576, 1,632 | 535, 1,301 | 4,816, 6,142 | 299, 1,943 | 72 |
| All machines, before the first outbreak | 2, 3, 0, 0, 93, 2 | 2, 3, 0, 0, 93, 1 | 8, 8, 1, 1, 79, 4 | 39, 18, 3, 2, 37, 2 | 5, 6, 1, 1, 82, 4 |  |
| All machines, up to 90% of the hosts | 27, 11, 2, 0, 58, 3 | 39, 24, 3, 1, 28, 4 | 28, 27, 4, 2, 30, 8 | 49, 39, 2, 3, 5, 2 | 35, 29, 3, 2, 25, 6 |  |
| The last machine, from the first host on | 31, 18, 3, 2, 9, 37 | 37, 26, 4, 0, 6, 27 | 20, 22, 3, 3, 5, 47 | 40, 37, 2, 2, 2, 17 | 28, 33, 3, 4, 5, 26 |  |

| | `scale` | `thirty-bugs` | `all-at-once` | `power-cut-full-log` | `outside-storm` |
|---|---|---|---|---|---|
| Seed | 27 | 23 | 24 | 26 | 25 |
| Aim for the worst outbreak, ms | 300 | 900 | 1,200 | | |
| Timed outbreaks | 7 | 150 | 15 | 3 | 30 |
| Breaches of the deadline, and of the log's | 0, 0 | 26, 35 | 7, 13 | 3, 3 | 7, 11 |
| Slowest return, ms (the aim after a power cut is 2,500) | | 1,235 | 5,535 | 11,480 | 11,679 |
| Late returns | | 0 of 20,000 | 2 of 59,940 | 1,871 of 40,000 | 51 of 23,992 |
| Calls with no answer | 0 | 0 | 7 | 0 | 234 |

**Every aim here is missed. No promise of safety broke:** no run blocked a legitimate request, allowed a variant, forked the log or lost an entry.

`outside-storm` had real faults, of which the lab was not told. Ten machines were cut off for 19 s. Two lost their power and their unsynced writes, and were started again after 6 s, and a third never was. Later the fleet was split in halves for 9 s.
Five of its seven late outbreaks waited for one machine that had lost its power, whose 667 hosts started together in the storm. The unanswered calls that the lab names found no listener on that machine. The same kinds of fault among 4,000 hosts on twelve machines broke no promise, at 23e99f5e.

## The power cut, old and new in turn

Catching up took 5.7 s before 0.3.0, on other machines. So `power-cut-full-log` ran six times with 8,000 hosts on twelve machines, with seeds 41 to 46.

| | ecf1c936 | b8dea819 |
|---|---|---|
| The slowest return, ms | 9,200; 9,600; 8,404 | 8,164; **13,150**; 8,563 |
| Late returns, of 8,000 | 945; 1,120; 1,096 | 710; **3,613**; 666 |
| The worst outbreak, ms | 8,168; 7,983; 8,004 | 6,595; **11,774**; 7,132 |
| Calls with no answer | 3; 4; 2 | 2; **73**; 15 |

**The last changes did not cause the miss,** since the program before them has it too. They had the two runs with the fewest late returns, and also the worst run by far, whose cause we did not find. The cores were over 90% busy in all six. We did not run 0.3.0, so an earlier change of this version may still be to blame.

## What stands in the way

- **A host's share of a core.** A signature costs a host [over ten times its limit of 0.14 ms](../../docs/benchmarks.md#one-bug-and-thirty-among-2000-hosts). A machine with 2,000 hosts and 40% of its time then needs a second for the signature alone, besides its pulses. Engines use 85% of the hosts' time. [A true multi-signature](../decisions/two-checks.md) was rejected, and no simpler rule of priority did better.
- **Starts.** After a power cut the cores are 88% busy, nearly half of it in the kernel, with 83 hosts to start on each.

The clusters cost 604 core-hours: 54 for the rehearsals, 508 for the full sizes, and 42 for the power cuts.
