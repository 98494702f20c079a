# Thirty bugs on full cores

A host now waits 20 ms for its parent's copy before it floods all its neighbours, and an engine waits for a core at a higher priority. Together they took about a third off the worst outbreak. The aim of 900 ms is still missed.

## The problem

`thirty-bugs` among 2,000 hosts on 32 cores had a worst last host of 1.4 to 1.8 s. **We suspected the sandboxes' cold starts, and were wrong:** the slowest outbreaks come when most sandboxes are running, and a second burst is little faster than the first.
The cores are simply full for two seconds. These are the cores in use during a burst at f6e7cf17, from `perf`, on a machine without IFMA.

| | Cores |
|---|---|
| Engines | 17 |
| ... of which curve arithmetic | 6 |
| Sandboxes | 9 |
| ... of which the replayed program | 3 |
| Workers, APIs, writers and the lab | 4 |

The roofline is the same stream of 30 bugs in virtual time, where computing is free. A bug is then confirmed after 175 ms on average and 360 at worst, most of it the gap between certificates. On the real machine the average was 660.

Counts of messages showed nine copies of each certificate for a host, where the narrow flood should cost four. In a crowd a neighbour's copy often outruns the parent's. The host took that for a failure of the tree, and flooded all 16, whose copies then outran more parents.
Granting one graft also made a host flood all 16 for 6 s.

## What each change gained

The scenario is two bursts of `thirty-bugs` in which all three storms have inputs of 50 KB, with 2,000 hosts on 32 idle cores. Each row ran three times, in turn with the others of its table. Times are in ms, and are means over the 60 outbreaks except for the worst.
The branches `outbreak-trial2` and `outbreak-trial3` have the switches and the scenario. The first row of this table ran under `perf`, which flatters the others.

