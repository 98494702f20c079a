# The history of the benchmarks

[The benchmarks page](../../docs/benchmarks.md) keeps one current table for each question, and every earlier measurement is kept here.
This file is that page as it stood at commit 105d893, with the runs that broke a promise and the variants that were removed.
When a table on that page is replaced, append the old one to this file, so that no measurement is lost.

[Confirming first](#confirming-first) measures the design in which hosts enforce a signature before the log orders it. Every later section measures the
first version, in which hosts enforced only what the log had ordered. In those sections a "certificate" is the certificate of a block, and the lab
used a setting, since removed, that spaced blocks on crowded machines. Words such as "now" and "the latest" refer to the time of each measurement.

Some commits are named below by their subjects. These are their hashes:

| Commit | Subject |
|---|---|
| c1b1fd6 | baseline: one caught exploit protects 2,000 hosts, before any tuning |
| 11ca601 | Simulator: play the operator when a member rightly pauses beyond f |
| bb516cc | Go back to a better niceness alone for the newest block |
| d27a3cc | Journal: polls that stay at home, and who may hurry a host |
| 522bad0 | Benchmarks: what has changed since the series |
| db63b20 | Bench: a backlog's size apart from its packets; moving members apart only starved the witnesses |
| c44ea2a | Journal: a backlog's size does not slow confirmation |
| ff872f4 | Confirm at once, and order afterwards: remove the wait |
| 6340712 | Raise a host's priority less during an outbreak, and for longer |
| 7ee888a | Go back to a higher priority for a shorter time, which did better with thirty bugs |
| f4ace6c | Operator: fetch evidence over a congested link, and refuse a bug's name that two services share |
| 629ba27 | A new archivist calls off its pruning; journal: what catching up costs |
| 20b802a | Ignore a liar only at the height where it lied |

## Confirming first

### 40,000 processes

60 virtual machines of 8 cores, MTU 1500, with 83 hosts to a core; 12 datacenters, 80 ms between the farthest; 31 members; the default configuration. On each machine:

    cordon lab run testing/scenarios/NAME.toml --hosts 40000 --out DIR --machines A,B,... --place N

`testing/bench/scale/summary.py DIR` gives a row. These are all the runs that were made, on machines as they came. Times are from the first detection, in ms: the median
outbreak, then the worst. "Stolen" is the largest share of a machine's time that the hypervisor took during an outbreak. The promises are 1 s to confirm and 2 s to the last host.

| Scenario | Code | Outbreaks | Confirmed | Last healthy host | Its aim | Ordered | In every log | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| `no-faults` | C | 20 | 60, 133 | 257, 423 | 500: met | 295, 366 | 478, 618 | 55 |
| `storm` | A | 20 | 46, 68 | 309, 499 | 600: met | 281, 302 | 549, 708 | 56 |
| `stragglers` | A | 20 | 60, 132 | 270, 528 | 600: met | 295, 366 | 498, 562 | 54 |
| `bad-leaders` | C | 20 | 122, 336 | 319, 749 | 600: missed | 340, 534 | 532, 804 | 62 |
| `all-at-once` | C | 100 | 71, 187 | 350, 950 | 750: missed | 336, **3,545** | 640, **3,804** | 59 |
| `all-at-once` | D | 100 | 74, 286 | 366, 920 | 750: missed | 304, 506 | 510, 938 | 57 |
| `all-at-once-straddled` | A | 20 | 181, 507 | 452, 1,004 | 1,000: missed | 3,692, 4,396 | 4,156, 5,216 | 51 |
| `thirty-bugs` | A | 150 | 181, 527 | 549, 1,167 | 1,000: missed | 307, 710 | 669, 1,222 | 34 |
| `thirty-bugs` | A | 150 | 213, 582 | 992, 1,928 | missed | 357, 836 | 1,157, 1,929 | 48 |
| `thirty-bugs` | C | 150 | 198, 461 | 554, 838 | met | 325, 695 | 648, 1,056 | 40 |

| With a variant that we removed | Code | Outbreaks | Confirmed | Last healthy host | Ordered | In every log | Stolen, % |
|---|---|---|---|---|---|---|---|
| `no-faults` | B | 20 | 55, 81 | 208, 248 | 288, 310 | 432, 469 | 33 |
| `all-at-once-straddled` | B | 20 | 205, 475 | 444, 732 | 3,824, 4,368 | 4,366, 5,580 | 40 |
| `thirty-bugs` | B | 150 | 201, 667 | 838, 1,715 | 346, 872 | 908, 1,715 | 44 |
| `thirty-bugs`: **one was late** | B | 150 | 202, **1,150** | 697, **2,054** | 354, 1,389 | 795, 2,278 | 49 |

The code was that of these commits, give or take changes to other parts: A, *Confirm at once, and order afterwards: remove the wait*; B, *Raise a host's priority less during
an outbreak, and for longer*; C, *Go back to a higher priority for a shorter time*; D, *Ignore a liar only at the height where it lied*.

- No run blocked a legitimate request, allowed a variant after immunity, or broke a promise of safety.
- **`thirty-bugs` has little slack.** In the outbreak that took 1,928 ms, 99% of the hosts were immune by 750. The last waited 1,623 ms for a core in all.
- In `all-at-once` with code C, 23 outbreaks took over 1 s to be ordered. That was [a bug](../decisions/confirm-first.md#the-log-slowed-down-after-sixty-outbreaks), which D fixes.
- The straddling traitors stop 3 s after each outbreak, and ordering mostly waited for that. Where they never stop, it took up to 5.9 s on 500 processes, and 7.7 s in the simulator.

**Catching up on 10,000 signatures breaks its promise at this size.** Each was run once, just before *A new archivist calls off its pruning*.

| Scenario | Hosts later than 5 s | Outbreaks meanwhile: confirmed, at worst | Last healthy host, at worst |
|---|---|---|---|
| `datacenter-10000-behind` | **3,329 of 3,333** | 61 | **16,041** |
| `power-cut-full-log` | **39,972 of 40,000** | **4,922** | **13,937** |

The late hosts that the runs list took 9 to 17 s, and some were not current when the run ended. With a short log, the slowest of 399,998 returns in `all-at-once` took 2,850 ms.

### The simulator

    cargo run --profile sim -p cordon-sim -- deadlines --first 700017 --seeds 1003

Virtual time, 31 seats, and a core for each host, at *Operator: fetch evidence over a congested link*. There are ten kinds of traitor, each with 1,003 fresh seeds for each row.
**None of the 563,600 detections was confirmed after 1 s, or enforced after 2 s.** The aim of 400 ms for the worst confirmation is missed. Each cell is the worst, in ms.

| | Eight other kinds: confirmed, enforced, ordered | `straddle` | Traitors who race with rival certificates |
|---|---|---|---|
| Calm | 132, 700, 785 | 512, 765, 7,668 | 593, 619, 860 |
| 100 true bugs a second | 515, 971, 1,087 | 507, 1,011, 7,677 | 590, 615, 838 |
| Through handovers | 317, 764, 817 | 495, 825, 7,422 | 468, 648, 676 |
| Ordering stopped for 20 s | 113, 759, 21,122 | 478, 931, 22,798 | 634, 883, 21,154 |

No run had more than 8.5 certificates a second, and none without handovers more than 7.

### One machine

500 processes on 32 idle cores, 80 ms, `testing/scenarios/bench.toml`. The two commits ran in turn, three times. Each figure is a run's worst outbreak of 20, in ms.

| | Confirmed | Last healthy host | In every log |
|---|---|---|---|
| f563271, which ordered first | 84, 85, 86 | 117, 131, 122 | 117, 131, 122 |
| Confirming first | 53, 54, 53 | **87, 92, 87** | 321, 332, 322 |

Time to immunity is 28% lower, which meets the aim of 25%. The price is a log that is 200 ms later, and half as much CPU again at one outbreak a second.

Delivery to 2,000 processes, from the first certificate and with no delay added, by `testing/bench/peers/compare.py`. Each cell is one run's median and worst, in ms.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The floor | 51, 55 | 52, 64 | 48, 52 |
| **Cordon** | 90, 101 | 89, 96 | 83, 86 |
| gossipsub | 71, 110 | 72, 95 | 68, 95 |

That is 1.7 to 1.8 times the floor, which misses the aim of 1.5, and behind gossipsub at the median. [Two attempts](confirm-first-measured.md) made it no faster.

## The baseline

The commit whose subject starts with `baseline:`, before any tuning. 2,000 host processes on one
machine of 32 cores (Xeon, 2.3 GHz) that was also compiling, 12 datacenters, 80 ms between the
farthest. Each row is `cordon lab run testing/scenarios/NAME.toml --out out`: 20 outbreaks, in ms.

| Scenario | Confirmed: median, worst | Last healthy host: median, worst | Slowest catch-up |
|---|---|---|---|
| `no-faults` | 81, 128 | 225, 362 | |
| `leader-killed` | 89, 134 | 269, 503 | 67 |
| `tenth-killed` | 82, 113 | 231, 318 | 338 |
| `cut-off` | 83, 91 | 220, 295 | 227 |
| `power-cut` (every process killed, unsynced data lost) | 139, 198 | 430, 553 | 3,149 |

Every promise held in each.

## 40,000 hosts

24 virtual machines of 8 EPYC cores, MTU 1500, 1,667 host processes on each; 12 datacenters, 80 ms between the
farthest. On each:

    cordon lab run testing/scenarios/NAME.toml --hosts 40000 --out DIR --machines A,B,... --place N

**The machines were not ours alone.** In most outbreaks, the worst of them lost 25 to 50% of its time to the hypervisor, and
the last host was usually on that one. Traffic between them went through one single-threaded tunnel each. With 208 hosts to a core
the lab [spaced the blocks](../decisions/spacing.md), which the default did not do then.

These rows are one series, each run once, on the same machines and at the commit "Journal: polls that stay at home...". Later ones changed
the sandbox, the keeping of evidence, readiness, the spacing of blocks, and [who leads](../decisions/leaders.md). Times are the median and
the worst, in ms. A quarter of the outbreaks are in the real parser, with inputs of 16 to 64 KB. Every promise held in each row, but
**the latest run of `all-at-once` had 4 late outbreaks**: see [the runs that broke](#the-runs-that-broke).

| Scenario | Outbreaks | Confirmed | Last healthy host | Aim |
|---|---|---|---|---|
| `no-faults` | 20 | 87, 115 | 440, 730 | Missed in 4 (500) |
| `storm` | 20 | 71, 102 | 530, 718 | Met (750) |
| `stragglers` | 20 | 89, 136 | 808, 1,565 | Missed in 12 (750); one machine lost up to 62% |
| `bad-leaders` | 20 | 132, 368 | 841, 1,179 | Missed in 14 (750) |
| `all-at-once` | 100 | 140, 551 | 600, **1,927** | Missed in 6 (1,000) |
| `bad-leaders-no-backlog` | 20 | 95, 116 | 692, 1,330 | |
| `split-committee` (52 took a view change) | 120 | 214, 514 | 1,042, 1,607 | |
| `storm-at-handover` | 8 | 365, 489 | 1,491, 1,713 | |
| `far-apart` (250 ms) | 20 | 230, 256 | 628, 748 | |
| `fleet-restart` | 3 | 86, 113 | 577, 1,828 | |
| `long-storm` (ten minutes, 40% dead) | 40 | 112, 585 | 393, 893 | |

| Catching up | Hosts that came back | The slowest, ms |
|---|---|---|
| `datacenter-20-behind`: 1,000 entries, 23 certificates | 3,333 | 2,960 |
| `datacenter-behind`: 1,000 entries, 39 certificates | 3,333 | **4,993** |
| `fleet-restart`: a datacenter with empty disks, then every host | 43,333 | 2,176 |
| `all-at-once` | 400,000 | 2,160 |

**There is little slack.** `all-at-once` held by 73 ms (its next worst was 1,393), and `datacenter-behind` by 7. With 208 hosts to a core,
a datacenter can check about 40 certificates in its 5 s.

**The backlog.** Its size does not slow confirmation: at 2,000 hosts the median is 91 to 93 ms with 0, 10,000, 100,000 or 200,000 reports pending
(`testing/bench/backlog/measure.py`, three runs each). The packets of a *new* one do, since they fill the shared machines, and that is the 37 ms between the two rows of `bad-leaders`.
At 40,000 hosts, in one short run, the median was 107 with none, 120 with a standing backlog and 144 with a new one. See [the journal](../decisions/pending-reports.md).

**The rate at which deadlines break.** Traitors who release 2 true bugs a second broke none of 120. At 20 a second, **1 of 10 was late** (2,146 ms: a few hosts
of one machine), and none in a run on slightly earlier code (1,908). At 100 a second none of 10 was (795 to confirm, 1,438 to the last host), where an earlier
run had 4 late. All 30 of the new ones took a view change. So from 20 a second the fleet has no slack, and breaks a deadline now and then.

**Faults from outside.** For `outside`, the network delayed the traffic between eight sites, cut two datacenters off for 13 s, and cut the power of a third.
**Every promise held**, at "Journal: a backlog's size...". The 20 outbreaks took at worst 158 ms to confirm and 623 to the last host, and the 10,000 hosts were current
within 1,268 ms of the lab hearing from their machines. Over such links, the bound on the clocks' error is 40 ms.

Two earlier runs were reported as broken through faults of the lab. One was in its clock. In the other the power went 2.1 s after an outbreak began, and took 1,529 hosts' notes of when they
became immune (12,242 ms by their second copy; the 138 that had been read took 330 at most). The lab now [watches the guards as they go](../../docs/lab.md#many-machines).
The last run had the same faults on the same schedule, but its fleet started sooner, so the power went about 3.5 s after an outbreak.

### The runs that broke

**The latest run of 100, the seventh, broke the deadline 4 times**, at "Journal: a backlog's size...", on new machines of which we had swapped the two worst. Confirmation took 154 ms at the median,
and the last host 734; 18 missed the aim. That is slower than the sixth, and since both the code and the machines changed, we cannot say which did it. All 103 late hosts were on one machine, which lost a quarter of its time to the hypervisor; the other 23 were done by 1,746 ms in those four.
Three had only one or two late hosts, and we do not know why those. The fourth was also **confirmed late, which was our fault**, and [has a fix](../decisions/spacing.md#a-slow-height-and-then-a-gap).
That fix has not run at this size, and would not have brought the slow machine in on time.

**The 2 s promise does not survive a machine that loses more than half its time.** Both late outbreaks of the fourth run of 100 were on one such
machine, which had the last host in 80 of them. We swapped it. A fifth run ended after 40 outbreaks, unchecked, when another machine was taken away; we
replaced that one and the slowest. The sixth is above. **No fix between the fourth and the sixth accounts for the difference: the machines do.**
[The journal](hundred-outbreaks.md) has what the first three taught us.

| Run | Late | Worst to confirm | Worst last host | Slowest catch-up | Cause |
|---|---|---|---|---|---|
| `all-at-once`, the seventh 100 | **4** | 1,064 | 2,804 | 2,829 | One machine; and a wait for the spacing, since shortened |
| `all-at-once`, the fourth 100 | **2** | 456 | 3,350 | 4,287 | One machine, 51 to 53% stolen |
| `storm`, just after it | **1** | 104 | 2,129 | | The same machine, 63% |
| `no-faults`, just after it | 0 | 115 | 1,113 | | The same machine, 62% |
| `storm-at-handover`, two of 12 trial runs: without [the better niceness](../decisions/the-last-host.md), and with | **2** and **1** | | 2,236 and 2,341 | | One machine each time |
| `all-at-once`, the third 100 | **6** | 1,036 | 3,600 | 2,577 | Storms of large inputs during a handover; mended |
| `all-at-once`, the second | **8** | 1,358 | 3,416 | 5,301 | Those, and restarts; mended |
| `all-at-once`, the first | **51**, and 4 excused | 6,030 | 30,584 | Never, for 209 | The lab's log; mended |
| `all-at-once`, 8 outbreaks, before those | **2** | 939 | 3,030 | 3,085 | |
| `bad-leaders`, twice | **1** and **2** | 368 | 2,786 and 2,229 | | One slow machine |
| `split-committee` | **5** | 566 | 3,237 | | Too many blocks; [spaced](../decisions/spacing.md) since |
| `fleet-restart` | **1** | 124 | 2,797 | 3,518 | |
| `datacenter-behind`, 60 certificates | | | | **6,458** | Too many checks for 16 cores |

In no run was a legitimate request blocked, a variant allowed after immunity, or a safety promise broken.

### The storm, the rig and the costs

| Reports | Offered (distinct) | Received (each member's copy) | Queued | Refused, on arrival or later |
|---|---|---|---|---|
| `all-at-once` | 29.8 million | 375 million | 25 million | 346 million |
| `long-storm` | 30.0 million | 780 million | 67 million | 737 million |

More were lost in full socket buffers. In `all-at-once`, every outbreak had exactly 10 faulty members; one
took a view change, and there were 55 committees.

- A member peaked at 37 MB. An idle host had 0.91 to 0.96 MB of its own, and used 0.039 to 0.050% of a core, with the wake-ups of
  the lab's delay. That misses the aim of 0.03%.
- In `all-at-once` the hosts kept 57 cores busy and the lab 2. The machines' clocks agreed within 4 ms.
- The floor took 144 to 280 ms (median 182, 11 rounds, no delay added) an hour earlier, before three of the machines were replaced. With no faults we take 356 from
  the certificate at the median, about twice that.

## Against a worm

![Hosts infected over time](worm.svg)

`testing/scenarios/worms/` at 40,000 hosts, on earlier code, one run each; `testing/bench/worm/plot.py` draws it. Immunity took 458 to 724 ms.

**At 8 s, all that matters is the first detection.** A share d of detectors lets the worm take about 1/d hosts before it meets one, by
chance: we were lucky at 0.1% (22, where 1,010 is the mean) and unlucky at 1% (363 against 110). Half a second more at that pace adds about 4% (reasoned).

**To win, a worm must double in under about 15 ms.** The lab's fastest was set to 10 ms, achieved 15, and took 28% of the fleet. One that
achieved 25 ms took 15%, and one of 52 ms 5%. We could not make one fast enough to take half.

## On one machine

One run each on 32 idle cores, in ms; the first two are from before the flood. `cordon status` took 0.9 s on 10,000 hosts.

| Scenario | Hosts | Confirmed: least, worst | Last healthy host: least, worst | Slowest catch-up |
|---|---|---|---|---|
| `all-at-once`, cut to 8 outbreaks | 2,000 | 92, 349 | 254, 558 | 1,532 |
| The same | 6,000 | 115, 308 | 530, 1,162 | 717 |
| With the flood and a first form of that cure, 16 outbreaks | 6,000 | 101, 282 | 355, 574 | 1,070 |

## Traitors, disks and handovers

`cordon lab run testing/scenarios/NAME.toml --out out`, once each, at the commit "Simulator: play the operator...". One
machine of 32 Xeon cores that was **busy**, at a load of 17 to 53. **Every promise held in each.** Times are in ms.
An outbreak is not timed while more than f members are out; those were all confirmed afterwards.

| Scenario | Outbreaks timed | Confirmed: median, worst | Last healthy host: worst | Slowest catch-up |
|---|---|---|---|---|
| `handover` | 56 | 84, 152 | 210 |  |
| `partitions` | 13 of 22 | 81, 98 | 140 |  |
| `rotations` | 3 | 75, 90 | 131 | 388 |
| `power-cut` | 21 | 87, 108 | 249 | 601 |
| `traitors/censor` | 39 | 202, 283 | 309 |  |
| `traitors/equivocate` | 39 | 183, 268 | 324 |  |
| `traitors/fake` | 39 | 317, 523 | 565 |  |
| `traitors/fork` | 6 | 88, 135 | 181 | 280 |
| `traitors/mixed` | 39 | 124, 442 | 466 |  |
| `traitors/partial` | 39 | 240, 534 | 577 |  |
| `traitors/silent` | 39 | 147, 274 | 315 |  |
| `traitors/slow` | 39 | 154, 289 | 339 |  |
| `traitors/stall` | 39 | 117, 257 | 280 |  |
| `disks/committee-wiped` | 8 of 9 | 74, 80 | 97 | 361 |
| `disks/corrupt` | 24 | 80, 89 | 131 | 201 |
| `disks/empty` | 24 | 82, 90 | 131 | 195 |
| `disks/kept` | 24 | 80, 90 | 130 | 203 |
| `disks/old` | 24 | 88, 117 | 182 | 206 |
| `disks/unsynced-lost` | 24 | 86, 113 | 164 | 200 |

`host-far-behind` (10,000 certificates and 100 rotations, with a fifth of the hosts lying about their height) caught up in
**1,772** at the commit "Benchmarks: what has changed since the series" and a load of about 50, within the aim of 2 s. On earlier code it took
1,779 when idle, and **3,329** at a load of 170. Each is one run, with 200 hosts.
Near peers who all drip true blocks can still stretch it to 5.3 s in virtual time: see [the journal](../decisions/backlogs.md).

## All at once, at the end of the first version

6,500 hosts on one machine of 32 cores, which is as crowded as the 40,000 were. `all-at-once` is cut to 30 outbreaks. The first three runs of each commit were made in turn.
"Waited" is how long the cores waited for the hypervisor, in all, during a run of 210 s.

| Commit | Waited, s | Worst to confirm, ms | Last host: median, worst |
|---|---|---|---|
| c44ea2a, the last to run at 40,000 | 93; 4; 5 | 524; 633; 646 | 664, 1,092; 508, 1,106; 513, 1,233 |
| d853f66, the latest | 79; 27; 4 | 768; 875; **1,085** | 632, 1,364; 591, 1,302; 564, 1,624 |
| ... later, on other calm machines | 89; 11; not measured | 636; 624; 712 | 575, 1,187; 547, 1,250; 520, 1,300 |
| ... on a disturbed one | 255; 297; 582; 908 | 995; **1,311**; 711; **1,163** | 671, 1,981; 756, **2,323**; 874, **2,331**; 1,518, **3,107** |

**The latest code was slower in all three pairs at the worst, and one outbreak of the 180 on calm machines was late.** We have not found the cause:
see [the journal](../decisions/spacing.md#a-candidate-behind-a-handover). No run blocked a legitimate request or allowed a variant.

## Against the baseline

This section and the next two were measured on virtual machines of 32 EPYC cores that ran nothing else.
"Stolen" is the time that the hypervisor took from the cores during a run, as a share of the time that they worked (`/proc/stat`).

The two commits in turn; ours is "Bench: a backlog's size apart from its packets...". The worst time to immunity in each of three runs, in ms.
Every promise held in all of them.

| | `baseline:` | Now | Stolen, %: then; now |
|---|---|---|---|
| `cordon bench`: 2,000 hosts, 20 outbreaks | 194, 193, 181 | 165, 175, 170 | 0 to 1; 0 to 2 |
| `scale`: 5,000 hosts, 7 outbreaks | 529, 333, 336 | 383, 364, 282 | 1 to 3; 4 to 14 |
| `scale`: 10,000 hosts, 7 outbreaks | 909, 551, 543 | 496, 439, 574 | 0 to 1; 2 to 10 |

On the latest code (d853f66), `cordon bench` gave 189, 189 and 171 against the baseline's 226, 193 and 198, with 15% less CPU. The larger sizes were not run again.

That is a small gain with no faults: 5 to 12% at 2,000 hosts, and at the larger sizes the ranges overlap. About 80 ms of each is
confirmation, which is the network's delay and has not changed. An earlier comparison gave 251, 184 and 1,280 against 169, 170 and 343, with most of the last pair's time stolen.

## Against others

This section and the next are of the commit "Go back to a better niceness alone for the newest block", on machines without AVX-512 IFMA.
**The hypervisor disturbed some runs badly.**

`testing/bench/peers/compare.py`: 2,000 host processes, no delay added. Cordon, the floor and gossipsub ran in turn on
one machine. Serf and CometBFT have not changed and were not run again: their figures are from an earlier machine of that
kind, where the floor's medians were 49, 43 and 47. Each cell is one run's
median and worst, in ms, over ten events (with dead leaders: five for Cordon, three for CometBFT).

| Delivery: first certificate to last host | Run 1 | Run 2 | Run 3 | Stolen, % |
|---|---|---|---|---|
| The floor | 60, 67 | 50, 55 | 64, 84 | 12, 1, 32 |
| **Cordon** | 90, 98 | 88, 95 | 235, 298 | 8, 1, 73 |
| gossipsub | 84, 125 | 93, 135 | 155, 222 | 5, 16, 37 |
| Serf | 207, 314 | 192, 300 | 214, 354 | |
| **Cordon**, 10% dead | 97, 135 | 79, 86 | 168, 229 | 8, 1, 73 |
| gossipsub, 10% dead | 68, 82 | 98, 138 | 113, 151 | 5, 16, 37 |
| Serf, 10% dead | 3,323, never | 1,082, 3,994 | 2,251, 5,360 | |

| Agreement: 31 members | Run 1 | Run 2 | Run 3 | Stolen, % |
|---|---|---|---|---|
| **Cordon** | 19, 22 | 18, 20 | 54, 63 | 8, 1, 73 |
| CometBFT | 73, 101 | 73, 97 | 72, 91 | |
| **Cordon**, ten dead leaders | 51, 55 | 50, 53 | 63, 66 | 8, 1, 73 |
| CometBFT, ten dead leaders | 1,820, 1,833 | 1,816, 1,910 | 1,834, 1,835 | |

**Cordon is ahead of CometBFT and, except in its disturbed run, of Serf. It misses two aims: it is behind gossipsub, and takes 1.8
times the floor when both are calm, where the aim was 1.25.** Run 2 is no win over gossipsub, which alone was disturbed then.
On an earlier machine gossipsub's medians were 67 and 70, and an earlier Cordon's 85 twice.

With 62 hosts to a core, delivery is a matter of CPU, and the certificate check is only half of a host's.
[The journal](../decisions/flood.md) has the other half, and what we tried. The flood made delivery no faster than
the trees that it replaced (77 to 85), except with 10% dead (95 to 103).

Agreement with dead leaders used to take 16 ms. Four of the five outbreaks now take a second round, because the quorum
needs the members that were killed for the outbreak before. A member that has just restarted abstains where it may
already have voted: see [the journal](../decisions/restarts.md#abstaining-costs-a-round).

They do not do the same work:

- **Cordon** checks 21 seals at every host, encrypts every packet, and counts a host when it enforces.
  Its agreement is timed from the *detection*, so it includes the witnesses' and members' replays and
  two syncs, and it ends at the first member to have a certificate. Its first round has no leader.
- **The floor** sends one plain datagram per host down a perfect tree, and checks 21 seals. It survives
  no fault.
- **gossipsub** (rust-libp2p 0.57; TCP and Noise; mesh of 8) burns 350 µs in place of the check. Its 31
  publishers all start at time 0. It keeps 14 connections a host, so it learns at once of a killed
  process, which it would not of a dead machine.
- **Serf** (0.11, tuned to 50 ms rounds and a fan-out of 6) carries 300 bytes from one origin and checks
  nothing. It also tracks membership, and 200 deaths kept 24 to 30 cores busy. "Never" is a host still
  without an event 15 s after the last was sent. Its defaults were not run.
- **CometBFT** (0.40, timeouts tuned down to 100 ms, 12 peers each) is timed from a transaction's
  submission to its commit at the same node. It is a general engine, with a mempool and an application.

## From 500 hosts to a million

![Time, packets and CPU per host against the number of hosts](scale.svg)

`testing/bench/scale/plot.py` draws this from `testing/bench/scale/results.csv`.

**Measured** by `testing/bench/scale/measure.py --runs 2`: one machine, 80 ms between the farthest datacenters,
14 outbreaks a size. Times are median and worst, in ms. Packets and CPU are for one outbreak, beyond what an idle
fleet spends, and include the committee's share, which weighs most in a small fleet.

| Hosts | Certificate to last host | Detection to last host | Packets a host | CPU a host, ms | Stolen, % |
|---|---|---|---|---|---|
| 500 | 34, 44 | 115, 127 | 24.0 | 2.6 | 2 |
| 1,000 | 51, 66 | 133, 145 | 17.1 | 1.8 | 4 |
| 2,000 | 85, 88 | 165, 173 | 14.2 | 1.5 | 2 |
| 5,000 | 167, 183 | 248, 262 | 12.6 | 1.3 | 1 |
| 10,000 | 323, 447 | 401, 525 | 10.1 | 1.4 | 2 |
| 40,000 (24 machines, 7 outbreaks) | 320, 354 | 401, 446 | 10.6 | 0.9 | 25, on the worst |

A host's work does not grow with the fleet. The time does, because the hosts share 32 cores. At the median the flood is no slower than
the trees before it, which took 174 and 356 ms from the certificate at 5,000 and 10,000 hosts, on another machine.
The baseline took 266 and 437 (seven outbreaks each, 2% stolen at most), and 470 and 1,961 when disturbed.

Each row above is the calmest run of its size. Those of 5,000 and 10,000 were made last, on a second machine. **The other runs were worse:**

| Hosts | Certificate to last host | Detection to last host | Packets a host | CPU a host, ms | Stolen, % |
|---|---|---|---|---|---|
| 2,000 | 88, 103 | 171, 184 | 14.2 | 1.6 | 5 |
| 5,000 | 190, 240 | 274, 322 | 10.9 | 1.5 | 8 |
| 5,000 | 245, 937 | 334, 1,622 | 16.2 | 2.3 | 2 |
| 10,000 | 464, 815 | 545, 900 | 12.3 | 1.5 | 26 |
| 10,000 | 861, **10,848** | 960, **11,430** | 27.1 | 2.8 | 111 |

**The last broke `deadline` and `explicit_busy`**, while the cores lost more time than they worked. Its record was not kept, so we do not
know how `explicit_busy` broke. The baseline missed the deadlines at that size too, with 50% stolen (6,132 ms at worst).
The 1,622 ms at 5,000 hosts is unexplained: little was stolen over that run as a whole. Neither came back in the three later runs
of each size [against the baseline](#against-the-baseline).

**Simulated**, with a core for each host. Every host is the shipping `Gossip`, and floods once it has read all that
is waiting. The network and the costs are assumed: the lab's 12 datacenters, 250 µs a hop, 15 µs a datagram, 400 µs a
check, and no limit on bandwidth. Members all precommit at one instant, and none is faulty. This is gossip alone, in ms
from the first certificate to the last healthy host, over 20 outbreaks.

    cargo run --release -p cordon-gossip --example spread -- 1000000 [--dead 0.1 --swallowing 0.2 --loss 0.01]

| Hosts (simulated) | No faults | 10% dead, 20% swallowing, 1% loss | Packets a host, no faults |
|---|---|---|---|
| 10,000 | 10, 15 | 11, 15 | 14.6 |
| 40,000 | 11, 15 | 11, 16 | 14.7 |
| 1,000,000 | 11, 17 | 13, 18 | 14.5 |

Before the flood, the same faults took 145 ms at a million hosts (262 at worst). Real hosts send fewer packets than
these, 10.1 at 10,000: neighbours that share cores take turns, so fewer of their copies cross. The simulated
times have not been checked against hosts that really have a core each.

**Memory with 10,000 signatures**, by `testing/bench/scale/memory.py`, ten idle seconds after the last, members included.
One run each on a busy Xeon, the first on earlier code. The aim was 10 MB.

| Certificates | Hosts | A host's own memory: median, most |
|---|---|---|
| 10,000 or more | 60 | 3.6 MB, 3.8 |
| 100 or more | 200 | 2.4 MB, 6.1 |

## Catching up, before cumulative certificates

**Catching up on 10,000 signatures breaks the promises at 40,000 hosts.**

- **Machines and fleet:** as [above](benchmarks-before-the-pulse.md#immunity-at-40000-hosts), with 83 hosts to a core.
- **Command,** on each machine: `cordon lab run testing/scenarios/NAME.toml --hosts 40000 --out DIR --machines A,B,... --place N`.
- **Commit:** the code just before 629ba27. The exact build was not recorded. Each scenario was run once.

| Scenario | What happens | Hosts that took over 5 s | Worst outbreak meanwhile: confirmed, ms | ... and immune, ms |
|---|---|---|---|---|
| `datacenter-10000-behind` | A datacenter reconnects, 10,000 signatures behind | **3,329 of 3,333** | 61 | **16,041** |
| `power-cut-full-log` | Every host loses power and restarts with 10,000 signatures | **39,972 of 40,000** | **4,922** | **13,937** |

The late hosts that the results list took 9 to 17 s, and some had not caught up when the run ended. The limit is CPU: each host gets 60 ms of its core in 5 s, and needs
more than that. With a short log the promise holds: in `all-at-once`, the slowest of 399,998 returning hosts took 2,850 ms.
[The journal](../decisions/checkpoints.md#what-it-costs) has smaller runs, and what it costs to start in a fleet that is years old.