| | Confirmed | From then to the last host | Worst last host | Packets for each host |
|---|---|---|---|---|
| f6e7cf17 | 641 to 700 | 412 to 575 | 1,785 to 2,378 | 676 to 738 |
| **Wait for the parent's copy** (chosen) | 479 to 568 | 306 to 377 | 1,187 to 1,405 | 564 to 608 |
| ... and **leaves wait at a niceness of -10**, not -5 (chosen, and [later undone](#the-higher-priority-was-undone)) | 481 to 597 | 215 to 244 | 1,022 to 1,312 | 567 to 589 |
| ... or engines have time slices of 0.3 ms | 544 to 580 | 265 to 285 | 1,144 to 1,450 | 582 to 606 |
| ... or a detector's replay runs at -10, not -15 | 463 to 603 | 266 to 406 | 1,125 to 1,605 | 539 to 632 |
| ... or checks run at 12, not 0 | 504 to 674 | 339 to 456 | 1,212 to 1,732 | 585 to 619 |
| ... or certificates are 180 ms apart, not 300 | 537 to 603 | 383 to 457 | 1,382 to 1,529 | 575 to 650 |

The third row also raised branches to -13, and the work that engines hand out. We kept that work where it was, and gave branches -15. This is the result, with further trials:

| | Confirmed | From then to the last host | Worst last host |
|---|---|---|---|
| f6e7cf17 | 492 to 848 | 308 to 657 | 1,340 to 2,599 |
| **Both changes** | 483 to 576 | 198 to 207 | 1,028 to 1,183 |
| ... and members' threads have slices of 0.5 ms | 509 to 633 | 208 to 233 | 1,107 to 1,425 |
| ... or other engines take their turns at -15, not -20 | 465 to 620 | 230 to 269 | 1,231 to 1,312 |
| ... or a member's lag counts as 10 ms at most, not 50 | 505 to 581 | 194 to 269 | 1,077 to 1,455 |
| ... or the fleet's folder is in memory, which only shows what sharing a disk costs | 317 to 494 | 156 to 191 | 796 to 1,044 |

[The last table](#the-unchanged-scenario-at-c4a691a2) has the unchanged scenario. There the hypervisor kept the cores waiting for 18, 116 and 44 s in f6e7cf17's runs, and for 2, 53 and 3 s in the others, so part of that gain is luck. A lone signature costs what it did.

**The prices.** Where a parent has just failed, a host that none of its six nearer sources reaches gets the news 20 ms later. A leaf's engine now outweighs a server on its machine nine times instead of three, until its turn begins, and a witness's replay outweighs a leaf three times instead of nine.

## The higher priority was undone

`thirty-bugs` ran on the same 40,000 hosts, in this order. Two times are the median and the worst outbreak, in ms.

| | Confirmed | Last host | Late outbreaks of 150 | Late hosts, summed | Stolen, % |
|---|---|---|---|---|---|
| Both changes (5b74b12e) | 396, 1,458 | 8,275, 25,990 | 150 | 27,672 | 57 |
| Neither (f6e7cf17) | 353, 2,333 | 3,409, 7,256 | 150 | 86,525 | 59 |
| 5b74b12e with the old priorities | 331, 1,296 | 1,597, 2,814 | 48 | 511 | 45 |
| Both changes, again | 392, 1,851 | 1,777, 3,338 | 44 | 7,825 | 41 |

The hypervisor's share moves these more than either change does, so four runs prove little. But the higher priority won in no column that matters, and its first run is the only one in which a machine's hosts stopped answering:
the machine that lost a third of its time left 74 calls unanswered for 10 s. We think that its waiting engines shut out the threads that serve calls and save blocks. It also costs servers and members their share of a full core.
So we gave up its 100 ms at 2,000 hosts. Commit c4a691a2 has it.

## What is left

A member's replay takes 5 ms in a burst, its sync 3 ms, and a witness's replay 20 ms. But a member's engine is nearly always at its greatest lag of 50 ms.
We think that this is each certificate's wave: 62 engines wake on its core, and together outweigh it at any niceness. Only fewer checks would shorten that, and a host in a stream checks about 137 seals a second.

**A lone signature cannot cost 0.9 ms in this design on that machine.** Its certificate and its block have 21 seals each, and we estimate from the profile that those checks alone take 0.9 ms there.

## Ten times capacity

`goodput.py` ran 200 hosts on four cores of a busy machine, which confirm 14 or 15 bugs a second. Each cell is the rate from the third second to the ninth, when offered 150, in each run.

| | Confirmed each second |
|---|---|
| Before | 1, 6, 7, and on a busier machine 1, 2, 0, 0 |
| Both changes | 2, 2, 4, and in turn with those 2, 1, 0, 0 |
| ... and lag counts up to 250 ms, so that members repeat less | 10, 6, 5 |
| ... or a member that lags replays at -15 | 2, 0 |
| ... or at -8 | 0, 3 |
| ... or at -12, with the longer lag | 3, 5 |

The aim of 90% is far off, with or without the two changes. We had guessed that members admit new work instead of finishing the old. Slowing their replays only gave the cores to the witnesses.
Members did go on replaying about 14 candidates a second each, but behind queues of seconds, with two thirds of the fleet's time. Each also received 1,400 datagrams a second, whatever its progress.
The longer lag looks promising, but we did not keep it: after one stall it would also delay a lone outbreak's seals by up to 250 ms. A real cure must stop detectors before their witnesses replay, which needs a word from the committee that liars cannot forge.

## The unchanged scenario at c4a691a2

Each commit ran `measure.py` three times, the last two in turn.

| | 388460d0 | f6e7cf17 | c4a691a2 | Aim |
|---|---|---|---|---|
| **Thirty bugs in 1.5 s**, three of them storms, with 10% of hosts down | | | | |
| Confirmed, worst outbreak, ms | 1,666 to 2,839 | 946 to 4,918 | 759 to **1,086** | |
| Immune, median outbreak, ms | 414 to 479 | 579 to 948 | 447 to 622 | |
| Immune, worst outbreak, ms | 2,378 to 4,742 | 1,497 to 6,338 | 933 to 1,284 | 900: **missed** |
| CPU of the agents, s | 478 to 543 | 272 to 334 | 258 to 279 | Half: **missed** |
| Datagrams, millions | 4.6 to 5.2 | 2.0 to 2.9 | 1.8 to 1.9 | |
| **A lone signature** | | | | |
| Confirmed, worst outbreak, ms | 52 to 53 | 101 to 105 | 101 to 118 | |
| Immune, worst outbreak, ms | 142 to 147 | 189 to 331 | 181 to 199 | |
| CPU of a host, ms | 3.1 to 3.7 | 2.0 to 2.3 | 2.0 to 2.2 | 0.9: **missed** |
| Datagrams for each host | 36 | 12.4 to 14.4 | 12.2 to 13.4 | 12: **missed** |
| **An idle second** | | | | |
| CPU of a host, % of a core | 0.071 to 0.087 | 0.090 to 0.105 | 0.090 to **0.104** | 0.1 |
| CPU of a member, % of a core | 3.5 to 4.4 | 1.7 to 2.1 | 1.6 to 1.9 | |
| Datagrams for each host | 12.6 | 4.2 to 4.5 | 4.2 to 4.6 | |
